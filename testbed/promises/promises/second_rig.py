"""What the plays of SECOND-LIST.md add to the rig."""

import contextlib
import itertools
import signal
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from mesh import LINKS, Mesh
from plays import hold

Play = Callable[[Mesh], None]
SECOND_PLAYS: dict[str, tuple[Play, int]] = {}
EVERY_LINK = [link.split(":")[0] for link in LINKS.split()]


def play(seconds: int) -> Callable[[Play], object]:
    return lambda function: SECOND_PLAYS.setdefault(function.__name__, (function, seconds))


def expect(m: Mesh, row: int, routers: list[str], line: str, status: int | str = 0, says: str = "",
           **more: Any) -> None:
    """Runs `tally LINE`, and records beside its answer what that row demands: a status or "refused", and a pattern."""
    m.ask("expected", routers, *line.split(), row=row, wanted=status, says=says, **more)


def expect_of_shell(m: Mesh, row: int, line: str, node: str | None = None) -> None:
    m.shell("expected", f"PATH={m.programs}:$PATH; {line}", node, row=row, wanted=0, says="")


def harmless(m: Mesh, row: int, spared: str = "all", **more: Any) -> contextlib.AbstractContextManager[None]:
    """A time in which that row allows no verdict and no loss, and unless only "traffic" is spared, no link failure."""
    return m.fault("harmless", row=row, spared=spared, **more)


def watch_wires(m: Mesh, row: int, router: str, neighbours: list[str], used: bool) -> None:
    """Has the kernel count for a second what a router sends to those neighbours: is traffic where that row says?"""
    def sent() -> int:
        rows = [line.replace(":", " ").split() for line in m.do(router, "cat", "/proc/net/dev").splitlines()]
        return sum(int(words[9]) for words in rows if words[0].removeprefix("to-") in neighbours)

    before, began = sent(), time.time()
    time.sleep(1)
    m.note("wires", row=row, router=router, neighbours=neighbours, used=used,
           bytes_per_s=(sent() - before) / (time.time() - began))


@contextlib.contextmanager
def asking(m: Mesh, routers: list[str], pause: float) -> Iterator[None]:
    """Meanwhile an operator keeps asking these routers in turn what is excluded, be they dead, paused or cut off."""
    done = threading.Event()

    def ask() -> None:
        for router in itertools.cycle(routers):
            m.ask("poll", [router], "show", "exclusions", "--json")
            if done.wait(pause):
                return

    with ThreadPoolExecutor() as pool:
        job = pool.submit(ask)
        try:
            yield
        finally:
            done.set()
    job.result()


def add_wire(m: Mesh, ends: dict[str, tuple[str, str]]) -> None:
    """`ends` maps two nodes to a device and an address."""
    u, v = ends
    m.do(u, "ip", "link", "add", ends[u][0], "type", "veth", "peer", "name", ends[v][0], "netns", f"{m.prefix}-{v}")
    for node, (device, address) in ends.items():
        m.do(node, "ip", "-batch", "-", text=f"address add {address} dev {device}\nlink set {device} up")


def restart_drained(m: Mesh, row: int, router: str) -> None:
    """As the guide says, with the latest files."""
    expect(m, row, [router], "drain --wait", patience=40)
    with m.crashed(router, how=signal.SIGTERM, kind="upgrade"):
        m.install(router)
    m.wait_for_links([router], 15)


def lose_power(m: Mesh, *routers: str) -> None:
    hold(m.crashed(*routers, power=True), 0.2)
