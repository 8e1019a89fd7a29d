"""What tally-verify accepts as proof, and everything near it that it must not."""
import itertools

import pytest
from forge import OPERATOR, Router, check, confession, evidence, is_valid, key_for, missing, pardon, pb, refused
from forge import segment, sign, surplus
from tally_verify.evidence import check_evidence
from tally_verify.signed import Invalid

X, A, B, C, D, E, F = (Router(number, name) for number, name in enumerate("xabcdef"))
FALSE_X = Router(X.id, "x")
FALSE_X.key = A.key
MOST = 2**32 - 1

VALID = {
    "missing": (evidence("accused", [A, X], missing(A, X)), "contradiction"),
    "surplus": (evidence("accused", [X, B], surplus(X, B)), "contradiction"),
    "imbalance": (evidence("convicted", [X], confession(X)), "own signature"),
    "three witnesses": (evidence("convicted", [X], missing(A, X), missing(X, B), surplus(X, C)), "witnesses"),
    "two of two liars": (evidence("convicted", [X], missing(A, X), missing(B, X), missing(C, D)), "witnesses"),
    "a liar known already": (evidence("convicted", [X], missing(A, X), missing(B, X), confession(C)), "witnesses"),
    "segment": (evidence("accused", [A, X, B], segment(A, X, B)), "contradiction"),
    "segment and links": (evidence("convicted", [X], segment(A, X, B), missing(C, X), missing(X, D)), "witnesses"),
}
each_valid_file = pytest.mark.parametrize("data", [data for data, _ in VALID.values()], ids=VALID)


@pytest.mark.parametrize("data, basis", VALID.values(), ids=VALID)
def test_each_kind_of_evidence_is_accepted(data, basis):
    assert check(data).basis == basis


@each_valid_file
def test_no_prefix_of_a_file_is_valid(data):
    assert [length for length in range(len(data)) if is_valid(data[:length])] == []


@each_valid_file
def test_no_file_survives_a_flipped_bit(data):
    def flipped(at):
        return data[:at] + bytes([data[at] ^ 1 << at % 8]) + data[at + 1 :]

    assert [at for at in range(len(data)) if is_valid(flipped(at))] == []


@each_valid_file
def test_evidence_from_another_mesh_is_refused(data):
    with pytest.raises(Invalid, match="not signed by this operator"):
        check_evidence(data, bytes(key_for("another operator").verify_key))


@pytest.mark.parametrize(
    "reason, up, down",
    [
        ("do not contradict", {}, {"took": 1}),
        ("do not contradict", {"passed": 0, "unsure": 1}, {}),
        ("different packets", {}, {"subject": b"another"}),
        ("different packets", {}, {"question": pb.SURPLUS}),
        ("unknown question", {"question": 7}, {"question": 7}),
        ("not made in answer", {}, {"after": b""}),
        ("does not name x", {"downstream": B.side()}, {}),
        ("does not name x", {"downstream": None}, {}),
        ("does not name a", {}, {"upstream": B.side()}),
        ("another boot of x", {}, {"boot": 5}),
        ("another boot of a", {}, {"upstream": A.side(boot=5)}),
        ("may lack", {"downstream": X.side(blind=True)}, {}),
        ("may lack", {}, {"upstream": A.side(blind=True)}),
        ("another signer or generation", {}, {"signer": B.id}),
        ("another signer or generation", {"generation": 2}, {}),
    ],
)
def test_statements_that_correct_routers_could_make_accuse_no_one(reason, up, down):
    refused(reason, evidence("accused", [A, X], missing(A, X, up, down)))


def test_an_absent_side_does_not_name_router_zero_at_boot_zero():
    refused("does not name x", evidence("accused", [A, X], missing(A, X, {"downstream": None}, {"boot": 0})))


def test_blindness_on_the_far_side_excuses_nothing():
    check(evidence("accused", [A, X], missing(A, X, {"upstream": B.side(blind=True)})))


def test_a_packet_sent_without_a_receipt_explains_a_surplus():
    refused("do not contradict", evidence("accused", [X, B], surplus(X, B, {"unsure": 1})))


def test_figures_that_add_up_convict_no_one():
    figures = {"took": 15, "passed": 1, "unsure": 2, "delivered": 3, "notes": [{"count": 4}, {"count": 5}]}
    refused("add up", evidence("convicted", [X], confession(X, **figures)))


def test_sums_do_not_wrap():
    check(evidence("convicted", [X], confession(X, took=0, passed=MOST, unsure=1)))
    refused("do not contradict", evidence("accused", [X, B], surplus(X, B, {"passed": MOST, "unsure": 1})))


def test_a_router_cannot_contradict_itself_across_a_link():
    reborn = Router(X.id, "x", generation=2)
    refused("no link", evidence("accused", [X, X], missing(X, reborn)))


def test_a_statement_signed_with_another_key_is_refused():
    accusation = missing(A, X)
    accusation.statements[1].signature = sign(pb.Statement.FromString(accusation.statements[1].body), A.key).signature
    refused("not signed by x", evidence("accused", [A, X], accusation))


def test_a_certificate_that_a_router_made_itself_is_refused():
    impostor = Router(B.id, "b", operator=X.key)
    refused("not signed by this operator", evidence("convicted", [B], confession(impostor)))


