"""Accusations made of two summaries, the verdicts that follow from segments, and pardons that uphold convictions."""
import itertools
import random

import pytest
from forge import Router, check, confession, evidence, is_valid, key_for, missing, pardon, pb, refused, segment, sign

X, Y, A, B, C, D, E, F, G, H = (Router(number, name) for number, name in enumerate("xyabcdefgh"))
NEW_X = Router(X.id, "x", generation=2)
AROUND_X = segment(A, X, B), segment(C, X, D), segment(E, X, F)
AROUND_LINK = segment(A, X, Y), segment(Y, X, B), segment(C, X, Y, D)


def accusing(*route, **summaries):
    return evidence("accused", route, segment(*route, **summaries))


def counted(sent, arrived):
    return accusing(A, X, B, opening={"sent": sent}, answer={"arrived": arrived})


def rebuilt(summaries, route, **more):
    certificates = [each.certificate for each in route]
    return evidence("accused", [A, X, B], pb.Accusation(summaries=summaries, certificates=certificates, **more))


@pytest.mark.parametrize("route", [(A, X, B), (A, X, Y, B), (A, X, Y, C, B)], ids=len)
def test_a_segment_of_each_length_can_be_accused(route):
    assert check(accusing(*route)).basis == "contradiction"


@pytest.mark.parametrize(
    "sent, arrived",
    [
        (None, {"packets": [1]}),
        ({"packets": [9]}, {"packets": [0, 1]}),
        ({"packets": [5, 2], "sums": [0, 7]}, {"packets": [1, 2], "sums": [0, 8]}),
        ({"packets": [5, 2], "sums": [0, 7]}, {"packets": [5, 2]}),
        ({}, {"sums": [0, 1]}),
    ],
)
def test_more_packets_or_other_packets_in_any_share_contradict(sent, arrived):
    check(counted(sent, arrived))


@pytest.mark.parametrize(
    "sent, arrived",
    [
        (None, None),
        ({"packets": [5, 2], "sums": [0, 7]}, {"packets": [5, 2, 0], "sums": [0, 7, 0]}),
        ({"packets": [5, 2], "sums": [0, 7]}, {"packets": [5, 1], "sums": [0, 3]}),
        ({"packets": [5, 2], "sums": [0, 7]}, None),
        ({"packets": [5]}, {"packets": [5], "overdue": 5, "by_interval": [6], "protected_by_interval": [5]}),
    ],
)
def test_loss_is_no_contradiction(sent, arrived):
    refused("do not contradict", counted(sent, arrived))


def test_the_accused_segment_runs_the_way_that_the_packets_did():
    back = segment(A, X, B, opening={"arrived": {"packets": [1]}}, answer={"arrived": None})
    check(evidence("accused", [B, X, A], back))
    refused("in that order", evidence("accused", [A, X, B], back))


def test_if_both_directions_contradict_the_openings_is_accused():
    both = segment(A, X, B, opening={"arrived": {"packets": [1]}})
    check(evidence("accused", [A, X, B], both))
    refused("in that order", evidence("accused", [B, X, A], both))


@pytest.mark.parametrize(
    "reason, opening, answer",
    [
        ("not made in answer", {"after": b"an earlier one"}, {}),
        ("not made in answer", {}, {"after": b""}),
        ("different intervals", {}, {"first": 8}),
        ("different intervals", {}, {"intervals": 2}),
        ("a says that its counts may lack", {"blind": True}, {}),
        ("b says that its counts may lack", {}, {"blind": True}),
        ("is a repeat", {"blind": True}, {"blind": True}),
        ("another route", {"route": [A.id, Y.id, B.id]}, {}),
        ("another route", {}, {"route": [B.id, Y.id, A.id]}),
        ("another route", {}, {"route": [A.id, X.id, B.id]}),
        ("other generations", {"generations": [1, 1]}, {}),
        ("other generations", {}, {"generations": [1, 2, 1]}),
    ],
)
def test_summaries_that_are_not_comparable_accuse_no_one(reason, opening, answer):
    refused(reason, accusing(A, X, B, opening=opening, answer=answer))


def test_a_body_may_have_512_bytes_and_no_more():
    padded = (segment(A, X, B, opening={"arrived": {"packets": [0] * count}}) for count in range(470, 500))
    by_size = {len(each.summaries[0].body): evidence("accused", [A, X, B], each) for each in padded}
    check(by_size[512])
    refused("longer than 512", by_size[513])


@pytest.mark.parametrize(
    "reason, route",
    [
        ("3 to 5 routers", (A, B)),
        ("3 to 5 routers", (A, X, Y, C, D, B)),
        ("different ids", (A, X, A, B)),
        ("below 65535", (A, Router(X.id, "x", neighbors=[65535]), Router(65535, "any"))),
        ("a has no certified link to x", (Router(A.id, "a", neighbors=[B.id]), X, B)),
        ("x has no certified link to b", (A, Router(X.id, "x", neighbors=[A.id]), B)),
        ("longer than y's k = 1", (A, X, Router(Y.id, "y", k=1), B)),
        ("not signed by this operator", (A, Router(X.id, "x", operator=key_for("another operator")), B)),
    ],
)
def test_the_operator_must_have_certified_the_segment(reason, route):
    refused(reason, accusing(*route))


def test_an_accusation_has_two_summaries_and_no_statement():
    opening, answer = segment(A, X, B).summaries
    check(rebuilt([opening, answer], [A, X, B]))
    refused("two summaries", rebuilt([opening], [A, X, B]))
    refused("two summaries", rebuilt([opening, answer, answer], [A, X, B]))
    refused("never both", rebuilt([opening, answer], [A, X, B], statements=[A.says(took=1)]))


