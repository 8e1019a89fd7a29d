"""A conviction on real disks: routers are killed, and come back with disks that are old, torn, empty or full."""
import contextlib
import os
import shutil
import sqlite3
import subprocess
import sys
import time

import pytest
from namespaces import eventually, needs_root
from nacl.signing import SigningKey
from plain_mesh import BIN, ROOT, Mesh, Stream

sys.path.insert(0, str(ROOT / "tests" / "checker"))
from forge import SUBJECT, pb, sign

pytestmark = needs_root
VERDICT = ["convicted:x"]


@pytest.fixture
def mesh(tmp_path):
    """From a to c the way is through x, or else b. d hangs off c."""
    with Mesh(tmp_path, {"a-x": 1, "x-c": 1, "a-b": 2, "b-c": 2, "c-d": 1}) as mesh:
        yield mesh
        assert {event["id"] for router in mesh for event in router.events("excluded")} == set(VERDICT)
        for router in mesh:
            order = [event["event"] for event in router.events("stored", "announced")]
            assert order[:1] != ["announced"] or router.name == "x"


def convict_x(mesh):
    """tallyd holds no attacker. So x's key signs figures that do not add up, and x restarts with them in its ledger."""
    x = mesh["x"]
    certificate = pb.Signed.FromString((x.folder / "router.cert").read_bytes())
    number = pb.Certificate.FromString(certificate.body).id
    key = SigningKey(bytes.fromhex((x.folder / "router.key").read_text()))
    confession = sign(pb.Statement(signer=number, generation=1, boot=1, subject=SUBJECT, took=1), key)
    record = pb.Record(accusation={"statements": [confession], "certificates": [certificate]}, epoch=int(time.time()) + 5)
    x.kill()
    with contextlib.closing(sqlite3.connect(x.state / "store.db")) as store, store:
        store.execute("CREATE TABLE IF NOT EXISTS entries (key BLOB PRIMARY KEY, value BLOB NOT NULL)")
        store.execute("INSERT INTO entries VALUES (?, ?)", (b"accusation/%d.1" % number, record.SerializeToString()))
    x.start()


def await_verdict(*routers):
    for router in routers:
        eventually(lambda: router.excluded() == VERDICT, f"{router.name} to hold the verdict")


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


def test_a_full_disk_gives_an_alarm_and_a_failed_router_until_there_is_room(mesh):
    c, d = mesh["c"], mesh["d"]
    c.host.run(f"mkdir -p {c.state} && mount -t tmpfs -o size=2m tmpfs {c.state}")
    mesh.start()
    c.host.run(f"cat /dev/zero > {c.state}/filler", check=False)
    convict_x(mesh)
    await_verdict(mesh["a"], mesh["b"])
    eventually(lambda: c.status()["state"] == "failed", "c to fail")
    assert "disk is full" in eventually(lambda: c.events("alarm"), "the alarm")[0]["detail"]
    assert c.status()["process"]["disk_failing"]
    eventually(lambda: d.status()["reachable_routers"] == 1, "c to take its links down")
    assert c.excluded() == d.excluded() == c.events("announced") == []

    c.host.run(f"rm {c.state}/filler")
    await_verdict(c, d)
    with Stream(mesh["a"], d):
        assert not c.status()["process"]["disk_failing"]


def test_a_disk_that_hangs_gives_an_alarm_and_a_failed_router_until_it_answers(mesh):
    c, d, image, disk = mesh["c"], mesh["d"], mesh.folder / "image", mesh.folder / "disk"
    c.host.run(f"truncate -s 16M {image} && mkfs.ext4 -q {image} && mkdir {disk} && mount -o loop {image} {disk}")
    mesh.entry("c")["settings"] = {key: f"{disk}/{key}" for key in ("state_dir", "events", "evidence_dir")}
    mesh.start()
    (c.folder / "events.jsonl").touch()  # the real one is on that disk, which only c's host sees
    # It thaws when the pipe closes, even if this test is killed.
    script = f"nsenter -m -t {c.host.holder.pid} sh -c 'fsfreeze -f {disk}; echo; cat; fsfreeze -u {disk}'"
    with subprocess.Popen(script, shell=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True) as frost:
        frost.stdout.readline()
        convict_x(mesh)
        eventually(lambda: c.status()["state"] == "failed", "c to fail")
        assert any("does not answer" in event.get("detail", "") for event in c.ask("events")["events"])
        eventually(lambda: d.status()["reachable_routers"] == 1, "c to take its links down")
        assert c.excluded() == d.excluded() == []
    await_verdict(c, d)
    with Stream(mesh["a"], d):
        assert not c.status()["process"]["disk_failing"]


@pytest.mark.parametrize("disk", ["kept", "spoiled", "empty"])
def test_a_router_that_starts_on_a_full_disk_runs_and_recovers_when_there_is_room(mesh, disk):
    d, disk_of_d = mesh["d"], mesh.folder / "disk"
    d.host.run(f"mkdir {disk_of_d} && mount -t tmpfs -o size=2m tmpfs {disk_of_d}")
    mesh.entry("d")["settings"] = {key: f"{disk_of_d}/{key}" for key in ("state_dir", "events", "evidence_dir")}
    mesh.start()
    (d.folder / "events.jsonl").touch()  # the real one is on that disk, which only d's host sees
    convict_x(mesh)
    await_verdict(*mesh)
    d.kill()
    damage = {"kept": "true", "spoiled": "shred -n 1 state_dir/*", "empty": "rm -r *"}[disk]
    d.host.run(f"cd {disk_of_d}; {damage}; cat /dev/zero > filler", check=False)
    d.start()
    if disk == "kept":
        assert d.excluded() == VERDICT
    else:
        eventually(lambda: d.status()["state"] == "failed", "d to fail")
    d.host.run(f"rm {disk_of_d}/filler")
    with Stream(d, mesh["a"]):
        assert d.excluded() == VERDICT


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
