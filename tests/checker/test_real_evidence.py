"""The two implementations meet: what simulated routers write, tally-verify accepts, and nothing near it."""
import json
import subprocess
from pathlib import Path

import pytest
from forge import BIN, PROGRAM, pb
from tally_verify.evidence import check_evidence
from tally_verify.signed import Invalid

SIDES = ["a", "b", "c", "d"]
ATTACKS = {
    "confessed": ({"action": "drop", "cover": "none"}, "own signature"),
    "dropped": ({"action": "drop", "cover": "lie"}, "witnesses"),
    "altered": ({"action": "alter", "cover": "lie"}, "witnesses"),
    "doubled": ({"action": "duplicate", "cover": "lie"}, "witnesses"),
}


def simulate(folder, attack, seed=1, summaries_only=False):
    """A wheel whose hub attacks."""
    spokes = [{"ends": ["hub", side], "cost": 1, "delay_ms": 1} for side in SIDES]
    rim = [{"ends": [SIDES[i - 1], side], "cost": 5, "delay_ms": 1} for i, side in enumerate(SIDES)]
    streams = [{"name": a + b, "from": a, "to": b, "pps": 200} for a, b in ("ac", "bd")]
    scenario = {
        "seed": seed,
        "duration_s": 30,
        "topology": {"routers": [{"name": name} for name in ["hub", *SIDES]], "links": spokes + rim},
        "protocol": {"k": 1, "max_compromised": 1, "summaries_only": summaries_only},
        "traffic": {"pps_per_router": 0, "streams": streams},
        "events": [{"at_s": 1, "attack": {"routers": ["hub"], "rate": 0.05} | attack}],
    }
    (folder / "wheel.yaml").write_text(json.dumps(scenario))
    subprocess.run([BIN / "tally", "sim", "run", folder / "wheel.yaml", "--out", folder / "run"], check=True)
    return folder / "run"


def conviction_and_key(run):
    return (run / "evidence" / "convicted_hub.evidence").read_bytes(), bytes.fromhex((run / "operator.pub").read_text())


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    return simulate(tmp_path_factory.mktemp("run"), ATTACKS["dropped"][0])


@pytest.mark.parametrize("attack, basis", ATTACKS.values(), ids=ATTACKS)
def test_every_file_of_a_run_is_valid_and_holds_the_attacker(tmp_path, attack, basis):
    run = simulate(tmp_path, attack)
    command = [PROGRAM, "--json", "--key", run / "operator.pub", *(run / "evidence").iterdir()]
    findings = [json.loads(line) for line in subprocess.run(command, capture_output=True).stdout.splitlines()]
    assert all(finding["valid"] and "hub" in finding["routers"] for finding in findings), findings
    assert [finding["basis"] for finding in findings if finding["verdict"] == "convicted"] == [basis]


def test_a_conviction_cut_short_is_invalid_unless_whole_accusations_still_prove_it(run):
    data, key = conviction_and_key(run)
    evidence, enough = pb.Evidence.FromString(data), set()
    while len(evidence.accusations) > 2:
        del evidence.accusations[-1]
        enough.add(evidence.ByteSize())
    for length in set(range(len(data))) - enough:
        with pytest.raises(Invalid):
            check_evidence(data[:length], key)


@pytest.mark.parametrize("witness", SIDES)
def test_a_conviction_cannot_be_turned_on_a_witness(run, witness):
    data, key = conviction_and_key(run)
    evidence = pb.Evidence.FromString(data)
    evidence.routers[:] = [witness]
    with pytest.raises(Invalid):
        check_evidence(evidence.SerializeToString(), key)


def test_a_conviction_cannot_be_replayed_in_another_mesh(run, tmp_path):
    data, _ = conviction_and_key(run)
    _, other_key = conviction_and_key(simulate(tmp_path, ATTACKS["dropped"][0], seed=2))
    with pytest.raises(Invalid, match="not signed by this operator"):
        check_evidence(data, other_key)


@pytest.fixture(scope="module")
def summarised(tmp_path_factory):
    return simulate(tmp_path_factory.mktemp("summarised"), ATTACKS["altered"][0], summaries_only=True)


def test_what_routers_prove_by_summaries_alone_is_valid(summarised):
    _, key = conviction_and_key(summarised)
    for file in (summarised / "evidence").iterdir():
        assert all(each.summaries for each in pb.Evidence.FromString(file.read_bytes()).accusations)
        assert "hub" in check_evidence(file.read_bytes(), key).routers


def test_real_summaries_cannot_be_spliced_or_used_after_a_pardon(summarised):
    data, key = conviction_and_key(summarised)
    evidence = pb.Evidence.FromString(data)
    one, other = evidence.accusations[:2]
    hub = pb.Certificate.FromString(one.certificates[1].body)
    with pytest.raises(Invalid, match="pardon of hub"):
        check_evidence(data, key, [pb.Pardon(router=hub.id, generation=hub.generation + 1)])
    one.summaries[1].CopyFrom(other.summaries[1])
    with pytest.raises(Invalid, match="a summary is not signed"):
        check_evidence(evidence.SerializeToString(), key)


OLD_EVIDENCE = [("first", "accused_hub_b"), ("first", "convicted_hub"), ("first", "convicted_x"),
                ("second", "accused_a_m_b"), ("second", "convicted_x")]


@pytest.mark.parametrize("version, name", OLD_EVIDENCE)
def test_evidence_that_an_earlier_version_wrote_is_still_valid(version, name):
    folder = Path(__file__).parents[1] / "data" / f"{version}-version"
    key = bytes.fromhex((folder / "operator.pub").read_text())
    finding = check_evidence((folder / f"{name}.evidence").read_bytes(), key)
    assert [finding.verdict, *sorted(finding.routers)] == [name.split("_")[0], *sorted(name.split("_")[1:])]
