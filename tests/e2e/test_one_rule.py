"""Routers, `tally` and tally-verify judge a conviction alike, whatever f, the names and the certificates' sizes."""
import json
import shutil
import subprocess
from pathlib import Path
from typing import Any

import pytest
from labs import BIN, Lab, tally, wait_until
from nacl.signing import SigningKey
from plain_mesh import ask
from small_mesh import LINKS, NAMES, SmallMesh, forge, mesh, pb  # noqa: F401
from test_namesakes import rename
from test_proven_blame import answer, claiming, keep_only_the_public_key


def assert_proven(name: str, asked: list[Any], key: Path, out: Path, f: int) -> pb.Evidence:
    def shown() -> list[str]:
        rows = answer("explain", *asked)["verdicts"]
        return [row["verdict"] for row in rows if row["id"] == f"convicted:{name}" and not row.get("until")]

    wait_until(lambda: shown() == ["convicted"])
    shutil.rmtree(out, ignore_errors=True)
    tally("evidence", "export", f"convicted:{name}", "--out", out, *asked)
    file = out / f"convicted_{name}.evidence"
    verified = json.loads(subprocess.check_output([BIN / "tally-verify", "--json", "--key", key, file]))
    assert f"f = {f} " in verified["proves"]
    return pb.Evidence.FromString(file.read_bytes())


def assert_convicted(mesh: SmallMesh, name: str, f: int) -> pb.Evidence:
    wait_until(lambda: all(f"convicted:{name}" in mesh.blamed(one) for one in "abcd"))
    return assert_proven(name, mesh.sockets(*"ab"), mesh.keys / "operator.pub", mesh.folder / "out", f)


def await_f(mesh: SmallMesh, f: int) -> None:
    logs = [mesh.folder / name / "events.jsonl" for name in NAMES]
    wait_until(lambda: any(f"max_compromised is now {f}" in log.read_text() for log in logs))
    wait_until(lambda: all(mesh.status(name)["links_up"] == len(LINKS) for name in NAMES))


def change_f(mesh: SmallMesh, f: int, routers: str, *options: str) -> None:
    file = mesh.folder / "mesh.yaml"
    file.write_text(json.dumps(json.loads(file.read_text()) | {"protocol": {"max_compromised": f}}))
    tally("keygen", file, "--out", mesh.keys, *options)
    for name in routers:
        mesh.install(name)
    await_f(mesh, f)


def test_a_conviction_that_is_drawn_once_f_is_raised_verifies_with_its_older_certificates(mesh: SmallMesh) -> None:
    mesh.plant("ay", "xe", "cd")
    mesh.await_blame("accused:a:y", "accused:e:x", "accused:c:d", at=NAMES)
    mesh.plant("yb")
    mesh.await_blame("accused:a:y", "accused:b:y", "accused:e:x", "accused:c:d")
    change_f(mesh, 3, "a", "--no-convictions")
    assert_convicted(mesh, "y", 3)


def test_a_conviction_by_elimination_outlasts_a_lower_f(mesh: SmallMesh) -> None:
    change_f(mesh, 3, "a", "--no-convictions")
    change_f(mesh, 3, NAMES)
    mesh.plant("ay", "by", "xe", "cd")
    assert_convicted(mesh, "y", 3)
    change_f(mesh, 2, NAMES)
    assert_convicted(mesh, "y", 3)


def test_a_conviction_verifies_although_a_namesake_is_among_its_grounds(mesh: SmallMesh) -> None:
    rename(mesh, "cz", verdict="accused:c:z")
    mesh.plant("az", "bz")
    evidence = assert_convicted(mesh, "z", 2)
    assert [(key.id, key.generation) for key in evidence.keys] == [(8, 1)] and len(evidence.accusations) == 3


