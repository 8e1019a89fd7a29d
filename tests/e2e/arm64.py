"""tallyd for arm64, under qemu-user, beside routers of this host. scripts/test-arm64 builds it and runs these."""
import subprocess
from pathlib import Path

from namespaces import eventually
from plain_mesh import BIN, ROOT, Mesh, Stream

ARM64 = ["qemu-aarch64", "-L", ROOT / "build-arm64-root", ROOT / "build-arm64/bin/tallyd"]
# m has three neighbours to accuse it, and every way from a to z has a spare.
LINKS = {"a-p": 1, "a-r": 2, "p-m": 1, "r-m": 1, "m-q": 1, "m-s": 1, "q-z": 1, "s-z": 2, "p-s": 5, "r-q": 5}


def start(mesh: Mesh, on_arm64: str, dropper: str = "") -> None:
    for name in on_arm64:
        del mesh.entry(name)["prefixes"]  # the emulator has no TUN device
        mesh.entry(name)["settings"] = {"require_ntp": False}  # nor the stand-in for a synchronised clock
    mesh.keygen()
    for router in mesh:
        program = ARM64 if router.name in on_arm64 else [BIN / ("tallyd-next" if router.name == dropper else "tallyd")]
        with open(router.folder / "log", "a") as log:
            router.process = router.host.start(*program, "--config", router.config, stderr=log)
    mesh.converge()


def test_it_carries_traffic_and_its_summaries_agree_with_the_others(tmp_path: Path) -> None:
    with Mesh(tmp_path, {"a-b": 1, "b-c": 1, "c-d": 1, "d-e": 1}, dead_time_ms=2000) as mesh:
        mesh.description["protocol"] = {"k": 1}
        start(mesh, on_arm64="bc")
        with Stream(mesh["a"], mesh["e"]) as stream:
            eventually(lambda: all(one.status()["counters"]["summaries"] >= 4 for one in mesh), "summaries", 90)
        stream.assert_nothing_lost()
        for router in mesh:
            counters = router.status()["counters"]
            assert (counters["strikes"], counters["rejects"]["bad_tag"], router.events("excluded")) == (0, 0, [])


def test_it_convicts_a_dropper_with_evidence_that_verifies(tmp_path: Path) -> None:
    with Mesh(tmp_path, LINKS, dead_time_ms=2000) as mesh:
        mesh.description["protocol"] = {"k": 1}
        start(mesh, on_arm64="pq", dropper="m")
        eventually(lambda: "m" in mesh["a"].route_to(mesh["z"]), "traffic to use m")
        with Stream(mesh["a"], mesh["z"]):
            mesh["m"].ask("trial", drop_every=20)
            for router in mesh:
                eventually(lambda: "convicted:m" in router.excluded(), f"{router.name} to convict m", 60)
        assert all("m" in verdict.split(":") for router in mesh for verdict in router.excluded())
        subprocess.run([BIN / "tally", "evidence", "export", "--out", tmp_path, "--socket", "control.sock"],
                       cwd=mesh["q"].folder, check=True)
        evidence = tmp_path / "convicted_m.evidence"
        subprocess.run([BIN / "tally-verify", "--key", tmp_path / "operator.pub", evidence], check=True)