def test_a_signature_on_another_kind_of_message_is_no_statement():
    advertisement = sign(pb.Statement(signer=A.id, generation=1, took=1), A.key, kind="Advertisement")
    accusation = pb.Accusation(statements=[advertisement], certificates=[A.certificate])
    refused("not signed by a", evidence("convicted", [A], accusation))


def test_a_certificate_with_a_short_key_is_refused():
    accusation = confession(A)
    accusation.certificates[0].CopyFrom(sign(pb.Certificate(id=A.id, name="a", key=b"short"), OPERATOR))
    refused("not signed by a", evidence("convicted", [A], accusation))


def test_an_old_answer_cannot_be_replayed_against_a_new_question():
    accusation = missing(A, X, {"took": 2, "passed": 2}, {"took": 2})
    accusation.statements[1].CopyFrom(missing(A, X, {"passed": 0}).statements[1])
    refused("not made in answer", evidence("accused", [A, X], accusation))


def test_no_splice_of_two_accusations_makes_a_third():
    one, other = missing(A, X), missing(X, B)
    parts = [*zip(one.statements, one.certificates), *zip(other.statements, other.certificates)]
    valid = []
    for (i, first), (j, second) in itertools.permutations(enumerate(parts), 2):
        spliced = pb.Accusation(statements=[first[0], second[0]], certificates=[first[1], second[1]])
        if any(is_valid(evidence("accused", ends, spliced)) for ends in itertools.permutations([A, X, B], 2)):
            valid.append((i, j))
    assert valid == [(0, 1), (2, 3)]


@pytest.mark.parametrize(
    "reason, data",
    [
        ("not one router among", evidence("accused", [A, B], missing(A, X))),
        ("no accusation has those", evidence("accused", [A, B], missing(A, X), missing(X, B))),
        ("no accusation has those", evidence("accused", [X, A], missing(A, X))),
        ("two or more different", evidence("accused", [X], confession(X))),
        ("two or more different", evidence("accused", [X, X], missing(A, X))),
        ("is not signed by x", evidence("accused", [A, X], missing(A, X), missing(B, FALSE_X))),
        ("not one router among", evidence("convicted", [A], confession(X))),
        ("not one router among", evidence("convicted", [X, A], confession(X))),
        ("not one router among", evidence("convicted", [X], confession(X), confession(Router(9, "x")))),
        ("neither accused nor convicted", evidence("lossy", [A, X], missing(A, X))),
        ("format 1", evidence("accused", [A, X], missing(A, X), format=3)),
        ("one statement or two", evidence("convicted", [X], pb.Accusation())),
        ("one certificate for each", evidence("convicted", [X], pb.Accusation(statements=[X.says(took=1)]))),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_a_file_must_claim_exactly_what_it_proves(reason, data):
    refused(reason, data)


def test_f_liars_cannot_convict_a_correct_router():
    refused("could be behind", evidence("convicted", [A], missing(X, A), missing(B, A)))


def test_a_witness_counts_once_however_often_and_under_whatever_key_it_speaks():
    reborn = Router(X.id, "x", generation=2)
    accusations = missing(X, A), missing(X, A), surplus(A, X), missing(reborn, A), missing(B, A)
    refused("could be behind", evidence("convicted", [A], *accusations))


def test_the_largest_f_among_the_certificates_counts():
    cautious = Router(C.id, "c", f=3)
    refused("3 or fewer", evidence("convicted", [X], missing(A, X), missing(B, X), missing(cautious, X)))


def test_more_liars_than_f_convict_no_bystander():
    refused("does not single out", evidence("convicted", [A], missing(X, A), missing(B, C), missing(D, E)))


def test_more_than_f_accused_links_convict_even_when_nothing_explains_the_rest():
    check(evidence("convicted", [X], missing(A, X), missing(B, X), missing(C, X), missing(D, E), confession(F)))


def test_conviction_agrees_with_its_definition_on_every_graph_of_five_routers():
    routers = [X, A, B, C, D]
    accusations = {frozenset(ends): missing(*ends) for ends in itertools.combinations(routers, 2)}
    for size in range(1, len(accusations) + 1):
        for links in itertools.combinations(accusations, size):
            candidates = (set(each) for count in (1, 2) for each in itertools.combinations(routers, count))
            explaining = [liars for liars in candidates if all(liars & link for link in links)]
            guilty = (bool(explaining) and all(X in liars for liars in explaining)) or sum(X in l for l in links) > 2
            assert is_valid(evidence("convicted", [X], *map(accusations.get, links))) == guilty


@each_valid_file
def test_a_pardon_voids_evidence_that_names_the_old_key(data):
    refused("pardon of x", data, pardon(X))


def test_a_pardon_leaves_the_new_key_and_other_routers_answerable():
    check(evidence("convicted", [X], confession(Router(X.id, "x", generation=2))), pardon(X), pardon(A, 9))


def test_a_pardoned_witness_no_longer_counts():
    witnesses = [missing(witness, X) for witness in (A, B, C, D)]
    check(evidence("convicted", [X], *witnesses), pardon(A))
    refused("pardon of a and b", evidence("convicted", [X], *witnesses), pardon(A), pardon(B))
