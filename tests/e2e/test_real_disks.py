"""A conviction outlives kills, and disks that come back old, torn or empty. Only a pardon ends it."""
import os
import shutil
import subprocess

import pytest
from conviction import VERDICT, await_verdict, convict_x, mesh  # noqa: F401 (a fixture)
from namespaces import eventually, needs_root
from plain_mesh import BIN, Stream

pytestmark = needs_root


def test_a_verdict_survives_sigkill_of_every_router_and_its_evidence_verifies(mesh):
    mesh.start()
    convict_x(mesh)
    await_verdict(*mesh)
    for router in mesh:
        router.kill()
    for router in mesh:  # each alone, so that only its own disk can tell it
        shutil.rmtree(router.folder / "evidence", ignore_errors=True)
        router.start()
        assert router.excluded() == VERDICT
        evidence = router.folder / "evidence" / "convicted_x.evidence"
        eventually(evidence.exists, "the evidence file")
        subprocess.run([BIN / "tally-verify", "--key", mesh.folder / "operator.pub", evidence], check=True)
        router.kill()


def tear(state):
    for file in state.iterdir():
        os.truncate(file, file.stat().st_size // 3 + 7)


def spoil(state):
    for file in state.iterdir():
        file.write_bytes(b"?" * file.stat().st_size)


@pytest.mark.parametrize("disk", ["old", "torn", "spoiled", "empty"])
def test_a_router_with_a_bad_disk_catches_up_before_it_forwards_or_seals(mesh, disk):
    a, old = mesh["a"], mesh.folder / "old"
    mesh.start()
    a.pause()
    shutil.copytree(a.state, old)
    a.resume()
    convict_x(mesh)
    await_verdict(*mesh)
    eventually(lambda: a.status()["sealed_set"] == a.status()["current_set"], "the verdict to be sealed")
    with Stream(a, mesh["c"]) as stream:
        a.kill()
        through_x = mesh["x"].status()["counters"]["packets_received"]
        {"torn": tear, "spoiled": spoil}.get(disk, shutil.rmtree)(a.state)
        if disk == "old":
            old.rename(a.state)
        (a.folder / "events.jsonl").unlink()
        a.start()
        stream.flows()
    assert mesh["x"].status()["counters"]["packets_received"] == through_x
    sealed = eventually(lambda: a.events("epoch"), "a to seal")
    assert {event["excluded"] for event in sealed} == {mesh["c"].status()["sealed_set"]}
    if disk == "spoiled":
        assert "damaged" in a.events("alarm")[0]["detail"] and (a.state / "store.db.damaged-1").exists()


def test_a_pardon_readmits_a_router_for_good_and_the_evidence_stays(mesh):
    a, x = mesh["a"], mesh["x"]
    mesh.start()
    convict_x(mesh)
    await_verdict(*mesh)
    pardon = [BIN / "tally", "pardon", "x", "--keys", mesh.folder, "--socket", a.folder / "control.sock"]
    subprocess.run(pardon, check=True)
    eventually(lambda: a.events("readmitted"), "the pardon to count")
    for router in (x, a):
        router.kill()
        router.start()
    mesh.converge()
    assert [router.excluded() for router in mesh] == [[]] * 5
    with Stream(a, mesh["c"]):
        assert a.route_to(mesh["c"]) == ["a", "x", "c"]
    assert (a.folder / "evidence" / "convicted_x.evidence").exists()


def test_an_observing_router_records_the_verdict_and_moves_nothing_until_it_is_reloaded(mesh):
    a = mesh["a"]
    mesh.description["settings"]["observe_only"] = True
    mesh.start()
    convict_x(mesh)
    await_verdict(*mesh)
    mesh.converge()
    with Stream(a, mesh["c"]):
        eventually(lambda: mesh["x"].status()["counters"]["packets_forwarded"] > 300, "traffic to stay on x")
        mesh.description["settings"]["observe_only"] = False
        mesh.keygen()
        assert a.route_to(mesh["c"]) == ["a", "x", "c"] and a.ask("reload") == {}
        eventually(lambda: a.route_to(mesh["c"]) == ["a", "b", "c"], "traffic to leave x")
