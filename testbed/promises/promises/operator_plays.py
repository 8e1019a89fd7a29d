"""The second list's plays of an operator's work. A number in a call is the row of SECOND-LIST.md that judges it."""

import contextlib
import shutil
import signal
import time
from typing import Any

from load_plays import ONE_WAY
from mesh import USUAL, Mesh, stream
from plays import convict, finish, hold
from record import REST_OF_WAIT_S
from second_rig import add_wire, asking, expect, expect_of_shell, harmless, lose_power, play, restart_drained
from second_rig import watch_wires

CONVICTED = "convicted:p1"
ROUND_P1 = ["a", "q1", "q2", "p2", "p4"]


@play(60)
def verdicts(m: Mesh) -> None:
    """p1 is convicted while q3 is paused, and z and q4 are cut off. Later a higher f makes the conviction lapse."""
    m.build(compromised=["p1"])
    m.traffic(55, [*USUAL, stream("beside", "a", "y", 300, 500, host=3)])
    m.at(3)
    with m.partition("z", "q4"), contextlib.ExitStack() as apart:
        with m.paused("q3"):
            m.at(8)
            convict(m, "p1", "alter", "a")
            apart.enter_context(m.partition("q3"))
        for router in ("q3", "z", "q4"):
            for line in ("show exclusions", "explain"):
                expect(m, 67, [router], line, 3, "behind|caught up")
    with asking(m, ["q3", "z", "q4"], 0.02):
        time.sleep(5)
    m.ask("hurt", m.routers, "explain", "p1", "--json")
    m.ask(None, [], "keygen", "mesh.yaml", "--out", "stranger")
    expect(m, 71, ["a"], f"TALLY_KEYS=stranger {m.programs}/tally show exclusions --json", "any",
           r'\A(?!.*"verdict": "convicted").*"unproven"', program="env")
    expect(m, 87, ["a"], "clear p1 --keys mesh")
    time.sleep(6)
    expect(m, 87, ["y"], "show exclusions", says=CONVICTED)
    watch_wires(m, 87, "p1", ROUND_P1, used=False)

    shutil.copytree(m.folder / "mesh", m.folder / "copy")
    expect(m, 72, [], "keygen --replace q1 --out copy")
    expect(m, 72, ["a"], "pardon --file copy/pardons/q1-2.pardon", "refused", "p1")
    m.amendments.append(lambda description: description["protocol"].update(max_compromised=5))
    m.keygen("higher f")
    m.keygen(None, "--no-convictions")
    restart_drained(m, 73, "b")
    time.sleep(3)
    hold(m.crashed("a"), 0.5)
    time.sleep(5)
    for router in ("a", "y", "q2"):
        expect(m, 73, [router], "show exclusions", says="lapsed:p1")
        m.metrics("lapsed", router)
    watch_wires(m, 73, "p1", ROUND_P1, used=False)
    expect(m, 73, ["a", "y", "q2"], "pardon --uphold p1 --keys mesh")
    time.sleep(3)
    for router in ("a", "b", "z"):
        expect(m, 73, [router], "show exclusions", says=CONVICTED)
    finish(m, 55)


@play(214)
def power_cut(m: Mesh) -> None:
    """All routers are stopped for a while. Then all hosts lose power, and z stays away, while p1 attacks.
    At last all come back with empty disks: on the day that the mesh was made, and again eight days later."""
    m.build(real_disks=True, compromised=["p1"])
    m.traffic(209, [each for each in USUAL if "z" not in (each["ingress"], each["egress"])] + [stream("by", "b", "y")])
    m.at(3)
    with m.partition("z"):
        hold(m.crashed(*m.routers, how=signal.SIGTERM), 15)
        time.sleep(1)
        others = [router for router in m.routers if router not in ("z", "p1")]
        hold(m.fault("must_seal", others, row=69), 15)
        time.sleep(REST_OF_WAIT_S)
        lose_power(m, *m.routers)
        with m.fault("must_wait", m.routers, row=68):
            time.sleep(8)
            hold(m.fault("must_carry", row=68), 5)
            expect(m, 68, ["a"], "show exclusions", 3)
            with m.partition("b", "p4"):
                time.sleep(3)
                expect(m, 68, ["b"], "resume", "refused", "despite-partition")
            time.sleep(4)
            m.order("p1", "drop", 0.02)
            time.sleep(8)
            hold(m.fault("must_carry", row=68), 5)
        expect(m, 68, ["a"], "resume", says=r"\bz\b")
        hold(m.fault("must_seal", others, row=68), 15)
        expect(m, 68, ["y"], "show exclusions", says="(accused|convicted):.*p1")
    m.order("p1", "none")
    m.at(105 + 2 * REST_OF_WAIT_S)
    for days in (0, 8):
        with m.crashed(*m.routers, disk="empty"):
            m.ntp = days * 86400
            m.clocks = dict.fromkeys(m.routers, m.ntp)
        with m.fault("must_wait", m.routers, row=70):
            time.sleep(25)  # a mesh that took itself for new would seal by then
            expect(m, 70, ["a"], "show exclusions", 3)
    expect(m, 70, ["a"], "resume")
    hold(m.fault("must_seal", others, row=70), 15)
    m.at(213)


