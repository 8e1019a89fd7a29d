"""The second list's plays of load and faults. The mesh and its ways are those of plays.py."""

import contextlib
import os
import random
import time
from typing import Any

from mesh import HERE, LINKS, USUAL, Mesh, run, stream, transfers
from plays import MIDDLE, convict, export_and_verify, finish, hold
from second_rig import EVERY_LINK, add_wire, asking, expect, harmless, lose_power, play, restart_drained

# The brief's 20,000 packets a second enter at a, most of them in a few streams, and TCP besides.
CROWD = [("z", 9000, 100, 64), ("b", 4500, 400, 16), ("z", 3000, 1300, 1), ("z", 2000, 600, 4), ("b", 1500, 60, 1)]
PEAK = [*USUAL, stream("answers", "z", "a", 3000, 500), transfers("bulk", "a", "z", mbps=60, size=4_000_000),
        *(stream(f"crowd{n}", "a", egress, pps, size, host=3, flows=flows, burst=pps // 20)
          for n, (egress, pps, size, flows) in enumerate(CROWD))]
WIDE = {link: 1000 for link in EVERY_LINK if "p1" not in link}  # the shim cannot strike inside a wide link's trains
ONE_WAY = "a-p1:10 b-p1:10 p1-q1:10 y-q1:10 z-q1:10"


@play(170)
def peak(m: Mesh) -> None:
    """Peak load and an attacker. Then one fault at a time, most of them on the crowd's way, a p2 q2 z."""
    m.build(capacity=WIDE, real_disks=True, compromised=["p1"])
    m.traffic(165, PEAK)
    for router in ("p2", "z"):
        m.snapshot(router)
    steps = [("q2", m.crashed("q2"), 4), ("p3", m.paused("p3"), 4), ("z", m.crashed("z", disk="old"), 1),
             ("b", m.partition("b"), 5), ("a", m.crashed("a", power=True), 1), ("q1", m.crashed("q1", disk="torn"), 1),
             ("p2", m.crashed("p2", disk="old"), 1), ("y", m.crashed("y", disk="empty"), 1),
             ("q2", m.cut([("p2", "q2")], one_way=True), 4)]
    with asking(m, m.routers, 0.3):
        m.at(8)
        convict(m, "p1", "alter", "a")
        for number, (router, fault, seconds) in enumerate(steps):
            m.at(24 + 14 * number)
            m.ask("drops", m.routers, "show", "drops", "--json")  # for a reader who must explain a loss
            m.shell("drops", "grep Udp: /proc/net/snmp", "hz")
            m.at(25 + 14 * number)
            with asking(m, [router], 0.05):
                hold(fault, seconds)
                time.sleep(3)
    export_and_verify(m, "y", "exported")
    finish(m, 165)
    m.ask("drops", m.routers, "show", "drops", "--json")


@play(190)
def turmoil(m: Mesh) -> None:
    """Peak load and a conviction. Then random faults, three at a time: two routers fail in any way, and a third loses
    power as soon as it has confirmed an order, half of the time behind a cut. TURMOIL_SEED repeats a record's seed."""
    seed = int(os.environ.get("TURMOIL_SEED", random.SystemRandom().randrange(10**6)))
    draw = random.Random(seed)
    m.note("seed", seed=seed)
    m.build(capacity=WIDE, real_disks=True, compromised=["p1"])
    m.traffic(185, PEAK)
    correct = [router for router in m.routers if router != "p1"]
    for router in correct:
        m.snapshot(router)

    def any_fault(router: str) -> contextlib.AbstractContextManager[None]:
        crashes = [m.crashed(router, disk=disk) for disk in ("kept", "old", "torn", "empty")]
        return draw.choice([*crashes, m.paused(router), m.partition(router), m.partition(router, one_way=True)])

    m.at(5)
    convict(m, "p1", "drop", "a")
    for number, link in enumerate(draw.sample(sorted(WIDE), 14)):
        m.at(15 + 10 * number)
        holder, *failing = draw.sample(correct, 3)
        with asking(m, failing[:1], 0.1), asking(m, failing[1:], 0.1):
            with any_fault(failing[0]), any_fault(failing[1]):
                with m.partition(holder) if number % 2 else contextlib.nullcontext():
                    m.ask("order", [holder], "avoid", *link.split("-"), "--keys", "mesh", link=link)
                    lose_power(m, holder)
                time.sleep(draw.uniform(0, 3))
            time.sleep(3)
    m.at(175)
    for router in correct:
        m.ask("orders", [router], "show", "orders", "--json")
    finish(m, 185)


@play(120)
def failover(m: Mesh) -> None:
    """Under streams of 1,000 packets a second, transit routers stall for a moment. Then they die, or lose a link."""
    m.build()
    m.traffic(115, [stream("ay", "a", "y", 1000), stream("az", "a", "z", 1000), stream("bz", "b", "z", 1000)])
    for second, router, seconds in [(36, "p1", 0.06), (42, "q2", 0.06), (48, "q4", 0.12)]:
        m.at(second)
        with harmless(m, 95, in_order=True):
            hold(m.paused(router), seconds)
            time.sleep(3)
    for second, fault in [(75, m.crashed("q1")), (87, m.crashed("p4")), (99, m.cut([("a", "p2")]))]:
        m.at(second)
        with m.fault("failover"):
            hold(fault, 3)
    finish(m, 115)


@play(100)
def circuits(m: Mesh) -> None:
    """The only way gets a second circuit of 10 Mbit/s, and a flow that needs both. Under less, each is then cut."""
    def two_circuits(description: dict[str, Any]) -> None:
        link = description["links"][2]
        first = {"addresses": link.pop("addresses"), "capacity_mbps": link.pop("capacity_mbps")}
        link["circuits"] = [first, {**first, "addresses": ["198.19.99.1", "198.19.99.2"]}]

    m.build(ONE_WAY, capacity={"p1-q1": 10})
    add_wire(m, {"p1": ("second", "198.19.99.1/30"), "q1": ("second", "198.19.99.2/30")})
    m.slow_wires([("p1", "q1")], 10.3)
    m.traffic(95, [stream("thin", "a", "y", 300, 1000), stream("back", "y", "a"), transfers("file", "b", "z"),
                   stream("wide", "a", "z", 1000, 1300, start=15, stop=30)])
    m.at(3)
    with harmless(m, 96, in_order=True):
        m.amendments.append(two_circuits)
        m.keygen(None)
        for router in ("q1", "p1"):
            m.reload(router)
            time.sleep(3)
        m.at(33)
    for second, rules in [(36, {"q1": ["iifname second drop"]}),
                          (62, {"q1": ["iifname to-p1 drop"], "p1": ["iifname to-q1 drop"]})]:
        m.at(second)
        with harmless(m, 97, in_order=True):
            with m.firewall(rules):
                time.sleep(15)
                m.metrics("circuits", "p1", up=1)
            time.sleep(8)
            m.metrics("circuits", "p1", up=2)
    finish(m, 95)


@play(150)
def capacity(m: Mesh) -> None:
    """The only way is offered 10 Mbit/s. Its capacity goes from 2 to 100 and back, at its two ends 30 s apart."""
    m.build(ONE_WAY, capacity={"p1-q1": 2})
    m.traffic(145, [stream("small", "a", "y"), stream("heavy", "a", "y", 1000, 1200, host=3, flows=20)])
    with m.fault("new_capacity"):
        for second, mbps, routers in [(8, 100, ["p1", "q1"]), (70, 2, ["q1", "p1"])]:
            m.at(second)
            m.capacity = {"p1-q1": mbps}
            m.keygen(None)
            for router in routers:
                m.reload(router)
                time.sleep(30)
                m.metrics("new capacity", router)
        finish(m, 145)


@play(205)
def slow_disks(m: Mesh) -> None:
    """Every sync at every router takes 1.2 s, for long enough that each store must checkpoint."""
    run("cc", "-O2", "-shared", "-fPIC", "-o", m.folder / "slow_disk.so", HERE / "slow_disk.c")
    slow = {"LD_PRELOAD": str(m.folder / "slow_disk.so"), "SLOW_DISK": str(m.folder / "syncs")}
    m.environments = dict.fromkeys("a b p1 q1 y z".split(), slow)
    m.build(ONE_WAY)
    m.traffic(200)
    m.at(5)
    with harmless(m, 78):
        (m.folder / "syncs").touch()
        m.at(192)
    m.note("slow syncs", count=(m.folder / "syncs").stat().st_size)
    (m.folder / "syncs").unlink()
    finish(m, 200)


@play(80)
def complaint(m: Mesh) -> None:
    """acme at a, and a customer of b, each offer a link of 10 Mbit/s more than that, beside a small customer.
    Then that link is cut for a while. The operator asks a what acme lost."""
    def ask(tag: str) -> None:
        m.ask(tag, ["a"], "explain", "--customer", "acme", "--since", "1h", "--json")

    m.build(ONE_WAY, capacity={"p1-q1": 10})
    m.traffic(75, [stream("acme", "a", "y", 1200, 1200, start=5, stop=35),
                   stream("rival", "b", "z", 2400, 1200, start=5, stop=35), stream("small", "a", "y", 50, host=3),
                   stream("acme-later", "a", "y", 300, start=50, stop=64)])
    m.at(5)
    with m.fault("surges"):
        m.at(35)
    m.at(43)
    m.metrics("customer", "a")
    restart_drained(m, 91, "a")
    ask("complaint")
    m.at(55)
    hold(m.cut([("p1", "q1")]), 2)
    m.at(72)
    ask("complaint after a cut")
    finish(m, 75)


@play(100)
def detours(m: Mesh) -> None:
    """No fault. Twelve flows from a to y need two of the middle's four links of 8 Mbit/s."""
    m.build(LINKS, capacity=dict.fromkeys(MIDDLE, 8))
    m.traffic(95, [stream(f"flow{n}", "a", "y", 40 + 12 * n, 1100, host=2 + n % 2) for n in range(12)])
    with m.fault("needs_detours"):
        m.at(95)
    finish(m, 95)


@play(50)
def long_way(m: Mesh) -> None:
    """When p1 dies, the only way from a to y has 64 routers."""
    row = ["a", *(f"r{n}" for n in range(62)), "y"]
    m.build(" ".join(["a-p1:1 p1-y:1 a-b:1 y-z:1", *(f"{u}-{v}:1" for u, v in zip(row, row[1:]))]))
    m.traffic(35, [stream("there", "a", "y", 50, 1372), stream("back", "y", "a", 50)])
    m.at(5)
    with m.crashed("p1"):
        m.at(8)
        with harmless(m, 101, "traffic", in_order=True):
            m.at(25)
            expect(m, 101, ["a"], "path a y", says="r61")
    m.at(36)
