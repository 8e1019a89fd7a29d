"""What is done to the meshes. Each play has a mesh of its own, and several run at once. None of them judges anything.

At rest acme goes a p1 q1 y, `back` the other way, cove a p2 q2 z, and bolt and dune between b and z by p4 and q4.
"""

import contextlib
import re
import shutil
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from mesh import EDGES, HERE, LINKS, stream, transfers

MIDDLE = [link.split(":")[0] for link in LINKS.split() if re.match(r"p.-q", link)]
SKEWED = dict(zip("a b y z p1 p2 p3 p4 q1 q2 q3 q4".split(), [0.025, -0.025] * 6))  # 50 ms between neighbours
PLAYS = {}


def play(seconds):
    return lambda function: PLAYS.setdefault(function.__name__, (function, seconds))


def hold(fault, seconds):
    with fault:
        time.sleep(seconds)


def finish(m, second):
    m.at(second - 2)
    m.survey("settled")
    m.agree()
    m.at(second + 1.5)


def convict(m, router, action, witness):
    """Makes a router harm 2% of acme, and waits for up to a minute for its conviction."""
    m.order(router, action, 0.02)
    m.wait_for_event([witness], ['"excluded"', f"convicted:{router}"], 62)
    time.sleep(4)


def export_and_verify(m, router, folder, *options):
    m.ask("export", [router], "evidence", "export", "--out", folder)
    for file in sorted((m.folder / folder).glob("*.evidence")):
        m.ask("verify", [], "--key", "mesh/operator.pub", "--json", *options, f"{folder}/{file.name}", program="tally-verify")


def return_behind(m, router, disk):
    """It comes back with that disk and is asked at once, while it can reach nobody. Then its links are mended."""
    with m.partition(router):
        hold(m.crashed(router, disk=disk), 0.5)
        time.sleep(5)
        for words in (["show", "exclusions"], ["explain"]):
            m.ask("behind", [router], *words, disk=disk)


def come_back_clean(m, router):
    m.order(router, "none")
    with m.crashed(router, how=signal.SIGTERM):
        m.install(router)


@play(205)
def faults(m):
    """No attacker. Each router fails once, in a way of its own, and the mesh is split once."""
    m.build(real_disks=True, clocks=SKEWED, long=MIDDLE)
    m.traffic(200)
    for router in ("q1", "z"):
        m.snapshot(router)
    steps = [(m.crashed("p1"), 4), (m.crashed("q1", disk="old"), 1), (m.paused("p4"), 5), (m.crashed("q4", disk="empty"), 4),
             (m.crashed("p2", disk="torn"), 0.1), (m.crashed("q2", power=True), 4), (m.paused("a"), 3), (m.crashed("z", disk="old"), 4),
             (m.crashed("y", disk="empty"), 3), (m.disk_full("b"), 8)]
    for number, (fault, seconds) in enumerate(steps):
        m.at(8 + 11 * number)
        hold(fault, seconds)
    m.at(120)
    m.ask("drain", ["p3"], "drain")
    with m.crashed("p3"):
        time.sleep(1)
        m.agree()
    m.at(126)
    m.ask("undrained", ["p3"], "show", "status", "--json")
    m.at(135)
    hold(m.cut([("p1", "q1")], one_way=True), 5)
    m.at(147)
    hold(m.partition("p4", one_way=True), 5)
    m.at(160)
    hold(m.partition("a", "p1", "p2", "q1", "q2", "y"), 20)
    finish(m, 200)


@play(120)
def twice(m):
    """No attacker. Three neighbours of p2 are each cut off twice. p2 itself never fails."""
    m.build()
    m.traffic(115)
    for second, router in [(8, "p1"), (11, "q3"), (14, "b"), (28, "p1"), (31, "q3"), (34, "b")]:
        m.at(second)
        hold(m.partition(router), 1.5)
    m.at(110)
    m.survey("rested")
    finish(m, 115)