@play(195)
def planned(m: Mesh) -> None:
    """Drains and orders. acme's way is a p1 q1 y."""
    m.build(real_disks=True)
    m.traffic(190)
    m.at(3)
    with harmless(m, 83, "traffic"):
        expect(m, 83, ["p1"], "drain --keep --wait")
        for _ in range(4):
            lose_power(m, "p1")
            m.wait_for_links(["p1"], 15)
            time.sleep(1)
            watch_wires(m, 83, "p1", ROUND_P1, used=False)
        expect(m, 83, ["p1"], "drain --undo")
        time.sleep(5)
        watch_wires(m, 83, "p1", ["q1"], used=True)
    with harmless(m, 84, "traffic"):
        expect(m, 84, ["q1"], "drain --link p1 --wait")
        for _ in range(4):
            hold(m.cut([("p1", "q1")]), 2)
            m.wait_for_links(["p1"], 15)
        watch_wires(m, 84, "p1", ["q1"], used=False)
        expect(m, 84, ["q1"], "drain --link p1 --undo")
        time.sleep(5)
        watch_wires(m, 84, "p1", ["q1"], used=True)
    avoid(m)
    clear(m)
    finish(m, 190)


def avoid(m: Mesh) -> None:
    m.ask(None, [], "keygen", "mesh.yaml", "--out", "stranger")
    expect(m, 86, [], "avoid p1 --keys stranger --out forged.order")
    expect(m, 86, ["z"], "order forged.order", "refused")
    expect(m, 86, [], "avoid p1 --keys mesh --out older.order")
    time.sleep(1)
    watch_wires(m, 86, "p1", ["q1"], used=True)
    with harmless(m, 86):
        expect(m, 86, ["z"], "avoid p1 --for 10s --keys mesh")
        expect(m, 86, ["z"], "order older.order", "refused")
        time.sleep(4)
        watch_wires(m, 86, "p1", ROUND_P1, used=False)
        expect_of_shell(m, 86, "ping -c1 -W1 10.5.0.1", "ha")
        time.sleep(10)
        watch_wires(m, 86, "p1", ["q1"], used=True)


def clear(m: Mesh) -> None:
    """A link keeps failing, and serves its probation. Its next one is longer, and is cleared once it is 30 s old."""
    for is_first in (True, False):
        for _ in range(2 if is_first else 3):
            hold(m.cut([("p1", "q1")]), 1.5)
            time.sleep(11 if is_first else 0)  # two failures within 10 s count as one, and three as many
            m.wait_for_links(["p1"], 15)
        time.sleep(0 if is_first else 30)
        m.ask("time left" if is_first else "to be cleared", ["p1", "q1"], "show", "exclusions", "--json")
        if is_first:
            m.wait_for_event(["a"], ['"readmitted"'], 70)
    watch_wires(m, 87, "p1", ["q1"], used=False)
    expect(m, 87, ["z"], "clear p1 q1 --keys mesh")
    time.sleep(5)
    watch_wires(m, 87, "p1", ["q1"], used=True)
    expect(m, 87, ["a"], "show exclusions", says="Nothing is excluded")


@play(115)
def rollout(m: Mesh) -> None:
    """k, f and datagram_bytes are changed one router at a time, and k and f are put back in the same way."""
    m.build()
    m.traffic(110, [each for each in USUAL if each["name"] != "back"] + [stream("back", "y", "a", size=1300)])
    m.at(3)
    m.settings = {"datagram_bytes": 1452}
    with m.fault("rollout"):
        for most in (3, 2):
            m.amendments = [lambda description: description["protocol"].update(k=most, max_compromised=most)]
            m.keygen(None, *(["--no-convictions"] if most == 3 else []))
            for router in "p1 q1 p2 q2 p3 q3 p4 q4 a y b z".split():
                restart_drained(m, 82, router)
            time.sleep(4)
            expect(m, 82, ["a"], "show exclusions --json", says=rf'"f": {most}\b')
        finish(m, 110)


