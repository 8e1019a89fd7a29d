"""tallyd for arm64, under qemu-user, beside routers of this host. scripts/test-arm64 builds it and runs these."""
from pathlib import Path

from dropper import LINKS, convict_m, verified_evidence
from namespaces import eventually
from plain_mesh import BIN, ROOT, Mesh, Stream

ARM64 = ["qemu-aarch64", "-L", ROOT / "build-arm64-root", ROOT / "build-arm64/bin/tallyd"]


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
        convict_m(mesh)
        assert verified_evidence(mesh, "q", tmp_path)