@play(330)
def pauses(m):
    """No attacker. Each ingress is paused once. The mesh rests while keys are renewed. Then they are paused in turn, 60 times."""
    m.build(long=MIDDLE)
    m.traffic(325, [stream(u + v, u, v) for u in EDGES for v in EDGES if u != v] + [transfers("file", "a", "y")])
    for number, router in enumerate(EDGES):
        m.at(8 + 10 * number)
        hold(m.paused(router), [2, 0.5, 4, 1][number])
    for number in range(60):
        m.at(135 + 3 * number)
        hold(m.paused("abyz"[number % 4]), [0.6, 1.3, 0.4, 2, 0.9][number % 5])
    finish(m, 325)


@play(75)
def starved(m):
    """No attacker. Two transit routers, and then an ingress, run for only 5 ms in every 60, or 50 in every 250."""
    m.build()
    m.traffic(70)
    for second, router, asleep, awake in [(5, "p1", 0.055, 0.005), (25, "q4", 0.2, 0.05), (45, "a", 0.055, 0.005)]:
        m.at(second)
        with m.fault("starved", [router]):
            for _ in range(int(15 / (asleep + awake))):
                m.send(signal.SIGSTOP, router)
                time.sleep(asleep)
                m.send(signal.SIGCONT, router)
                time.sleep(awake)
    finish(m, 70)