@play(70)
def keys(m: Mesh) -> None:
    """Routers make their own keys. After a conviction a NOC is admitted, and the operator's key is replaced."""
    def own_keys(description: dict[str, Any]) -> None:
        for router in description["routers"]:
            if (name := router["name"]) not in public:
                m.etc(name).mkdir(parents=True)
                public[name] = new_key(m, f"etc/{name}/router.key")
            router["key"] = public[name]

    public: dict[str, str] = {}
    m.amendments.append(own_keys)
    m.build(compromised=["p1"])
    m.traffic(65)
    expect_of_shell(m, 92, "test -e mesh/routers/a/router.cert && ! find mesh -name router.key | grep .")
    m.at(3)
    convict(m, "p1", "alter", "a")
    expect(m, 93, ["a"], "evidence export p1 --out before")
    m.at(20)
    with harmless(m, 89):
        noc(m)
    m.at(40)
    with harmless(m, 93):
        rotate(m)
    hold(m.crashed("q3", disk="empty"), 0.5)
    time.sleep(6)
    for router in ("a", "q3"):
        expect(m, 93, [router], "show exclusions --json", says='"verdict": "convicted"')
    finish(m, 65)


def new_key(m: Mesh, file: str) -> str:
    return str(m.ask(None, [], "key", "new", file)["out"].strip())


def noc(m: Mesh) -> None:
    m.empty_namespace("noc")
    for number, router in enumerate(m.routers, 1):
        here, there = f"198.19.251.{number}", f"198.19.250.{number}"
        add_wire(m, {"noc": (f"to-{router}", f"{here} peer {there}"), router: ("to-noc", f"{there} peer {here}")})
    (m.folder / "noc").mkdir()
    desks = {name: new_key(m, f"noc/{name}.key") for name in ("noc", "other", "unknown")}
    m.settings = {"noc": "0.0.0.0:7477", "noc_keys": {name: desks[name] for name in ("noc", "other")}}
    listing = "find mesh -type f | sort | xargs sha256sum"
    m.shell(None, f"{listing} > listing")
    m.keygen("dry run", "--dry-run", "--json")
    expect_of_shell(m, 94, f"{listing} | cmp - listing")
    m.keygen("real run", "--json")
    m.reload(*m.routers)
    m.shell(None, "cp mesh.yaml mesh/operator.pub noc; sleep 2")

    def from_noc(row: int, line: str, status: int | str = 0, says: str = "") -> None:
        expect(m, row, [], f"-C noc TALLY_MESH=mesh.yaml {m.programs}/tally {line}", status, says, program="env",
               node="noc")

    from_noc(89, "explain", says="p1 is convicted.*Hurt +acme")
    from_noc(89, "explain --customer acme", says="acme sent")
    from_noc(89, "agree")
    from_noc(89, "evidence export p1")
    expect(m, 89, [], "--key noc/operator.pub noc/convicted_p1.evidence", program="tally-verify")
    for line in ("drain p2", "pardon p1 --keys ../mesh", "avoid p2 --keys ../mesh"):
        from_noc(90, line, "refused", "socket")
    watch_wires(m, 90, "p2", ["q2"], used=True)
    nothing = r"\A(?!.*convicted)"
    from_noc(90, "explain --noc-key unknown.key", "refused", nothing)
    del m.settings["noc_keys"]["noc"]
    m.keygen(None)
    m.reload(*m.routers)
    time.sleep(1)
    from_noc(90, "explain", "refused", nothing)
    from_noc(90, "explain --noc-key other.key", says="p1 is convicted")


def rotate(m: Mesh) -> None:
    shutil.copytree(m.folder / "mesh", m.folder / "stolen")
    m.shell(None, "echo right > right; echo wrong > wrong")
    expect_of_shell(m, 92, "TALLY_NEW_PASSPHRASE_FILE=right tally key passphrase --keys mesh")
    sign = "tally avoid p3 --keys mesh --out"
    expect_of_shell(m, 92, f"! TALLY_PASSPHRASE_FILE=wrong {sign} wrong.order && ! test -e wrong.order")
    sockets = " ".join(f"--socket {router}.sock" for router in m.routers)
    expect_of_shell(m, 93, "TALLY_PASSPHRASE_FILE=right TALLY_NEW_PASSPHRASE_FILE=right "
                    f"tally key rotate --keys mesh {sockets}")
    for router in m.routers:
        shutil.copy(m.folder / "mesh/operator.pub", m.etc(router))
        m.send(signal.SIGHUP, router)
        time.sleep(0.5)
    expect(m, 93, ["a"], "key confirm --keys mesh")
    expect(m, 93, [], "--key mesh/operator.pub before/convicted_p1.evidence", program="tally-verify")
    expect(m, 93, [], "avoid p2 --keys stolen --out stolen.order")
    expect(m, 93, ["a"], "order stolen.order", "refused")
    expect(m, 93, [], f"keygen --replace p1 --new-key {new_key(m, 'thief.key')} --out stolen")
    expect(m, 93, ["a"], "pardon --file stolen/pardons/p1-2.pardon", "refused")
    expect_of_shell(m, 92, f"TALLY_PASSPHRASE_FILE=right {sign} new.order")
    expect(m, 93, ["a"], "order new.order")