@pytest.mark.parametrize("which, end", [(0, A), (1, B)])
def test_only_an_ends_own_signature_on_a_summary_counts(which, end):
    summaries = list(segment(A, X, B).summaries)
    body = pb.Summary.FromString(summaries[which].body)
    for forgery in sign(body, X.key), sign(body, end.key, kind="Statement"):
        summaries[which] = forgery
        refused(f"not signed by {end.name}", rebuilt(summaries, [A, X, B]))


def test_a_bystander_cannot_be_put_into_a_segment():
    refused("another route", rebuilt(segment(A, X, B).summaries, [A, Y, B]))


def test_no_splice_of_honest_exchanges_accuses_anyone():
    def honest(route, first, count):
        figures = {"first": first, "sent": {"packets": [count]}, "arrived": {"packets": [count]}}
        return segment(*route, opening=figures, answer=figures).summaries

    summaries = [*honest((A, X, B), 7, 1), *honest((A, X, B), 8, 2), *honest((B, X, A), 7, 3), *honest((A, Y, B), 7, 4)]
    for pair, route in itertools.product(itertools.product(summaries, repeat=2), [(A, X, B), (B, X, A)]):
        refused("not signed by|another route|not made in answer|do not contradict", rebuilt(pair, route))


def test_more_than_f_separate_segments_convict_the_router_that_they_share():
    assert check(evidence("convicted", [X], *AROUND_X)).basis == "witnesses"
    refused("could be behind", evidence("convicted", [X], *AROUND_X[:2]))


def test_segments_that_share_another_router_are_one_witness():
    refused("could be behind", evidence("convicted", [X], *AROUND_X[:2], segment(E, X, B)))


def test_a_segment_elsewhere_uses_up_one_of_the_f():
    check(evidence("convicted", [X], *AROUND_X[:2], segment(E, F, G)))


def test_segments_in_either_direction_accuse_the_link_that_they_share():
    assert check(evidence("accused", [X, Y], *AROUND_LINK)).basis == "witnesses"
    refused("could be behind", evidence("accused", [X, Y], *AROUND_LINK[:2]))
    refused("could be behind", evidence("convicted", [X], *AROUND_LINK))


@pytest.mark.parametrize("other", [segment(X, C, Y), segment(C, X, D), confession(H)])
def test_only_accusations_with_the_whole_link_count_against_it(other):
    refused("could be behind", evidence("accused", [X, Y], *AROUND_LINK[:2], other))


def test_accusations_against_two_keys_of_a_router_do_not_add_up():
    refused("generations of x", evidence("convicted", [X], *AROUND_X[:2], segment(E, NEW_X, F)))


def test_whatever_f_routers_sign_no_verdict_names_only_correct_ones():
    routers, draw = [X, Y, A, B, C, D, E], random.Random(1)
    valid = 0
    for _ in range(60):
        rows = [draw.sample(routers, draw.randint(2, 4)) for _ in range(8)]
        rows = [row for row in rows if X in row or Y in row]
        accusations = [missing(*row) if len(row) == 2 else segment(*row) for row in rows]
        for claim in {tuple(row[start : start + size]) for row in rows for start in (0, 1) for size in (1, 2)}:
            if is_valid(evidence("convicted" if len(claim) == 1 else "accused", claim, *accusations)):
                assert X in claim or Y in claim
                valid += 1
    assert valid > 60


@pytest.mark.parametrize("router", [A, X, B], ids="axb")
def test_a_pardon_of_any_of_its_routers_voids_a_segment(router):
    refused(f"pardon of {router.name}", accusing(A, X, B), pardon(router))


def test_old_summaries_cannot_be_replayed_with_a_new_certificate():
    refused("other generations", rebuilt(segment(A, X, B).summaries, [A, NEW_X, B]), pardon(X))
    check(accusing(A, NEW_X, B), pardon(X))


def test_an_upheld_conviction_outlasts_the_pardons_of_its_witnesses():
    conviction = evidence("convicted", [X], *AROUND_X)
    refused("pardon of a", conviction, pardon(A))
    check(conviction, pardon(A, upheld=[X]))
    check(conviction, pardon(C), pardon(A, upheld=[X]))


@pytest.mark.parametrize("upheld", [NEW_X, Y], ids=["generation", "router"])
def test_a_pardon_upholds_only_the_key_that_it_names(upheld):
    refused("pardon of a", evidence("convicted", [X], *AROUND_X), pardon(A, upheld=[upheld]))


def test_an_upheld_conviction_ends_with_the_routers_own_pardon():
    refused("pardon of x has", evidence("convicted", [X], *AROUND_X), pardon(A, upheld=[X]), pardon(X))


def test_the_file_of_a_pardoned_convict_stays_valid_if_it_has_its_witnesses_or_a_pardon_names_it():
    conviction, own = evidence("convicted", [X], *AROUND_X), [pardon(X, epoch=20), pardon(X, 3, epoch=40)]
    check(conviction, beside=own)
    check(conviction, beside=[*own, pardon(A, epoch=10, upheld=[X])])
    for epoch in (10, 30):
        check(conviction, beside=[pardon(X, epoch=20, upheld=[X]), pardon(A, epoch=epoch)])


def test_upholding_saves_no_accusation_and_proves_no_conviction():
    refused("pardon of b", accusing(X, A, B), pardon(B, upheld=[X]))
    refused("could be behind", evidence("convicted", [X], *AROUND_X[:2]), pardon(H, upheld=[X]))
