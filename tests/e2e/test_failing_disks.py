"""Real file systems that lose power, fill up or hang under a running router, just as a verdict needs them."""
import contextlib
import sqlite3
import subprocess
from pathlib import Path

import pytest
from conviction import VERDICT, await_verdict, convict_x, mesh  # noqa: F401 (a fixture)
from known_bug import known_bug
from namespaces import eventually, needs_root, needs_strace
from plain_mesh import BIN, Mesh, Stream

pytestmark = needs_root


def put_on_ext4(mesh, router):
    """Gives the router a file system of its own. Returns the image, and where it is mounted."""
    if not Path("/dev/loop-control").exists():
        pytest.skip("there are no loop devices")
    image, disk = mesh.folder / "image", mesh.folder / "disk"
    router.host.run(f"truncate -s 16M {image}; mkfs.ext4 -q {image}; mkdir {disk}; mount -o loop {image} {disk}")
    mesh.entry(router.name)["settings"] = {key: f"{disk}/{key}" for key in ("state_dir", "events", "evidence_dir")}
    return image, disk


def test_a_verdict_that_a_neighbour_has_heard_survives_a_loss_of_power(mesh):
    c = mesh["c"]
    image, disk = put_on_ext4(mesh, c)
    mesh.start()
    convict_x(mesh)
    await_verdict(mesh["d"])  # only c can have told it
    for router in mesh:
        router.kill()
    # The image holds only what reached the device, and nothing that was still in the file system's cache.
    c.host.run(f"cp {image} {image}.cut; umount {disk}; mount -o loop {image}.cut {disk}")
    c.machine.reboot()
    c.start()
    assert c.excluded() == VERDICT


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
    c, d = mesh["c"], mesh["d"]
    _, disk = put_on_ext4(mesh, c)
    mesh.start()
    # It thaws when the pipe closes, even if this test is killed.
    script = f"nsenter -m -t {c.host.holder.pid} sh -c 'fsfreeze -f {disk}; echo; cat; fsfreeze -u {disk}'"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(script, shell=True, start_new_session=True, **pipes) as frost:
        frost.stdout.readline()
        convict_x(mesh)
        eventually(lambda: c.status()["state"] == "failed", "c to fail")
        assert any("does not answer" in event.get("detail", "") for event in c.ask("events")["events"])
        eventually(lambda: "does not answer" in (c.folder / "log").read_text(), "the alarm in a log on another disk")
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
    convict_x(mesh)
    await_verdict(*mesh)
    d.kill()
    damage = {"kept": "true", "spoiled": "find state_dir -type f | xargs shred -n 1", "empty": "rm -r *"}[disk]
    d.host.run(f"cd {disk_of_d}; {damage}; cat /dev/zero > filler || test $(stat -fc %a .) = 0")
    d.start()
    if disk == "kept":
        assert d.excluded() == VERDICT
    else:
        eventually(lambda: d.status()["state"] == "failed", "d to fail")
    d.host.run(f"rm {disk_of_d}/filler")
    with Stream(d, mesh["a"]):
        assert d.excluded() == VERDICT


@needs_strace
def test_a_router_that_dies_as_it_replaces_a_damaged_store_leaves_it_marked_as_torn(tmp_path):
    with Mesh(tmp_path, {"a-b": 1}) as pair:
        a = pair["a"]
        pair.keygen()
        a.state.mkdir()
        (a.state / "store.db").write_bytes(b"junk" * 2048)
        rebuilt = a.state / "store.db.new"
        dying = f"strace -D -f -o /dev/null -P {rebuilt} -e trace=/^rename -e inject=/^rename:signal=KILL"
        a.host.start(*dying.split(), BIN / "tallyd", "--config", a.config).wait(30)
    with contextlib.closing(sqlite3.connect(rebuilt)) as store:
        assert (b"torn",) in store.execute("SELECT key FROM entries")


@needs_strace
def test_a_disk_that_is_only_slow_takes_no_link_down(tmp_path):
    with Mesh(tmp_path, {"a-b": 1}) as pair:
        a, b = pair
        pair.start()
        eventually((a.state / "commits").exists, "the first commit")
        slowing = "strace -f -o /dev/null -e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_enter=700ms"
        tracer = a.host.start(*slowing.split(), "-p", str(a.process.pid), stderr=subprocess.PIPE)
        assert b"attached" in tracer.stderr.readline()
        (a.state / "store.db").unlink()  # so the next commit takes several syncs, as a checkpoint does
        eventually((a.state / "store.db").exists, "a new file")
        assert a.status()["state"] == "running" and a.events("link_down") == b.events("link_down") == []


@needs_strace
def test_a_disk_that_is_only_slow_takes_no_link_down_while_a_verdict_waits(mesh: Mesh) -> None:  # noqa: F811
    d = mesh["d"]
    mesh.start()
    eventually((d.state / "commits").exists, "the first commit")
    slowing = "strace -f -o /dev/null -e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_enter=1200ms"
    tracer = d.host.start(*slowing.split(), "-p", str(d.process.pid), stderr=subprocess.PIPE)
    assert b"attached" in tracer.stderr.readline()
    # So each commit takes several syncs, as a checkpoint does.
    d.host.start("sh", "-c", f"while touch -c {d.state}/store.db; do sleep 0.1; done")
    convict_x(mesh)
    eventually(lambda: d.events("excluded"), "d to hold the verdict", 90)
    with known_bug("slow-commit-drops-links"):
        assert d.events("link_down") == []