def test_a_conviction_that_is_larger_than_a_message_reaches_an_empty_disk(mesh: SmallMesh) -> None:
    """Prefixes would need a TUN device, so the name of a site fills each certificate."""
    operator = SigningKey(bytes.fromhex((mesh.keys / "operator.key").read_text()))
    for name in "abdxy":
        file = mesh.keys / "routers" / name / "router.cert"
        terms = pb.Certificate.FromString(pb.Signed.FromString(file.read_bytes()).body)
        terms.serial, terms.max_compromised = terms.serial + 1, 3
        terms.site = "s" * (2**17 - terms.ByteSize() - 4)
        file.write_bytes(forge.sign(terms, operator).SerializeToString())
        mesh.install(name)
    await_f(mesh, 3)
    mesh.plant("ay", "by", "xy", "yd")
    assert assert_convicted(mesh, "y", 3).ByteSize() > 2**20
    mesh.kill("c")
    shutil.rmtree(mesh.folder / "c/state")
    mesh.start("c")
    mesh.await_blame("convicted:y")


def test_signatures_for_a_second_conviction_do_not_serve_for_the_first(
        mesh: SmallMesh, monkeypatch: pytest.MonkeyPatch) -> None:
    mesh.plant("x")
    mesh.await_blame("convicted:x")
    first = bytes.fromhex(ask(mesh.socket("a"), "evidence", id="convicted:x")["evidence"])
    tally("pardon", "x", *mesh.sockets(*"abc"))
    mesh.await_blame()
    mesh.install("x")
    mesh.plant("x")
    mesh.await_blame("convicted:x", at="abcdey")
    keep_only_the_public_key(mesh, monkeypatch)
    said = answer("explain", *mesh.sockets(mesh.liar("a", claiming("convicted:x", first))))
    assert said["may_be_behind"] and said["missed_convictions"] == ["x"]
    assert not answer("explain", *mesh.sockets("a"))["may_be_behind"]


@pytest.mark.parametrize("action", ["alter", "duplicate"])
def test_convictions_by_routers_own_summaries_are_judged_alike_through_pardons(tmp_path: Path, action: str) -> None:
    """The egress is the hub's accomplice, and reports nothing. So no trace begins, and only summaries are left."""
    sides = "abcdeg"
    pairs = [["hub", side] for side in sides] + [[side, "z"] for side in "deg"]
    links = [{"ends": ends, "cost": 1, "delay_ms": 1} for ends in pairs]
    links += [{"ends": list(ends), "cost": 20, "delay_ms": 1} for ends in ("ab", "bc", "cd", "de", "eg", "ga")]
    streams = [{"name": f"{side}{flow}", "from": side, "to": "z", "pps": 40} for side in "abc" for flow in range(6)]
    (tmp_path / "wheel.yaml").write_text(json.dumps({
        "seed": 1, "duration_s": 600,
        "topology": {"routers": [{"name": name} for name in ["hub", "z", *sides]], "links": links},
        "protocol": {"k": 1, "max_compromised": 2, "dead_time_ms": 2000},
        "traffic": {"pps_per_router": 0, "streams": streams}}))
    with Lab(tmp_path / "wheel.yaml", tmp_path / "lab") as lab:
        def holders() -> int:
            return sum(one["id"] == "convicted:hub" for side in sides for one in lab.status(side)["exclusions"])

        lab.do({"attack": {"routers": ["z"], "action": "none", "also": ["mute"]}})
        for generation in 1, 2:
            lab.do({"attack": {"routers": ["hub"], "rate": 0.2, "action": action, "cover": "lie"}})
            wait_until(lambda: holders() == len(sides), 120)
            evidence = assert_proven("hub", ["--lab", lab.folder], lab.folder / "operator.pub", tmp_path / "out", 2)
            assert all(one.summaries for one in evidence.accusations) and evidence.keys[0].generation == generation
            lab.do({"pardon": ["hub"]})
            wait_until(lambda: holders() == 0 and lab.status("hub")["links_up"] == len(links))
