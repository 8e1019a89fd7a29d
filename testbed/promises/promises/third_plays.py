"""The plays of THIRD-LIST.md, but for the upgrades. None of them judges anything."""

import contextlib
import itertools
import os
import random
import re
import signal
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

from load_plays import WIDE
from mesh import EDGES, HERE, Mesh
from plays import MIDDLE, convict, export_and_verify, finish, hold
from second_rig import asking, expect, harmless, watch_wires
from third_rig import MEDIUM, PROBES, SEVERAL, build, desk, hung, leaks, load, play, probe_cases, program, repeating
from third_rig import stopped, threads


@play(200)
def features(m: Mesh) -> None:
    """An attacker, a box that drops probes, a roll-out that stops halfway, and one fault after another."""
    build(m, compromised=["p1"])
    m.traffic(200, load(m))
    for router in ("p2", "z"):
        m.snapshot(router)
    m.do("q3", "nft", "-f", "-", text="table ip box { chain c { type filter hook prerouting priority -300\n"
         f"iifname to-p3 udp dport 7475 {PROBES} numgen inc mod 50 0 counter drop\n}}\n}}\n")
    steps = [("q2", m.crashed("q2"), 4), ("p3", m.paused("p3"), 4), ("z", m.crashed("z", disk="old"), 2),
             ("b", m.partition("b"), 5), ("a", m.crashed("a", power=True), 2), ("q1", m.crashed("q1", disk="torn"), 1),
             ("p2", m.crashed("p2", disk="old"), 1), ("y", m.crashed("y", disk="empty"), 2),
             ("b", m.crashed("b", how=signal.SIGTERM), 3), ("q4", m.partition("q4", one_way=True), 4)]
    with desk(m), asking(m, m.routers, 0.5):
        m.at(8)
        m.amendments.append(lambda description: description["links"][-1].update(cost=33))
        with m.fault("new files"):
            m.keygen("new cost")
        m.at(14)
        with m.fault("reload", ["q4"]):
            m.reload("q4")
            time.sleep(1)
        m.at(20)
        convict(m, "p1", "alter", "a")
        for number, (router, fault, seconds) in enumerate(steps):
            m.at(35 + 15 * number)
            with asking(m, [router], 0.1):
                hold(fault, seconds)
                time.sleep(3)
        m.at(185)
    export_and_verify(m, "y", "exported")
    probe_cases(m)
    m.note("box", dropped=int(re.findall(r"packets (\d+)", m.do("q3", "nft", "list", "table", "ip", "box"))[0]))
    for router in SEVERAL:
        m.metrics("threads", router)
    leaks(m)
    finish(m, 200)


