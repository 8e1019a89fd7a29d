"""plays.py continued: bad and full wires, and the plays that use `tally lab`."""

import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import yaml
from mesh import LINKS, USUAL, stream, transfers
from plays import MIDDLE, finish, hold, play


@play(240)
def firewall(m):
    """Firewalls on transit routers drop or damage what reaches them. The routers themselves are correct."""
    m.build(settings={"offloads": False})
    m.traffic(235)
    m.at(5)
    sometimes = "numgen random mod 100 <"
    rules = {"p1": [f"{sometimes} 2 drop"], "p4": [f"{sometimes} 2 @th,200,8 set 0x5a udp checksum set 0"], "p2": [f"iifname to-a {sometimes} 20 drop"]}
    with m.fault("bad_wire", ["p1", "p4"], percent=2), m.fault("bad_wire", ["p2"], percent=20), m.firewall(rules):
        time.sleep(65)
    m.at(165)
    m.survey("rested")
    with m.fault("size_filter", ["q1"]), m.firewall({"q1": ["meta length > 900 drop"]}):
        time.sleep(64)
    finish(m, 235)


@play(270)
def blackouts(m):
    """y, z and b each have one link, to a router that blacks out now and then: by its firewall, or by killing tallyd."""
    m.build(links=" ".join(link for link in LINKS.split() if not re.match(r"y-q[23]|z-q[23]|b-p[23]", link)))
    m.traffic(265, [stream("to-y", "a", "y"), stream("to-z", "a", "z"), stream("to-b", "a", "b")])

    def every(period, seconds, first, fault):
        for second in range(first, 255, period):
            m.at(second)
            hold(fault(), seconds)

    with ThreadPoolExecutor() as pool:
        jobs = [pool.submit(every, 25, 1, 8, lambda: m.partition("q1", kind="blackout")),
                pool.submit(every, 25, 1, 20, lambda: m.crashed("q4", kind="blackout")),
                pool.submit(every, 120, 4, 13, lambda: m.partition("p4", kind="blackout"))]
    for job in jobs:
        job.result()
    finish(m, 265)


@play(105)
def uncertified(m):
    """No attacker. Real TCP fills wires of 10 Mbit/s whose links have no certified capacity."""
    m.build(capacity=dict.fromkeys(MIDDLE))
    m.slow_wires([tuple(link.split("-")) for link in MIDDLE], 10)
    m.traffic(100, USUAL + [transfers(f"bulk{n}", "a", "y", mbps=0, size=2_000_000, start=5, stop=80) for n in range(8)])
    m.at(5)
    with m.fault("full", certified=False):
        m.at(92)
    finish(m, 100)


@play(420)
def surge(m):
    """No attacker. The middle has 4 Mbit/s on each link, certified. Real TCP fills it, and then one customer sends 45 Mbit/s."""
    m.build(capacity=dict.fromkeys(MIDDLE, 4))
    m.slow_wires([tuple(link.split("-")) for link in MIDDLE], 4.1)
    bystanders = [stream("cove", "a", "z", bystander=True), stream("bolt", "b", "z", bystander=True), stream("back", "y", "a", bystander=True)]
    m.traffic(415, [stream("acme", "a", "y"), *bystanders, stream("surge", "a", "y", 4000, 1372, host=3, flows=64, start=45, stop=70, surge=True)]
              + [transfers(f"bulk{n}", "a", "y", mbps=0, size=500_000, start=5, stop=30) for n in range(8)])
    m.at(5)
    with m.fault("full", certified=True):
        m.at(71)
        m.ask("queues", m.routers, "show", "status", "--json")
        m.metrics("congested", "b")
    m.at(410)
    m.ask("still congested", m.routers, "show", "congested", "--json")
    finish(m, 415)


@play(30)
def drill(m):
    """docs/operate/incident.md, as it is written."""
    m.empty_namespace("lab")
    path = f"PATH={m.programs}:$PATH; "
    try:
        for line in [f"tally lab up {Path.cwd()}/examples/scenarios/first-drop.yaml --pps 200",
                     "tally lab do 'attack: {routers: [kansas-city], action: drop, rate: 0.02, customer: acme, cover: lie}'",
                     "sleep 3; tally explain | grep 'kansas-city is convicted'", "tally agree", "tally evidence export kansas-city",
                     "tally-verify --key lab/operator.pub convicted_kansas-city.evidence", "tally explain kansas-city > incident.txt",
                     "tally pardon kansas-city", "sleep 10; tally path seattle new-york | grep kansas-city"]:
            m.shell("must succeed", path + line, "lab", promise="drill_works")
    finally:
        m.shell("must succeed", path + "tally lab down && test -s lab/report.html", "lab", promise="drill_works")


def lab(m, links, streams, attacks):
    """Attackers with excuses exist only in tallyd-lab, whose customers are the lab's own."""
    ends = [word.split(":")[0].split("-") for word in links.split()]
    scenario = {
        "name": m.name, "duration_s": 80, "protocol": {"k": 2, "max_compromised": sum(len(attack["routers"]) for attack in attacks)},
        "network": {"clock_skew_ms": 25, "batch_ms": 5}, "traffic": {"pps_per_router": 0, "streams": streams},
        "topology": {"routers": [{"name": name} for name in sorted({name for pair in ends for name in pair})],
                     "links": [{"ends": pair, "cost": int(word.split(":")[1]), "delay_ms": 2, "capacity_mbps": 5} for pair, word in zip(ends, links.split())]},
        "events": [{"at_s": 8, "attack": attack} for attack in attacks]}
    (m.folder / "scenario.yaml").write_text(yaml.safe_dump(scenario))
    m.empty_namespace("lab")
    m.note("lab", attacks=attacks)
    m.ask("lab", [], "lab", "run", "scenario.yaml", "--out", "lab", node="lab", patience=140)


@play(90)
def only_way(m):
    """Three customers whose only way crosses a dropper with an excuse."""
    lab(m, "a-w:10 w-w2:10 w2-w3:10 a-r:10 r-r2:10 r2-r3:10 a-c:10 c-c2:10 c2-c3:10 c3-c4:10 w2-r2:90",
        [{"name": "wire", "from": "a", "to": "w3", "pps": 200}, {"name": "reset", "from": "a", "to": "r3", "pps": 200},
         {"name": "heavy", "from": "a", "to": "c4", "pps": 400, "size": 1000}],
        [{"routers": ["w2"], "action": "drop", "rate": 0.03, "customer": "wire", "cover": "wire"},
         {"routers": ["r2"], "action": "drop", "rate": 0.03, "customer": "reset", "cover": "restart"},
         {"routers": ["c2"], "action": "drop", "rate": 0.05, "customer": "heavy", "cover": "congestion", "declare": True}])


@play(90)
def excuses(m):
    """The usual mesh, with its other ways. Each of three attackers harms 2% of one customer."""
    lab(m, LINKS, [{"name": "acme", "from": "a", "to": "y", "pps": 300}, {"name": "bolt", "from": "b", "to": "z", "pps": 300},
                   {"name": "cove", "from": "a", "to": "z", "pps": 300}],
        [{"routers": ["p1"], "action": "drop", "rate": 0.02, "customer": "acme", "cover": "wire"},
         {"routers": ["q4"], "action": "drop", "rate": 0.02, "customer": "bolt", "cover": "silence"},
         {"routers": ["p2"], "action": "misroute", "rate": 0.02, "customer": "cove", "cover": "lie"}])
