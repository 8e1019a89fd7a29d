"""Nobody but an ingress has its customers' counts, so they must outlast its faults, or the answer must say so."""
import fcntl
import os
import shutil
import struct
import subprocess
import time
from pathlib import Path

import pytest
from known_bug import known_bug
from namespaces import eventually, needs_root, needs_strace
from plain_mesh import BIN, ROOT, Machine, Mesh, Router
from test_complaint import explain, figures, metrics, send_as_acme

pytestmark = needs_root
ACME = {"acme": ["10.1.7.0/24"]}
EXT4_IOC_SHUTDOWN, WITHOUT_A_FLUSH = 0x8004587D, struct.pack("I", 2)


@pytest.fixture
def pair(tmp_path):
    with Mesh(tmp_path, {"a-z": 1}, metrics="127.0.0.1:9475") as mesh:
        mesh.entry("a")["settings"] = {"customers": ACME}
        mesh["a"].host.run("ip address add 10.1.7.2 dev lo")
        yield mesh


def stop(router: Router) -> None:
    router.process.terminate()
    assert router.process.wait(20) == 0


def records(router: Router) -> int:
    return int(router.host.run(f"cat {router.state}/*.counts 2>/dev/null | grep -ao acme | wc -l"))


def send_and_await_the_write(mesh: Mesh, packets: int) -> None:
    before = records(mesh["a"])
    send_as_acme(mesh["a"], mesh["z"], packets)
    eventually(lambda: records(mesh["a"]) > before, "the counts to be written")


def test_a_customers_series_are_there_before_its_first_loss_so_that_a_rate_shows_it(pair: Mesh) -> None:
    pair.start()
    a = pair["a"]
    lost = 'tallymesh_customer_lost_packets_total{{customer="{}",cause="egress"}}'.format
    assert [metrics(a).get(lost(name)) for name in ("acme", "other", "later")] == [0, 0, None]
    pair.entry("a")["settings"] = {"customers": ACME | {"later": ["10.1.8.0/24"]}}
    pair.keygen()
    assert a.ask("reload") == {}
    assert metrics(a).get(lost("later")) == 0


class OwnDisk:
    """For a router's state folder. It writes nothing by itself for ten minutes."""

    def __init__(self, router: Router, image: Path) -> None:
        self.router, self.mount = router, f"mount -o loop,commit=600 {image} {router.state}"
        router.host.run(f"mkdir -p {router.state}; mkfs.ext4 -q -m0 -b4096 {image} 200M; {self.mount}")

    def lose_power(self) -> None:
        router = self.router
        router.pause()  # this waits for a sync that has begun
        disk = os.open(f"/proc/{router.host.holder.pid}/root{router.state}", os.O_RDONLY)
        fcntl.ioctl(disk, EXT4_IOC_SHUTDOWN, WITHOUT_A_FLUSH)
        os.close(disk)
        router.kill()
        router.machine.reboot()
        router.host.run(f"umount {router.state}; {self.mount}")


@pytest.mark.usefixtures("either_reboot")
def test_counts_outlast_a_loss_of_power(pair):
    a, _ = pair
    disk = OwnDisk(a, pair.folder / "image")
    pair.start()
    send_and_await_the_write(pair, 100)
    for _ in range(2):  # those packets may lie in two writes
        send_and_await_the_write(pair, 1)
    disk.lose_power()
    a.start()
    answer = figures(a, "acme")
    assert answer["sent"] >= 100 and answer["ingresses"][0]["has_gaps"]


def test_counts_from_a_backup_and_a_neighbours_copy_outlast_a_loss_of_power(pair: Mesh) -> None:
    def sizes(router: Router, files: str) -> list[int]:
        return [int(size) for size in router.host.run(f"find {router.state} -name '{files}' -printf '%s '").split()]

    a, z = pair
    disks = [OwnDisk(router, pair.folder / f"{router.name}.image") for router in pair]
    pair.start()
    send_and_await_the_write(pair, 100)
    stop(a)
    a.host.run(f"cd {a.state}; mkdir ../backup; mv *.counts ../backup; cp ../backup/* .")
    [restored] = sizes(a, "*1.counts")
    a.start()
    pair.converge()
    held = []
    for _ in range(3):  # a holder takes a page only when it has done with the one before
        held.append(sum(sizes(z, "*.pages")))
        send_and_await_the_write(pair, 1)
        eventually(lambda: sum(sizes(z, "*.pages")) > held[-1], "another page", 90)
    for disk in disks:
        disk.lose_power()
    assert sizes(a, "*1.counts") == [restored]
    assert sum(sizes(z, "*.pages")) >= held[-1]


