"""The plays of THIRD-LIST.md that need an earlier release's programs."""

import itertools
import random
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from load_plays import WIDE
from mesh import EDGES, Mesh, run, stream
from plays import convict, export_and_verify, finish, hold
from second_rig import expect, harmless
from third_rig import MEDIUM, name_paths, play


def stock(m: Mesh, stage: str) -> None:
    """All that an upgrade must keep, as each router tells it."""
    def ask(router: str) -> None:
        for subject in ("exclusions", "orders", "status", "neighbors"):
            m.ask("stock", [router], "show", subject, "--json", stage=stage, subject=subject)
        m.metrics("stock", router, stage=stage, subject="metrics")

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(ask, m.routers))
    m.ask("stock", m.routers, "explain", "--json", stage=stage, subject="explain")
    m.ask("stock", m.routers, "explain", "--customer", "acme", "--since", "1h", "--json", stage=stage,
          subject="customer")
    m.shell("stock", "sha256sum disks/*/state/evidence/*", stage=stage, subject="files")
    export_and_verify(m, "z", f"exported-{stage}")


def flush_discards(m: Mesh) -> None:
    for edge, family in itertools.product(EDGES, ["-4", "-6"]):
        m.do(edge, "ip", family, *"route flush type unreachable proto kernel".split())


@play(290)
def upgrade(m: Mesh) -> None:
    upgrade_and_go_back(m)


def upgrade_and_go_back(m: Mesh, reboot: bool = False) -> None:
    """From the old programs, by the changelog. Then a and the drained routers lose their disks, and all go back."""
    new, old = m.programs, m.old_programs
    shims = {new: m.shim, old: m.folder / "old-shim.so"}
    run("cc", "-O2", "-shared", "-fPIC", "-o", shims[old], old.parents[1] / "testbed/promises/promises/shim.c")
    m.programs, m.shim = old, shims[old]
    m.amendments.append(lambda description: name_paths(m, description))
    m.build(capacity=WIDE, compromised=["p1"])
    m.traffic(290, [stream("acme", "a", "y", 300, 1000, stop=30), *MEDIUM[1:],
                    stream("acme-later", "a", "y", 300, 1000, start=110, stop=120)])
    m.at(5)
    convict(m, "p1", "drop", "a")
    m.order("p1", "none")
    m.at(15)
    hold(m.cut([("a", "p2")]), 2)
    for router, line in [("z", "avoid p3 q4 --for 2h --reason ticket-1 --keys mesh"), ("b", "avoid q1 --keys mesh"),
                         ("y", "clear a p2 --for 1h --keys mesh"), ("q3", "drain --keep"), ("p4", "drain --link q1")]:
        expect(m, 139, [router], line)
    m.at(45)
    stock(m, "old")
    for router in m.routers:
        shutil.copytree(m.etc(router), f"{m.etc(router)}.old")
    m.programs, m.shim = new, shims[new]
    for router in m.routers:
        m.ask("expected", [], "--check", "--config", m.etc(router) / "tallyd.yaml", program="tallyd", node=router,
              row=139, wanted=0, says="")
    with m.crashed(*m.routers, how=signal.SIGKILL if reboot else signal.SIGTERM, kind="upgrade"):
        for router in m.routers if reboot else []:
            m.machines[router].reboot()
    if reboot:
        time.sleep(8)
        expect(m, 139, ["a"], "show exclusions", 3)
        expect(m, 139, ["a"], "resume")
    time.sleep(8)
    stock(m, "new")
    m.keygen("after the upgrade")
    with harmless(m, 139):
        m.reload(*m.routers)
        time.sleep(4)
    m.ask("diff at last", m.routers, "diff", "mesh.yaml", "--json")
    for file in (m.folder / "exported-old").glob("*.evidence"):
        m.ask("verify", [], "--key", "mesh/operator.pub", "--json", file, program="tally-verify")
    m.at(130)
    stock(m, "reloaded")
    m.at(225)
    for router in ("a", "q3", "p4"):
        hold(m.crashed(router, disk="empty"), 0.5)
        time.sleep(5)
    m.at(250)
    stock(m, "wiped")
    with m.crashed(*m.routers, how=signal.SIGTERM, kind="upgrade"):
        m.programs, m.shim = old, shims[old]
        for router in m.routers:
            shutil.copy(f"{m.etc(router)}.old/tallyd.yaml", m.etc(router))
        flush_discards(m)
    time.sleep(10)
    stock(m, "back")
    with m.crashed(*m.routers, how=signal.SIGTERM, kind="upgrade"):
        m.programs, m.shim = new, shims[new]
    time.sleep(10)
    stock(m, "again")
    finish(m, max(290, int(time.time() - m.zero) + 3))


@play(290)
def upgrade_by_reboot(m: Mesh) -> None:
    upgrade_and_go_back(m, reboot=True)


@play(60)
def crash_back(m: Mesh) -> None:
    """An upgraded mesh loses power just after a conviction, and each router comes back alone, as the old release."""
    new, m.programs = m.programs, m.old_programs
    m.build(capacity=WIDE, real_disks=True, compromised=["p1"])
    with m.crashed(*m.routers, how=signal.SIGTERM, kind="upgrade"):
        old, m.programs = m.programs, new
    time.sleep(5)
    m.traffic(45, MEDIUM)
    m.at(12)
    m.order("p1", "drop", 0.02)
    m.wait_for_event(["a", "q1", "y"], ['"announced"', "convicted:p1"], 25)
    time.sleep(random.uniform(0, 0.05))
    m.send(signal.SIGSTOP, *m.routers)
    with m.cut([link[:2] for link in m.links]):
        with m.crashed(*m.routers, power=True):
            m.programs, m.compromised = old, ()
            m.order("p1", "none")
            flush_discards(m)
        time.sleep(4)
        m.survey("alone")
    m.resume()
    finish(m, 45)
