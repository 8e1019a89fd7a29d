"""Evidence that gives its routers' ids and its f, and verdicts that follow by a higher f than the certificates'."""
from pathlib import Path

import pytest
from forge import Router, check, evidence, missing, pardon, pb, refused
from tally_verify.evidence import check_evidence

X, A, B, C, D, E, F = (Router(number, name) for number, name in enumerate("xabcdef"))
EARLIER_X = Router(9, "x")


def claim(verdict: str, routers: list[Router], *accusations: pb.Accusation, f: int = 0) -> bytes:
    made = pb.Evidence.FromString(evidence(verdict, routers, *accusations, format=2))
    made.MergeFrom(pb.Evidence(max_compromised=f, keys=[{"id": r.id, "generation": r.generation} for r in routers]))
    return made.SerializeToString()


def test_ids_tell_namesakes_apart() -> None:
    grounds = missing(A, X), missing(B, X), missing(C, EARLIER_X)
    assert check(claim("convicted", [X], *grounds)).ids == (X.id,)
    refused("could be behind this", claim("convicted", [EARLIER_X], *grounds))
    assert check(claim("accused", [X, EARLIER_X], missing(X, EARLIER_X))).ids == (X.id, EARLIER_X.id)


@pytest.mark.parametrize("named", [Router(X.id, "a"), Router(A.id, "x"), Router(X.id, "x", generation=2)])
def test_name_id_and_generation_are_those_of_one_certificate(named: Router) -> None:
    refused("not one router", claim("convicted", [named], *(missing(one, X) for one in (A, B, C))))


def test_the_files_own_f_only_adds_to_what_must_be_proven() -> None:
    grounds = [missing(one, X) for one in (A, B, C, D)]
    assert "f = 3" in check(claim("convicted", [X], *grounds, f=3)).proves
    refused("pardon of d", claim("convicted", [X], *grounds, f=3), pardon(D))
    refused("4 or fewer", claim("convicted", [X], *grounds, f=4))
    refused("2 or fewer", claim("convicted", [X], *grounds[:2], f=1))
    refused("above 32", claim("convicted", [X], *grounds, f=33))


def test_what_follows_by_a_higher_f_follows_by_that_of_the_certificates() -> None:
    grounds = missing(A, X), missing(B, X), missing(C, D), missing(E, F)
    assert "f = 3" in check(evidence("convicted", [X], *grounds)).proves
    refused("does not single out", evidence("convicted", [X], *grounds[1:]))
    refused("does not single out", evidence("convicted", [A], *grounds))


@pytest.mark.parametrize("name", ["by_statements", "by_summaries", "by_confession"])
def test_evidence_of_a01601c2_is_still_valid(name: str) -> None:
    folder = Path(__file__).parents[1] / "data/evidence-a01601c2"
    key = bytes.fromhex((folder / "operator.pub").read_text())
    finding = check_evidence((folder / f"{name}.evidence").read_bytes(), key)
    assert (finding.verdict, finding.routers) == ("convicted", ["hub"])