def test_a_router_on_a_clone_of_anothers_disk_counts_nothing_of_it_and_erases_nothing(pair: Mesh) -> None:
    a, z = pair
    pair.start()
    send_and_await_the_write(pair, 100)
    eventually(lambda: figures(a, "acme")["sent"] == 100, "all packets to be counted")
    for router in pair:
        stop(router)
    a.host.run(f"cp {ROOT}/tests/data/counts-0.2.0/*.counts {a.state}")  # whose records name no router
    a.host.run(f"rm -r {z.state}; cp -a {a.state} {z.state}")
    z.start()
    assert z.ask("customer", name="acme")["sent"] == []
    stop(z)
    a.host.run(f"rm -r {a.state}; mv {z.state} {a.state}")
    a.start()
    assert a.ask("customer", name="acme")["sent"][0]["packets"] >= 100


@needs_strace
def test_a_clone_of_an_earlier_releases_disk_counts_nothing_twice(pair: Mesh) -> None:
    pair.keygen()
    for router in pair:
        shutil.copytree(ROOT / "tests/data/counts-0.2.0", router.state)
        router.start()
    original, clone = (router.ask("customer", name="acme")["sent"] for router in pair)
    assert original
    with known_bug("early-clone-doubles-the-counts"):
        assert clone == []


def test_the_gap_of_a_restart_lasts_until_packets_can_be_counted(pair: Mesh) -> None:
    a, _ = pair
    pair.keygen()
    a.start()
    stop(a)
    slow_start = "strace -D -o /dev/null -e trace=flock -e inject=flock:delay_enter=2s".split()
    a.process = a.host.start(*slow_start, BIN / "tallyd", "--config", a.config)
    eventually(a.status, "a to answer")
    [(_, until)] = a.ask("customer", name="acme")["gaps"]
    assert until > (a.folder / "control.sock").stat().st_mtime - 1, "which is made at the end of the start"


def test_a_desk_whose_clock_is_fast_is_told_that_counts_are_missing(pair: Mesh) -> None:
    pair.start()
    desk = Machine(pair.folder / "no mark")
    desk.set_clock(7200, synchronised=True)
    sockets = [f"--socket={router.folder / 'control.sock'}" for router in pair]
    command = desk.command(BIN / "tally", "explain", "--customer", "acme", "--since", "1h", *sockets)
    said = subprocess.run(command, capture_output=True, text=True, check=False)
    assert said.returncode == 3 and "No counts At a before" in " ".join(said.stdout.split()), said


@needs_strace
def test_a_slow_sync_holds_up_no_write_and_no_question(pair):
    a, _ = pair
    pair.start()
    send_and_await_the_write(pair, 1)
    slowing = f"strace -f -o /dev/null -P {next(a.state.glob('*.counts'))} -e inject=fsync:delay_enter=100s"
    tracer = a.host.start(*slowing.split(), "-p", str(a.process.pid), stderr=subprocess.PIPE)
    assert b"attached" in tracer.stderr.readline()
    for _ in range(3):
        send_and_await_the_write(pair, 1)
    assert figures(a, "acme")["sent"] == 4
    tracer.kill()


def test_the_time_since_the_last_counts_of_release_020_is_a_gap(pair):
    a, _ = pair
    pair.start()
    stop(a)
    a.host.run(f"rm {a.state}/*.counts; cp {ROOT}/tests/data/counts-0.2.0/*.counts {a.state}")
    a.start()
    answer = a.ask("customer", name="acme")
    if answer["kept_from"] > time.time() - 600:
        pytest.skip("this machine's clock is behind those files")
    assert answer["has_gaps"] and len(answer["gaps"]) == 1


def test_old_files_are_not_deleted_by_their_age(pair):
    a, _ = pair
    pair.start()
    send_and_await_the_write(pair, 100)
    stop(a)
    a.host.run(f"touch -d '40 days ago' {a.state}/*.counts")  # as a clock that is so far ahead sees them
    a.start()
    pair.converge()
    send_as_acme(a, pair["z"], 50)
    eventually(lambda: figures(a, "acme")["sent"] == 150, "all packets to be counted")


def test_a_gap_from_a_full_disk_is_still_told_after_a_restart(pair):
    a, z = pair
    a.host.run(f"mkdir -p {a.state}; mount -t tmpfs -o size=80m tmpfs {a.state}")
    pair.start()
    send_and_await_the_write(pair, 100)
    assert "Careful" not in explain(a, "acme")
    a.host.run(f"fallocate -l 30M {a.state}/ballast")
    send_as_acme(a, z, 100)
    eventually(lambda: "Careful" in explain(a, "acme"), "a warning")
    stop(a)
    a.host.run(f"rm {a.state}/ballast")
    a.start()
    assert "Careful" in explain(a, "acme")