@play(130)
def blackout(m: Mesh) -> None:
    """All hosts lose power within moments of a conviction, and half of the journal's copies are spoiled."""
    build(m, compromised=["p1"])
    m.traffic(130, load(m))
    m.at(25)
    m.order("p1", "drop", 0.02)
    m.wait_for_event(["a", "q1", "y"], ['"announced"', "convicted:p1"], 62)
    time.sleep(random.uniform(0, 0.05))
    m.send(signal.SIGSTOP, *m.routers)
    with asking(m, m.routers, 0.5):
        with m.cut([link[:2] for link in m.links]):
            with m.crashed(*m.routers, power=True):
                m.order("p1", "none")
                for n, router in enumerate(m.routers):
                    for copy in (m.disk(router) / "state").glob(f"store.db-ahead-{n % 4}"):
                        copy.write_bytes(os.urandom(copy.stat().st_size))
                        m.note("spoiled", router=router, file=copy.name)
                for edge in EDGES:  # a boot: the routes are gone, and the unit runs before the network is up
                    m.do(edge, "sh", "-ec", "sysctl -qw net.ipv4.ip_forward=0 net.ipv6.conf.all.forwarding=0; "
                         "ip route flush type unreachable proto kernel; "
                         "ip -6 route flush type unreachable proto kernel; "
                         f"{m.programs}/tallyd --discard --config {m.etc(edge)}/tallyd.yaml; "
                         "sysctl -qw net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1")
                time.sleep(3)
            time.sleep(4)
            m.survey("alone")
        with m.fault("must_wait", m.routers, row=131):
            time.sleep(12)
            hold(m.fault("must_carry", row=131), 5)
            for router in ("a", "q3"):
                expect(m, 131, [router], "show exclusions", 3)
            expect(m, 131, ["a"], "resume --dry-run")
            time.sleep(10)
            expect(m, 131, ["a"], "show exclusions", 3)
        expect(m, 131, ["b"], "resume")
        hold(m.fault("must_seal", [router for router in m.routers if router != "p1"], row=131), 15)
        expect(m, 131, ["y"], "show exclusions", says="convicted:p1")
        m.at(120)
    export_and_verify(m, "y", "exported")
    probe_cases(m)
    finish(m, 128)
    leaks(m)
    with m.fault("crash", ["a"]):  # shows that the counter can count
        m.kill("a")
        m.do("a", "sh", "-c", "ip route flush type unreachable proto kernel; ping -c1 -W0.2 10.3.0.2; true")
        leaks(m, "leaks on purpose")


@play(205)
def stalls(m: Mesh) -> None:
    """No attacker. One thread of one router stands still: briefly, for long, and then for most of the time."""
    build(m)
    m.traffic(205, load(m))
    with asking(m, m.routers, 0.5):
        for n, (router, seconds) in enumerate(itertools.product(["p2", "a", "z"], [0.1, 0.18])):
            m.at(8 + 3 * n)
            with harmless(m, 134):
                hold(hung(m, router, kind="stall"), seconds)
                time.sleep(2)
        hangs = [("q2", "control", 0.35), ("p1", "control", 6), ("y", "control", 3), ("q4", "worker", 6),
                 ("b", "worker", 3)]
        for n, (router, which, seconds) in enumerate(hangs):
            m.at(28 + 13 * n)
            with asking(m, [router], 0.1):
                hold(hung(m, router, which), seconds)
                time.sleep(2)
        for n, routers in enumerate([["p2", "q1"], ["a", "z"]]):
            m.at(95 + 50 * n)
            with m.fault("stutter", routers):
                def stutter(router: str) -> None:
                    [thread], end = threads(m, router, "control") or threads(m, router, "worker"), time.time() + 40
                    while time.time() < end:
                        hold(stopped(thread), random.uniform(0.1, 0.2))
                        time.sleep(0.02)
                with ThreadPoolExecutor() as pool:
                    list(pool.map(stutter, routers))
        m.at(190)
    probe_cases(m)
    leaks(m)
    finish(m, 205)


@play(150)
def stalled_witnesses(m: Mesh) -> None:
    """Control threads hang at random, for up to 0.6 s or for seconds, while two attackers strike."""
    build(m, compromised=["p1", "p2"])
    m.traffic(150, load(m))
    correct = [router for router in m.routers if router not in ("p1", "p2")]

    def hang(routers: list[str]) -> None:
        seconds = random.choice([0.05, 0.1, 0.2, 0.24, 0.26, 0.3, 0.6, 2])
        hold(hung(m, random.choice(routers), random.choice(["control", "control", "worker"])), seconds)

    with asking(m, m.routers, 0.3):
        m.at(5)
        with asking(m, ["b"], 0.05), asking(m, ["q3"], 0.05):
            with hung(m, "b"), hung(m, "q3", "worker"):
                convict(m, "p1", "drop", "a")
            time.sleep(2)
        with repeating(lambda: hang(["a", "q1", "q2", "y"]), lambda: hang(["z", "p3", "q3", "p4", "q4"]), pause=1.5):
            m.at(30)
            m.order("p2", "alter", 0.02)
            m.at(110)
    export_and_verify(m, random.choice(correct), "exported")
    probe_cases(m)
    leaks(m)
    finish(m, 150)


