"""Files of probe counts."""
from hashlib import sha256
from typing import Any

import pytest
from forge import OPERATOR_KEY, Invalid, Router, key_for, pb, sign
from tally_verify.probes import check_probes

A, B, C = Router(1, "a"), Router(2, "b"), Router(3, "c")
BOXES = [bytes(10) + b"\xff\xff" + bytes([172, 16, n, 2]) for n in (1, 2)]


def round_of(number: int, sender: Router = A, receiver: Router = B, **changes: Any) -> Any:
    """Eight probes from two ports. The first port's third never left, and its second and third are missing."""
    fields = {"router": sender.id, "generation": sender.generation, "neighbor": receiver.id, "ticket": number,
              "from_ms": 10_000 * number, "lasted_ms": 10_000, "first": 8 * number, "probes": 8, "unsent": b"\x10",
              "ports": [4001, 4002], "sizes": [64, 1400], "dscps": [0, 46], "destination": "192.0.2.2:7475",
              "hops": BOXES, "paths": [b"\1", b"\2\0"], "path_of_port": [1, 2], "traced_s_ago": [5, 5]}
    sent = sign(pb.ProbesSent(**fields | changes), sender.key)
    arrived = pb.ProbesArrived(
        router=receiver.id, generation=receiver.generation, after=sha256(sent.body).digest(), missing=b"\x14")
    return pb.ProbeRound(sent=sent, arrived=sign(arrived, receiver.key))


def file_of(*rounds: Any, routers: tuple[Router, ...] = (A, B)) -> bytes:
    certificates = [router.certificate for router in routers]
    return bytes(pb.ProbeEvidence(format=101, certificates=certificates, rounds=rounds).SerializeToString())


def test_the_counts_are_added_up_by_port_size_dscp_and_hop() -> None:
    finding = check_probes(file_of(round_of(0), round_of(1), round_of(2)), OPERATOR_KEY)
    assert (finding.verdict, finding.routers, finding.basis) == ("probed", ["a", "b"], "counts")
    assert "a sent 21 probes to b" in finding.facts[0] and "none is missing" in finding.facts[0]
    assert finding.facts[1:] == [
        "b got 18 of them, and missed 3.",
        "1 of 2 source ports lost some.",
        "Lost, by bytes of UDP payload: 64: 0 of 9 (0.00%); 1400: 3 of 12 (25.00%).",
        "Lost, by DSCP: 0: 3 of 12 (25.00%); 46: 0 of 9 (0.00%).",
        "By a's traces, 3 of 9 (33.33%) were lost on paths across 172.16.1.2, and 0 of 12 (0.00%) on the others."]


@pytest.mark.parametrize("later", [{"traced_s_ago": [25, 5]}, {"traced_s_ago": []}, {"path_of_port": [2, 2]}],
                         ids=["not traced again", "no word of that", "moved"])
def test_no_loss_is_laid_to_a_hop_that_its_port_may_have_left(later: dict[str, Any]) -> None:
    finding = check_probes(file_of(round_of(0), round_of(1, **later), round_of(2, **later)), OPERATOR_KEY)
    facts = " ".join(finding.facts)
    assert "172.16.1.2" not in facts and "may have moved off them" in facts


def test_rounds_that_were_taken_out_are_told_of() -> None:
    finding = check_probes(file_of(round_of(0), round_of(2)), OPERATOR_KEY)
    assert "cover 20 of those 30 s, and rounds are missing in 1 places" in finding.facts[0]


def test_a_file_with_any_bit_changed_is_refused() -> None:
    data = file_of(round_of(0))
    for at in range(2, len(data)):
        with pytest.raises(Invalid):
            check_probes(data[:at] + bytes([data[at] ^ 1 << at % 8]) + data[at + 1:], OPERATOR_KEY)


@pytest.mark.parametrize("data", [
    file_of(),
    file_of(round_of(0), round_of(0)),
    file_of(round_of(0), round_of(1, B, A)),
    file_of(round_of(0), round_of(1, circuit=1)),
    file_of(round_of(0, neighbor=C.id), routers=(A, B, C)),
    file_of(round_of(0, A, A)),
    file_of(pb.ProbeRound(sent=round_of(0).sent, arrived=round_of(1).arrived)),
    file_of(round_of(0), routers=(A,)),
    file_of(round_of(0), routers=(A, Router(2, "b", operator=key_for("stranger")))),
    file_of(round_of(0, sizes=[])),
    file_of(round_of(0, path_of_port=[1, 3])),
    file_of(round_of(0, paths=[b"\1", b"\3"])),
    file_of(round_of(0, probes=2**31)),
    file_of(round_of(0, from_ms=2**60)),
    file_of(round_of(0, circuit_id="x). c is convicted")),
], ids=lambda data: sha256(data).hexdigest()[:6])
def test_what_both_ends_did_not_sign_of_one_circuit_is_refused(data: bytes) -> None:
    with pytest.raises(Invalid):
        check_probes(data, OPERATOR_KEY)


def test_a_pardon_of_either_end_voids_the_file() -> None:
    for router in (A, B):
        with pytest.raises(Invalid, match="has made void"):
            check_probes(file_of(round_of(0)), OPERATOR_KEY, [pb.Pardon(router=router.id, generation=2)])
