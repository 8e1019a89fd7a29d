"""A run's raw records and the faults inflicted on it, read as testbed/README.md describes them.

The run's own checks and figures are never read: the audit recomputes what it needs.
"""

import json
import math
from dataclasses import dataclass
from pathlib import Path

import yaml

DELTA_S = 3  # docs/reference/protocol.md, "Epochs"
SEAL_WAIT_S = 20
# The wires of a scenario bring a record to all within Δ. So a seal is judged by the faults and verdicts of Δ after its
# epoch began, which is this long before it was made.
REST_OF_WAIT_S = SEAL_WAIT_S - DELTA_S
DEATHS = ("crash", "power_loss")
STOPS = DEATHS + ("pause", "disk_full")
BLAME = ("accused", "convicted")
KNOWN = ", by the known issue "  # in a violation, before the name of a bug of the README


def read_lines(path):
    return [json.loads(line) for line in Path(path).read_text().splitlines()]


def as_of(event):
    return event["t"] - (REST_OF_WAIT_S if event["event"] == "epoch" else 0)


def is_blame(verdict_id):
    return verdict_id.split(":")[0] in BLAME


def is_congestion(verdict_id):
    """The one verdict that excludes nothing, though its events are called `excluded` and `readmitted` too."""
    return verdict_id.startswith("congested:")


def named_in(verdict_id):
    return set(verdict_id.split(":")[1:])


def is_crossed_by(verdict_id, route):
    """A router is crossed in transit only. A link or segment is crossed in either direction, and * is any router."""
    routers = verdict_id.split(":")[1:]
    if len(routers) == 1:
        return routers[0] in route[1:-1]
    stretches = (way[i : i + len(routers)] for way in (route, route[::-1]) for i in range(len(route) - len(routers) + 1))
    return any(all(name in (met, "*") for name, met in zip(routers, stretch)) for stretch in stretches)


def covers(held, verdict_id):
    """A conviction replaces the accusations that hold that router, and an accusation those of longer segments."""
    segment = verdict_id.split(":")[1:]
    is_narrower = lambda other: other.startswith("accused") and is_blame(verdict_id) and is_crossed_by(other, segment)
    return verdict_id in held or any(f"convicted:{name}" in held for name in named_in(verdict_id)) or any(map(is_narrower, held))


def in_force(held):
    """No event marks that replacement, since nothing is readmitted."""
    return frozenset(v for v in held if not (v.startswith(("accused", "congested")) and covers(held - {v}, v)))


def to_be_sealed(held):
    """Blame replaces what is `lossy` or `unstable` too, and no seal holds what is `congested`."""

    def is_replaced(verdict):
        segment = verdict.split(":")[1:]
        shorter = (v for v in held if v.startswith("accused") and named_in(v) - {"*"} < set(segment))
        return covers(held - {verdict}, verdict) or any(is_crossed_by(accusation, segment) for accusation in shorter)

    return frozenset(v for v in in_force(held) if is_blame(v) or not (is_congestion(v) or is_replaced(v)))


@dataclass(frozen=True)
class Fault:
    t: float
    until: float
    kind: str
    routers: frozenset
    disk: str = "kept"

    def touches(self, begin, end):
        return self.t <= end and begin <= self.until

    def breaks(self, a, b):
        """A link that works one way only is of no use either."""
        if self.kind == "partition":
            return (a in self.routers) != (b in self.routers)
        if self.kind == "cut":
            return {a, b} <= self.routers
        return self.kind in STOPS and bool({a, b} & self.routers)


@dataclass
class Life:
    """One router from a start to its death. `after` is the fault that ended the life before."""

    router: str
    after: Fault | None
    events: list

    def all(self, kind):
        return [event for event in self.events if event["event"] == kind]

    def first(self, kind):
        return next(iter(self.all(kind)), None)

    def held(self, t=math.inf):
        held = set()
        for event in self.events:
            if event["t"] <= t and event["event"] == "excluded":
                held.add(event["id"])
            if event["t"] <= t and event["event"] == "readmitted":
                held.discard(event["id"])
            if event["t"] <= t and event["event"] == "stored" and event["id"].startswith("pardon:"):
                # What a conviction has replaced goes with it, and gets no event of its own.
                held -= {verdict for verdict in held - in_force(held) if named_in(event["id"]) & named_in(verdict)}
        return held