@play(150)
def churn(m: Mesh) -> None:
    """No attacker, but much to trace: full links, restarts and short cuts, while all control threads keep stalling."""
    build(m, capacity=WIDE | dict.fromkeys(MIDDLE, 8))
    m.traffic(150, MEDIUM)
    locks = {router: threading.Lock() for router in m.routers}
    for router in m.routers:
        m.snapshot(router)

    def stutter(router: str) -> None:
        with locks[router]:
            for thread in threads(m, router, random.choice(["control"] * 5 + ["worker"])):
                hold(stopped(thread), random.choice([0.01, 0.02, 0.05, 0.1, 0.2, 0.26]))
        time.sleep(random.uniform(0, 0.6))

    def restart() -> None:
        with locks[router := random.choice(m.routers)]:
            hold(m.crashed(router, disk=random.choice(["kept", "kept", "old", "empty"])), random.choice([0, 0.3]))
            time.sleep(1)

    def cut() -> None:
        hold(m.cut([random.choice(m.links)[:2]], one_way=random.random() < 0.5), random.uniform(0.1, 0.6))

    m.note("fault", t=m.zero, until=m.zero + 150, kind="full", routers=[], links=[])  # 35 Mbit/s over four links of 8
    m.at(3)
    with asking(m, m.routers, 0.3), m.fault("starved", m.routers):
        with repeating(*(partial(stutter, router) for router in m.routers), pause=0.01):
            with repeating(restart, cut, pause=3):
                m.at(115)
    leaks(m)
    finish(m, 150)


SPRAY = """import random, socket, time
s = socket.socket(socket.AF_INET, socket.SOCK_DGRAM); s.bind(("10.1.0.3", 0)); s.setsockopt(0, 10, 3)
while True:
    for _ in range(200):
        to = f"10.{random.choice([2, 3, 4, 77])}.{random.randrange(1, 256)}.{random.randrange(256)}"
        try: s.sendto(bytes(random.choice([20, 20, 20, 1460])), (to, random.randrange(1, 4000)))
        except OSError: pass
    time.sleep(0.01)
"""
QUESTIONS = """import socket, sys
while True:
    with socket.socket(socket.AF_UNIX) as s:
        s.connect(sys.argv[1]); lines = s.makefile()
        for line in [b'{"command": "status", "full": true}', b'{"command": "traffic"}', b'{"command": "files"}', b'{']:
            try: s.sendall(line + b"\\n"); lines.readline()
            except OSError: break
"""


@play(160)
def floods(m: Mesh) -> None:
    """No attacker. Reloads, questions, ever new destinations and an outsider's datagrams: in turn, then together."""
    build(m)
    for edge in "byz":
        m.do(edge, "nft", f"add rule inet stray seen iifname tally0 ip daddr 10.{EDGES[edge]}.0.0/16 "
             f"ip daddr != 10.{EDGES[edge]}.0.0/24 drop")
    m.traffic(160, load(m))
    m.do("a", sys.executable, HERE / "outsider.py", "listen", "to-p2", 2, m.folder / "heard.json")

    def reload(router: str) -> None:
        m.install(router, min_threads=random.choice([1, 2]), threads=random.choice([2, 3, 4]))
        m.ask("reload", [], "--check", "--reload", "--config", m.etc(router) / "tallyd.yaml", program="tallyd",
              node=router)

    def memory() -> None:
        statuses = {router: Path(f"/proc/{process.pid}/status").read_text() for router, process in m.processes.items()}
        m.note("memory", kib={name: int(re.findall(r"VmRSS:\s+(\d+)", text)[0]) for name, text in statuses.items()})

    kinds: dict[str, Callable[[], list[Any]]] = {
        "reloads": lambda: [repeating(*(partial(reload, router) for router in ("a", "p2", "z")), pause=0.1)],
        "questions": lambda: [program(m, router, sys.executable, "-c", QUESTIONS, f"{router}.sock")
                              for router in ("a", "p2")],
        "destinations": lambda: [program(m, "ha", sys.executable, "-c", SPRAY)],
        "outsider": lambda: [program(m, "a", sys.executable, HERE / "outsider.py", "inject", "198.19.1.2", 60,
                                     "heard.json") for _ in range(4)]}
    with asking(m, m.routers, 0.5):
        for n, names in enumerate([*([name] for name in kinds), list(kinds)]):
            m.at(6 + 28 * n)
            memory()
            with harmless(m, 136, flood=names), contextlib.ExitStack() as stack:
                for each in [each for name in names for each in kinds[name]()]:
                    stack.enter_context(each)
                time.sleep(22)
    memory()
    m.ask("drops", m.routers, "show", "drops", "--json")
    probe_cases(m)
    leaks(m)
    finish(m, 160)
    m.kill(*m.routers, how=signal.SIGTERM)