@play(200)
def liars(m):
    """Two attackers. Power fails as the second is first accused, and as a pardon is confirmed. Disks are old, torn and empty."""
    m.build(real_disks=True, clocks=SKEWED, compromised=["p1", "q2"])
    m.traffic(195)
    m.snapshot("q3")
    m.at(8)
    convict(m, "p1", "alter", "a")
    m.at(20)
    m.order("q2", "drop", 0.02)
    m.wait_for_event(["a", "p2"], ['"announced"', "q2"], 62)
    with contextlib.ExitStack() as apart:
        with m.crashed(*m.routers, power=True):
            apart.enter_context(m.cut([link[:2] for link in m.links]))
        time.sleep(2)
        m.survey("alone")
    m.resume()
    m.at(40)

    m.ask("explain", m.routers, "explain", "--json")
    m.ask("path", ["a"], "path", "a", "y", "--json")
    m.metrics("alerts", "a", names=sorted(set(re.findall(r"tallymesh_\w+", Path("packaging/alerts.yaml").read_text()))))
    m.agree()
    for router in ("a", "z"):
        export_and_verify(m, router, f"exported-{router}")
    m.ask(None, [], "keygen", "mesh.yaml", "--out", "stranger")
    for file in (m.folder / "exported-a").glob("convicted_p1.evidence"):
        good = file.read_bytes()
        m.ask("must refuse", [], "--key", "stranger/operator.pub", file, program="tally-verify")
        for number, at in enumerate(range(7, len(good), len(good) // 12)):
            (m.folder / f"altered{number}").write_bytes(good[:at] + bytes([good[at] ^ 1]) + good[at + 1 :])
            m.ask("must refuse", [], "--key", "mesh/operator.pub", f"altered{number}", program="tally-verify")
    for _ in range(2):
        m.ask("convict", ["p1"], "show", "status", "--json")
        time.sleep(2)
    m.shell("must succeed", "ping -c3 -i0.2 -W1 10.5.0.1", "ha", promise="convict_carries_only_its_own")

    for second, router, disk in [(55, "q3", "old"), (65, "q4", "empty"), (75, "p4", "torn")]:
        m.at(second)
        return_behind(m, router, disk)
    m.shell("must succeed", "ls disks/p4/state/store.db.damaged-*", promise="irreplaceable_is_kept")
    m.at(88)
    m.survey("settled")
    for router in ("a", "q1", "p1"):
        m.snapshot(router)
    m.shell("files before", "sha256sum disks/y/state/evidence/* exported-a/*")

    m.at(92)  # only z hears of the pardon before its power fails; p3 is dead and b cut off as it spreads
    shutil.copytree(m.etc("p1"), m.folder / "old-key")
    with m.fault("key_change", ["p1"]):
        with m.crashed("p3"), m.partition("b"):
            with m.partition("z"):
                m.ask("pardon", ["z"], "pardon", "p1", "--keys", "mesh", "--despite-partition", pardoned="p1")
                hold(m.crashed("z", power=True), 0.2)
                time.sleep(2)
                m.survey("alone after pardon", ["z"], pardoned="p1")
            time.sleep(6)
        m.ask("must refuse", [], "--key", "mesh/operator.pub", "--pardon", "mesh/pardons/p1-2.pardon", "exported-a/convicted_p1.evidence",
              program="tally-verify")
        m.at(108)
        m.ask("old key", ["a", "p2", "p4", "q1"], "show", "neighbors", "--json", replaced="p1")
        m.metrics("dead link", "a")
        come_back_clean(m, "p1")
    m.at(120)
    m.survey("pardoned", pardoned="p1")
    m.ask("path after pardon", ["a"], "path", "a", "y", "--json", pardoned="p1")
    m.at(122)
    return_behind(m, "q1", "old")
    m.at(135)
    hold(m.crashed("a", "p1", disk="old"), 1)
    m.at(175)
    m.survey("pardoned", pardoned="p1")
    m.ask("path after pardon", ["a"], "path", "a", "y", "--json", pardoned="p1")
    m.order("p1", "alter", 0.02)  # it is broken into again
    m.at(188)
    export_and_verify(m, "a", "exported-a")
    m.shell("files after", "sha256sum disks/y/state/evidence/* exported-a/*")
    finish(m, 195)


@play(200)
def split(m):
    """An attacker within a partition, and another while disks are full or hang. Then a witness's key is replaced."""
    m.build(real_disks=True, compromised=["p1", "q2"])
    m.traffic(195)
    m.at(8)
    with m.partition("a", "p1", "p2", "q1", "q2", "y"):
        m.at(12)
        m.order("p1", "drop", 0.02)
        m.at(30)
        m.agree()
        with m.partition("q1"):
            hold(m.crashed("q1"), 0.5)
            time.sleep(2)
            m.survey("alone", ["q1"])
        m.at(45)
    m.at(55)
    m.survey("settled")
    m.agree()

    m.at(85)  # nobody on acme's way can store; b can, and must hear nothing
    with m.disk_full("q4"):
        with m.disks_hang(*[router for router in m.routers if router not in ("b", "q4")]):
            m.order("q2", "alter", 0.02)
            time.sleep(8)
            for router in ("a", "y"):
                m.metrics("disk failing", router)
        m.at(110)
        m.metrics("disk failing", "q4")
    m.at(150)
    m.survey("settled")
    m.metrics("disk mended", "q4")

    shutil.copytree(m.etc("p2"), m.folder / "old-key")
    with m.fault("key_change", ["p2"]):
        m.ask("replace", [], "keygen", "--replace", "p2", "--out", "mesh", "--uphold", "p1", "--uphold", "q2")
        m.ask("pardon", ["b"], "pardon", "--file", "mesh/pardons/p2-2.pardon", pardoned="p2")
        time.sleep(1)
        with m.crashed("p2", how=signal.SIGTERM):
            m.install("p2")
    m.at(162)
    m.ask("new key", ["p2"], "show", "neighbors", "--json")
    m.survey("upheld", convicted=["p1", "q2"])
    export_and_verify(m, "z", "exported", "--pardon", "mesh/pardons/p2-2.pardon")
    with m.fault("key_change", ["p2"]):  # the thief tries the old key, on a neighbour with an empty disk too
        with m.crashed("p2", "p3", disk="empty"):
            shutil.copytree(m.folder / "old-key", m.etc("p2"), dirs_exist_ok=True)
        time.sleep(8)
        m.ask("old key", ["a", "b", "p3", "q3"], "show", "neighbors", "--json", replaced="p2")
        with m.crashed("p2"):
            m.install("p2")
    finish(m, 195)


@play(55)
def stale(m):
    """Two convictions. The operator pardons the first through a router that came back with a disk from before the second."""
    m.build(compromised=["p1", "q2"])
    m.traffic(50)
    m.at(5)
    convict(m, "p1", "alter", "z")
    m.snapshot("z")
    convict(m, "q2", "drop", "z")
    m.order("q2", "none")
    with m.fault("key_change", ["p1"]):
        with m.partition("z"):
            hold(m.crashed("z", disk="old"), 0.5)
            time.sleep(2)
            pardoned = "is pardoned" in m.ask("pardon", ["z"], "pardon", "p1", "--keys", "mesh", pardoned="p1")["out"]
        time.sleep(3)
        if pardoned:
            come_back_clean(m, "p1")
    m.at(45)
    if pardoned:
        m.ask("path after pardon", ["a"], "path", "a", "y", "--json", pardoned="p1")
    finish(m, 50)


@play(85)
def reboot(m):
    """An attacker. Its victim's ingress is killed at the first accusation, and is back in a second. A minute later the detour fails."""
    m.build(compromised=["p1"])
    m.traffic(80)
    m.at(5)
    m.order("p1", "drop", 0.02)
    m.wait_for_event(["a"], ['"announced"'], 62)
    hold(m.crashed("a"), 0.5)
    m.at(70)
    m.ask("story", m.routers, "explain")
    hold(m.crashed("q2"), 4)
    finish(m, 80)


@play(45)
def amnesia(m):
    """After a conviction, two neighbours come back with empty disks, and at first can reach only each other."""
    m.build(compromised=["p1"])
    m.traffic(40)
    m.at(5)
    convict(m, "p1", "drop", "z")
    with m.partition("z", "q4"):
        hold(m.crashed("z", "q4", disk="empty"), 0.5)
        time.sleep(12)
        for router in ("z", "q4"):  # the conviction comes before a seal would be due, and voids it
            m.ask("without history", [router], "show", "status", "--json")
    finish(m, 40)


@play(45)
def observe(m):
    m.build(settings={"observe_only": True}, compromised=["p1"])
    m.traffic(40)
    m.at(5)
    with m.fault("observing"):
        m.order("p1", "alter", 0.02)
        m.at(20)
        m.survey("observing")
        m.ask("path observing", ["a"], "path", "a", "y", "--json")
        m.settings = {}
        m.keygen(None)
        m.reload(*m.routers)
    m.at(26)
    m.ask("path enforcing", ["a"], "path", "a", "y", "--json")
    finish(m, 40)


@play(175)
def upkeep(m):
    """No attacker: reloads, a router added and removed, a rolling upgrade, an outsider, and what the guide says of routes and keys."""
    m.build(links=LINKS + " a-n:5 n-y:5", later=["n"], long=MIDDLE)
    m.traffic(170)

    def outsider(tag, node, *words):
        m.ask(tag, [], HERE / "outsider.py", *words, program=sys.executable, node=node)

    def check(promise, line, node=None):
        m.shell("must succeed", line, node, promise=promise)

    tallyd = f"{m.programs}/tallyd --check --config etc/a/tallyd.yaml"
    m.at(3)
    check("mtu_is_as_stated", "ping -c1 -W1 -Mdo -s1372 10.3.0.2", "hb")
    check("mtu_is_as_stated", "ping -c1 -W1 -Mdo -s1373 10.3.0.2 2>&1 | grep 'mtu *= *1400'", "hb")
    check("mtu_is_as_stated", "ping -c1 -W1 -Mdo -s1400 fd00:3::2 2>&1 | grep 'mtu *= *1400'", "hb")
    check("mtu_is_as_stated", "ping -c1 -W1 -Mdont -s5000 10.4.0.2", "hb")
    check("mtu_is_as_stated", f"{tallyd} | grep 1400", "a")
    for egress, address in [(3, "203.0.113.1"), (4, "203.0.113.2")]:
        m.do("a", "ip", "route", "replace", "203.0.113.0/24", "via", f"10.{egress}.0.1", "dev", "tally0", "onlink")
        check("routes_are_followed", f"sleep 1; ping -c1 -W1 {address}", "ha")
    check("routes_are_followed", "ping -c1 -W1 192.0.2.1", "ha")
    check("routes_are_followed", "ping -c1 -W1 192.0.2.2", "hb")
    for file in ("a.sock", "mesh/operator.key", "mesh/routers/a/router.key"):
        check("secrets_are_guarded", f"stat -c %a {file} | grep '00$'")
    check("secrets_are_guarded", f"chmod 644 etc/a/router.key; {tallyd}; status=$?; chmod 600 etc/a/router.key; test $status = 2", "a")
    outsider("customer's wire", "ha", "listen", "to-a", 1, "/dev/null")
    outsider("link", "p1", "listen", "to-q1", 2, "/dev/null")

    m.at(15)
    with m.fault("reload"):
        for changes, good in [({"log_level": "warning"}, 1), ({"no_such_key": 1}, 0), ({"dead_time_ms": 100}, 0),
                              ({"certificate": "../b/router.cert"}, 0), ({"neighbors": "none"}, 0), ({}, 1)]:
            m.reload("a", "p1", **changes)
            time.sleep(1)
            for router in ("a", "p1"):
                m.metrics("reloaded", router, good=good, changes=changes)
    m.shell("files before", "sha256sum mesh/operator.key mesh/routers/*/router.key")
    m.at(25)
    with m.fault("add_or_remove"):
        m.keygen("added")
        m.reload("a", "y")
        m.install("n")
        m.start("n")
        m.at(31)
        m.ask("path added", ["a"], "path", "a", "y", "--json")
        m.ask("drain", ["n"], "drain")
        time.sleep(3)
        m.kill("n", how=signal.SIGTERM)
        m.lives.pop("n")
        m.keygen("removed", without=["n"])
        m.reload("a", "y")
        m.at(39)
    m.shell("files after", "sha256sum mesh/operator.key mesh/routers/*/router.key")

    m.at(45)
    with m.fault("rolling_upgrade"), ThreadPoolExecutor() as pool:
        pool.submit(outsider, "link", "a", "listen", "to-p1", 8, "heard.json")
        for router in "p1 q1 p2 q2 p3 q3 p4 q4 a y b z".split():
            m.ask("drain", [router], "drain")
            time.sleep(3)
            hold(m.crashed(router, how=signal.SIGTERM, kind="upgrade"), 0)
            m.wait_for_links([router], 15)
            m.ask("undrained", [router], "show", "status", "--json")
        time.sleep(30)
    m.at(125)
    with m.fault("outsider"):
        outsider("inject", "a", "inject", "198.19.0.2", 10, "heard.json")
        m.metrics("rejects", "p1")
    m.at(150)
    with m.crashed("y"):
        check("routes_are_followed", "sleep 3; ping -c1 -W1 192.0.2.2", "ha")
    finish(m, 170)


@play(185)
def clocks(m):
    """No attacker, and no NTP. Routers boot with wrong clocks: one at a time, and then all at once."""
    m.ntp = None
    m.build(clocks=dict(SKEWED))
    m.traffic(180)
    for second, router, clock in [(8, "p1", 30), (22, "q4", -3600), (36, "a", 0.9), (50, "z", -0.6)]:
        m.at(second)
        with m.crashed(router):
            m.clocks[router] = clock
            time.sleep(1)
    reboots = [(65, [40, 40, 40, 40, 40, 40, 40, 100, 100, 100, 100, 100]),
               (90, [200 + 0.3 * n for n in (0, 7, 3, 10, 5, 1, 8, 4, 11, 2, 9, 6)]),
               (125, [300 + 0.12 * n for n in (0, 11, 2, 9, 4, 7, 6, 5, 8, 3, 10, 1)])]
    for second, offsets in reboots:
        m.at(second)
        with m.crashed(*m.routers):
            m.clocks = dict(zip(m.routers, offsets))
            time.sleep(1)
        m.resume()
    m.at(155)
    with m.fault("clock_back"):
        with m.crashed(*m.routers):
            m.clocks = dict.fromkeys(m.routers, 288)
        hold(m.crashed("p3", disk="empty"), 2)
        m.resume()
        finish(m, 180)