def make_fault(row, disk, placement=()):
    routers = set(row.get("routers", [])).union(*(placement[host] for host in row.get("hosts", [])))
    return Fault(row["t"], row.get("until") or math.inf, row["kind"], frozenset(routers), disk)


class Run:
    def __init__(self, folder, inflicted=(), placement=()):
        self.folder = Path(folder)
        about = json.loads((self.folder / "run.json").read_text())
        self.start = about["started_at"]
        self.end = self.start + about["duration_s"]
        self.compromised = set(about["compromised"])
        self.correct = [name for name in about["routers"] if name not in self.compromised]
        self.scenario = yaml.safe_load((self.folder / "scenario.yaml").read_text())
        self.routers = about["routers"]
        self.links = [link["ends"] for link in json.loads((self.folder / "topology.json").read_text())["links"]]
        self.harm = self.lines("harm.jsonl")
        self.inflicted = [make_fault(row, row.get("disk", "kept"), placement) for row in inflicted]
        self.faults = self.scripted_faults() + self.inflicted
        self.lives = {name: self.read_lives(name) for name in self.correct}

    def lines(self, name):
        return read_lines(self.folder / name)

    def queue_drops(self, name):
        """In its last life. 0 if it was dead when the run ended."""
        file = self.folder / f"routers/{name}/status.json"
        return sum(int(link.get("queue_drops", 0)) for link in json.loads(file.read_text())["neighbors"]) if file.exists() else 0

    def scripted_faults(self):
        """What `merge` inferred about dead hosts is left out, so that a death that nobody inflicted excuses nothing."""
        events = self.scenario.get("events", [])
        rows = [row for row in self.lines("faults.jsonl") if 0 <= row.get("event", -1) < len(events)]
        return [make_fault(row, events[row["event"]].get("disk", "kept")) for row in rows]

    def last_counts(self, name):
        """When this router's host last wrote its counts before each death that was inflicted on it."""
        absences = [make_fault(row, "kept") for row in self.lines("faults.jsonl") if "event" not in row]
        deaths = [death for death in self.inflicted if death.kind in DEATHS and name in death.routers]
        return [a.t for a in absences if name in a.routers and any(death.touches(a.t, a.until) for death in deaths)]

    def read_lives(self, name):
        events = self.lines(f"routers/{name}/events.jsonl")
        deaths = sorted((f for f in self.faults_of(name, DEATHS) if f.until < self.end), key=lambda f: f.until)
        edges = [-math.inf] + [death.until for death in deaths] + [math.inf]
        return [
            Life(name, after, [event for event in events if begin <= event["t"] < end])
            for after, begin, end in zip([None] + deaths, edges, edges[1:])
        ]

    def faults_of(self, name, kinds):
        return [fault for fault in self.faults if fault.kind in kinds and name in fault.routers]

    def all_lives(self):
        return [life for lives in self.lives.values() for life in lives]

    def events(self, *kinds):
        return [(life.router, event) for life in self.all_lives() for kind in kinds for event in life.all(kind)]

    def life_at(self, name, t):
        return [life for life in self.lives[name] if not life.after or life.after.until <= t][-1]

    def held(self, name, t):
        return self.life_at(name, t).held(t)

    def is_pardoned(self, verdict_id, t):
        """By then one of its routers was pardoned, and has not attacked since."""
        for name in named_in(verdict_id):
            deeds = [fault for fault in self.faults_of(name, ("attack", "pardon")) if fault.t <= t]
            if deeds and max(deeds, key=lambda fault: fault.t).kind == "pardon":
                return True
        return False

    def starved(self, begin, end):
        return {name for f in self.faults if f.kind == "starve" and f.touches(begin, end) for name in f.routers}

    def overflows(self, t):
        """Whether the scenario offers links more than they can carry in this second."""
        surges = [fault for fault in self.faults if fault.kind == "surge" and fault.touches(t, t + 1)]
        return bool(self.scenario.get("network", {}).get("congestion_loss") or surges and "capacity_mbps" in json.dumps(self.scenario))

    def working_links(self, begin, end):
        faults = [fault for fault in self.faults if fault.touches(begin, end)]
        return [frozenset(ends) for ends in self.links if not any(fault.breaks(*ends) for fault in faults)]

    def reachable(self, name, begin, end, avoiding):
        """The routers joined to this one by links that work from begin to end."""
        links, found = self.working_links(begin, end), {name}
        while more := {end for ends in links if ends & found for end in ends} - found - avoiding:
            found |= more
        return found

    def at(self, t):
        return f"{t - self.start:.2f} s"