@play(70)
def tenants(m: Mesh) -> None:
    """Two sites have one address. At a, red reaches y's by the main table, and blue reaches z's by table 20.
    Blue's route comes and goes, its egress dies, and its ingress restarts."""
    def route(action: str, egress: int, table: str) -> None:
        m.do("a", "ip", "route", action, site, "via", f"10.{egress}.0.1", "dev", "tally0", "onlink", "table", table)

    site = "198.51.100.9"
    m.build(ONE_WAY)
    for edge, number in [("y", 3), ("z", 4)]:
        m.do(f"h{edge}", "ip", "address", "add", site, "dev", "lo")
        m.do(edge, "ip", "route", "add", site, "via", f"10.{number}.0.2")
    m.do("a", "ip", "-batch", "-", text="route add blackhole default table 20\nrule add from 10.1.0.3 table 20")
    route("add", 3, "main")
    route("add", 4, "20")
    m.traffic(65, [stream("red", "a", "y", 1000) | {"to": site}, stream("blue", "a", "z", 1000, host=3) | {"to": site}])
    hold(harmless(m, 75), 8)
    expect(m, 85, ["p1"], "drain --wait --timeout 5s", 1)
    hold(harmless(m, 85), 3)
    expect(m, 85, ["p1"], "show status --json", says='"drained": true')
    expect(m, 85, ["p1"], "drain --undo")
    time.sleep(1)
    for action in ["del", "add"] * 40:
        route(action, 4, "20")
        time.sleep(0.1)
    hold(m.crashed("z"), 4)
    time.sleep(3)
    hold(m.crashed("a"), 0.5)
    m.wait_for_links(["a"], 15)
    route("add", 3, "main")
    route("add", 4, "20")
    time.sleep(3)
    hold(harmless(m, 75), 8)
    finish(m, 65)


@play(60)
def hosts(m: Mesh) -> None:
    """z has rp_filter=2 and no IPv6. y's firewall is saved, flushed and loaded. Then a wire's MTU is too small."""
    def try_the_wire() -> None:
        """A customer of a aims at an address behind y's wire. q1 counts what comes."""
        m.shell(None, f"ping -c5 -i0.05 -W0.3 {behind}", "ha")
        m.ask("egress", [], "list", "ruleset", program="nft", node="y")
        expect_of_shell(m, 79, "nft list table ip seen | grep 'packets 0 '", "q1")

    behind = "198.51.100.1"
    m.build(ONE_WAY)
    m.do("z", "sysctl", "-w", "net.ipv4.conf.all.rp_filter=2", "net.ipv6.conf.all.disable_ipv6=1",
         "net.ipv6.conf.default.disable_ipv6=1")
    with m.crashed("z", how=signal.SIGTERM):
        m.install("z", tun="to-hz")
        expect(m, 80, [], "--check --config etc/z/tallyd.yaml", 3, program="tallyd", node="z")
        m.install("z")
        expect(m, 80, [], "--check --config etc/z/tallyd.yaml", says="IPv6", program="tallyd", node="z")
    m.wait_for_links(["z"], 15)
    m.do("a", "ip", "route", "add", behind, "via", "10.3.0.1", "dev", "tally0", "onlink")
    m.do("y", "ip", "route", "add", behind, "via", "198.19.3.2")
    chain = f"chain c {{ type filter hook prerouting priority 0; ip daddr {behind} counter; }}"
    m.do("q1", "nft", f"table ip seen {{ {chain}; }}")
    m.traffic(50, [each for each in USUAL if each["name"] != "cove"])
    m.at(3)
    with harmless(m, 80):
        try_the_wire()
        expect_of_shell(m, 80, "nft list ruleset > saved && nft flush ruleset && sleep 1", "y")
        try_the_wire()
        expect_of_shell(m, 80, "nft -f saved && sleep 1", "y")
        try_the_wire()
        m.at(15)
    for router, device in [("p1", "to-q1"), ("q1", "to-p1")]:
        m.do(router, "ip", "link", "set", device, "mtu", "1400")
    m.at(18)
    hold(harmless(m, 81), 28)
    finish(m, 50)
