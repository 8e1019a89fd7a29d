"""A router's counts and its record of harm come back from its neighbours, with nothing for the operator to do."""
import shutil
import socket
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from namespaces import eventually, needs_root
from plain_mesh import Mesh, Router
from test_complaint import figures, send_as_acme
from test_customer_counts import ACME, send_and_await_the_write, stop
from test_who_was_hurt import LargeStream

pytestmark = needs_root


@pytest.fixture
def fork(tmp_path: Path) -> Iterator[Mesh]:
    with Mesh(tmp_path, {"a-y": 1, "a-z": 1}) as mesh:
        mesh.entry("a")["settings"] = {"customers": ACME}
        mesh["a"].host.run("ip address add 10.1.7.2 dev lo")
        yield mesh


def held(holder: Router) -> int:
    return int(holder.host.run(f"cat {holder.state}/copy-*.pages 2>/dev/null | wc -c"))


def await_the_copy(owner: Router, *holders: Router) -> None:
    """One that has left after the owner's last write of counts."""
    def is_copied() -> bool:
        written = max(file.stat().st_mtime for file in owner.state.glob("*.counts"))
        return time.time() > written + 3 and all(
            any(file.stat().st_mtime >= written for file in holder.state.glob("copy-*.pages")) for holder in holders)

    eventually(is_copied, "the copy", 90)


def lose_the_disk(mesh: Mesh, router: Router) -> None:
    router.kill()
    shutil.rmtree(router.state)
    router.start()
    mesh.converge()


def test_counts_outlast_the_disk_and_only_the_time_since_their_copy_is_a_gap(fork: Mesh) -> None:
    a, y, z = fork
    fork.start()
    send_and_await_the_write(fork, 100)
    await_the_copy(a, y, z)
    before = figures(a, "acme")
    assert b"acme" not in b"".join(file.read_bytes() for file in y.state.glob("copy-*"))
    copied = max(file.stat().st_mtime for file in a.state.glob("*.counts"))
    lose_the_disk(fork, a)
    eventually(lambda: figures(a, "acme")["sent"] == before["sent"] == 100, "the counts to come back")
    [told], [was_told] = figures(a, "acme")["ingresses"], before["ingresses"]
    assert told["kept_from"] == was_told["kept_from"]
    [(since, until)] = told["gaps"]
    assert copied - 1 < since < until < time.time()
    send_as_acme(a, z, 10)
    eventually(lambda: figures(a, "acme")["sent"] == 110, "new counts to be added")


def test_an_old_disk_gets_what_it_lacks_and_counts_nothing_twice(fork: Mesh) -> None:
    a, y, z = fork
    fork.start()
    for keeps_a_copy in (True, False):
        send_and_await_the_write(fork, 100)
        await_the_copy(a, y, z)
        stop(a)
        a.host.run(f"cd {a.folder}; " + ("cp -a state copy" if keeps_a_copy else "rm -r state; mv copy state"))
        a.start()
        fork.converge()
        await_the_copy(a, y, z)  # of what it wrote as it stopped, which could else pass for that of the next counts
    eventually(lambda: figures(a, "acme")["sent"] >= 200, "the counts to come back")
    send_and_await_the_write(fork, 1)
    await_the_copy(a, y, z)
    assert figures(a, "acme")["sent"] == 201


def test_a_holder_with_a_full_disk_keeps_its_link_and_the_other_holder_is_enough(fork: Mesh) -> None:
    a, y, z = fork
    y.host.run(f"mkdir -p {y.state}; mount -t tmpfs -o size=32M none {y.state}")
    fork.start()
    send_and_await_the_write(fork, 100)
    await_the_copy(a, z)
    assert held(y) == 0 and a.status()["links_up"] == 2
    lose_the_disk(fork, a)
    eventually(lambda: figures(a, "acme")["sent"] == 100, "the counts to come back")


def test_who_was_hurt_outlasts_the_disk_and_is_told_once(tmp_path: Path) -> None:
    with Mesh(tmp_path, {"a-b": 1, "b-c": 1, "c-d": 1}, customers={"acme": ["10.1.0.0/16"]}) as mesh:
        mesh.start()
        a = mesh["a"]

        def hurt() -> list[tuple]:
            return sorted((one["customer"], one["routers"], one["cause"], one["dropped"], one["unreported"])
                          for one in a.ask("status", full=True)["harm"])

        with LargeStream(a, mesh["d"]):
            chain = "type filter hook postrouting priority 0; udp dport 7475 udp length > 900 drop;"
            mesh["b"].host.run(f"nft 'add table ip t; add chain ip t c {{ {chain} }}'")
            eventually(a.excluded, "a verdict", 90)
            mesh["b"].host.run("nft delete table ip t")
        eventually(hurt, "harm")
        while True:  # until a copy has left since it last changed
            before = hurt()
            with a.host.socket(socket.AF_INET, socket.SOCK_DGRAM) as out:
                out.sendto(b"news", (mesh["b"].address, 9))
            time.sleep(3)
            await_the_copy(a, mesh["b"])
            if hurt() == before:
                break
        for loses_all in (True, False):
            a.kill()
            shutil.rmtree(a.state) if loses_all else (a.state / "copies.progress").unlink(missing_ok=True)
            a.start()
            eventually(lambda: a.status()["state"] == "running", "a to catch up")
            eventually(lambda: hurt() == before, "the harm to come back")
            time.sleep(3)
            assert hurt() == before