BLAST = """import socket, sys
s = socket.socket(socket.AF_INET6 if ":" in sys.argv[1] else socket.AF_INET, socket.SOCK_DGRAM)
while True:
    try: s.sendto(b"secret", (sys.argv[1], 9))
    except OSError: pass
"""


@play(70)
def restarts(m: Mesh) -> None:
    """a has backup routes to the mesh by its uplink. Under two floods it is killed, stopped and reloaded."""
    build(m)
    m.do("a", "ip", "-batch", "-", text="route add 10.0.0.0/8 via 172.21.1.2 metric 9999\n"
         "route add fd00::/16 via fe80::2 dev uplink metric 9999\n")
    time.sleep(2)
    m.traffic(70)
    blast = partial(program, m, "ha", sys.executable, "-c", BLAST)
    with blast("10.4.0.2"), blast("fd00:4::2"):
        with m.fault("starved", m.routers), m.fault("full"):
            while time.time() < m.zero + 55:
                hold(m.crashed("a", how=random.choice([signal.SIGKILL, signal.SIGTERM])), 0.05)
                while m.ask(None, ["a"], "show", "neighbors")["out"].count(" up ") < 1 and time.time() < m.zero + 65:
                    time.sleep(0.1)
                m.reload("a")
                time.sleep(random.uniform(0, 0.5))
                leaks(m)
    finish(m, 70)


@play(150)
def drains(m: Mesh) -> None:
    """Each core router is drained and restarted in turn. Then a drained link is cut, and a drain outlasts a disk."""
    build(m, capacity=WIDE | {"p3-q3": 400, "p4-q4": 200, "p2-q2": 600})
    m.traffic(150, load(m))
    with asking(m, m.routers, 0.5):
        for n, router in enumerate("p1 q1 p2 q2 p4 q4 p3 q3".split()):
            m.at(5 + 12 * n)
            with harmless(m, 141, "traffic"):
                expect(m, 141, [router], "drain --wait", patience=40)
                hold(m.crashed(router, how=signal.SIGTERM, kind="upgrade"), 0.2)
                time.sleep(6)
        m.at(103)
        with harmless(m, 141, "traffic"):
            expect(m, 141, ["q2"], "drain --link p2 --wait")
            hold(m.cut([("p2", "q2")]), 2)
            time.sleep(3)
            expect(m, 141, ["q2"], "drain --link p2 --undo")
            time.sleep(6)
        with harmless(m, 141, "traffic"):
            expect(m, 141, ["p1"], "drain --keep --wait")
            hold(m.crashed("p1", disk="empty"), 0.5)
            time.sleep(6)
            watch_wires(m, 141, "p1", ["q1"], used=False)
            expect(m, 141, ["p1"], "drain --undo")
            time.sleep(6)
            watch_wires(m, 141, "p1", ["q1"], used=True)
    leaks(m)
    finish(m, 150)