def test_scrapes_and_questions_write_nothing(pair):
    a, z = pair
    pair.start()
    began = time.monotonic()
    for _ in range(200):
        send_as_acme(a, z, 1)
        a.host.run("curl -s --noproxy '*' 127.0.0.1:9475/metrics")
        a.ask("customer", name="acme")
    assert records(a) <= 1 + (time.monotonic() - began) / 2
    eventually(lambda: figures(a, "acme")["sent"] == 200, "all packets to be counted")


def test_an_ingress_that_has_lost_its_disk_says_from_when_it_has_counts(pair):
    a, _ = pair
    pair.start()
    send_and_await_the_write(pair, 100)
    stop(a)
    shutil.rmtree(a.state)
    a.start()
    assert "No counts At a before" in " ".join(explain(a, "acme").split())


def test_an_ingress_with_an_older_copy_of_its_disk_tells_of_the_gap(pair):
    a, _ = pair
    pair.start()
    for keeps_a_copy in (True, False):
        send_and_await_the_write(pair, 100)
        stop(a)
        a.host.run(f"cd {a.folder}; " + ("cp -a state copy" if keeps_a_copy else "rm -r state; mv copy state"))
        a.start()
        pair.converge()
    assert "Careful" in explain(a, "acme")


def test_names_of_customers_do_not_run_out(pair):
    a, z = pair
    pair.start()
    for turn in range(3):
        others = {f"c{turn}-{n}": [f"10.1.{8 + n // 256}.{n % 256}/32"] for n in range(33000 if turn < 2 else 0)}
        pair.entry("a")["settings"]["customers"] = ACME | others
        pair.keygen()
        assert a.ask("reload") == {}
    pair.converge()
    send_as_acme(a, z, 100)
    eventually(lambda: figures(a, "acme")["sent"] == 100, "acme's packets to be counted as its own")


def test_a_name_that_is_not_utf8_is_refused_with_its_line_and_a_comment_is_not(pair):
    pair.keygen()
    config = pair["a"].config
    clean = config.read_bytes()
    line = clean[:clean.index(b"acme")].count(b"\n") + 1

    def check(text: bytes) -> tuple[int, str]:
        config.write_bytes(text)
        process = pair["a"].host.start(BIN / "tallyd", "--check", "--config", config, stderr=subprocess.PIPE)
        said = process.communicate()[1]
        return process.returncode, os.fsdecode(said)

    status, said = check(clean.replace(b"acme", "müller".encode("latin-1")))
    assert status == 2 and f"tallyd.yaml:{line}" in said and "UTF-8" in said
    assert check(clean.replace(b"acme", "müller".encode()) + "\n# Büro\n".encode("latin-1"))[0] == 0


@pytest.mark.parametrize("by", ["reload", "restart"])
@pytest.mark.parametrize("before", [{}, {"acme": ["10.1.9.0/24"]}], ids=["new_name", "new_prefix"])
def test_a_customer_has_counts_only_from_when_its_prefixes_were_named(
        pair: Mesh, before: dict[str, list[str]], by: str) -> None:
    a, z = pair
    pair.entry("a")["settings"] = {"customers": before | {"old": ["10.1.8.0/24"]}}
    pair.start()
    send_as_acme(a, z, 100)
    eventually(lambda: figures(a, "other")["sent"] >= 100, "the packets to be counted")
    sent_by = time.time()
    pair.entry("a")["settings"]["customers"] |= {"acme": [*before.get("acme", []), *ACME["acme"]]}
    pair.keygen()
    if by == "reload":
        assert a.ask("reload") == {}
    else:
        stop(a)
        a.start()
    named_from = a.ask("customer", name="acme")["kept_from"]
    assert named_from > sent_by and "gave this name" in " ".join(explain(a, "acme").split())
    stop(a)
    a.start()
    assert a.ask("customer", name="acme")["kept_from"] == pytest.approx(named_from, abs=1)
    assert a.ask("customer", name="old")["kept_from"] < sent_by


@pytest.mark.parametrize("error_s", [-86400, 86400])
def test_so_it_is_if_they_were_named_while_the_clock_was_wrong(pair: Mesh, error_s: int) -> None:
    a, z = pair
    pair.entry("a")["settings"] = {"customers": {}}
    pair.start()
    began = time.time()
    send_as_acme(a, z, 100)
    eventually(lambda: figures(a, "other")["sent"] >= 100, "the packets to be counted")
    stop(z)
    pair.entry("a")["settings"] = {"customers": ACME}
    pair.keygen()
    for ahead_s in (error_s, 0):
        stop(a)
        a.machine.set_clock(ahead_s, synchronised=ahead_s == 0)
        a.machine.reboot()
        a.start()
    kept_from = a.ask("customer", name="acme")["kept_from"]
    assert began < kept_from < time.time()
