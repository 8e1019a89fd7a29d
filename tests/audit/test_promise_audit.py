"""The promise audit passes a sound record, and each of its checks fails on a record doctored to break that promise."""

import json
import re
import subprocess
from pathlib import Path

import pytest

CHECK = Path(__file__).resolve().parents[2] / "testbed/audit/check"
START, DURATION = 1000, 100
WAIT = 20  # from an epoch to its seal
CORRECT = ["a", "b", "c"]
LINKS = [["a", "b"], ["b", "c"], ["a", "x"], ["x", "c"]]
VERDICT = {"id": "convicted:x", "verdict": "convicted", "routers": ["x"]}
LOSSY = {"id": "lossy:a:x", "verdict": "lossy", "routers": ["a", "x"]}
UNSTABLE = {"id": "unstable:a", "verdict": "unstable", "routers": ["a"]}
CONGESTED = {"id": "congested:b", "verdict": "congested", "routers": ["b"]}
# tally-verify has tests of its own. Here a file holds the answer to give, and an empty one is invalid.
VERIFIER = '#!/bin/sh\ntest -s "$4" && cat "$4"\n'


class Record:
    """x attacks at second 10 and is convicted at 11. b loses power at 30, and c its disk at 50, each for 2 s.

    a has a full disk at the verdict and is starved from 19 to 20, lags from 22 to 25, and its wall clock jumps at 85.
    a was congested long ago. b says at 90 that it is, and is still used.
    """

    def __init__(self):
        self.events = {name: [] for name in CORRECT}
        self.harm = [{"t": START + 10, "router": "x", "packets": 1, "routes": [[0, 3, 2]]}]
        self.streams = [{"t": START + s, "stream": "s", "sent": 100, "delivered": 100, "damaged": 0} for s in range(DURATION)]
        self.evidence = json.dumps(VERDICT)
        self.absences = []
        self.gaps = []
        self.queue_drops = 50
        self.capacity = {}
        self.cost_by_x = 1
        self.faults = [
            {"t": START + 30, "until": START + 32.1, "kind": "power_loss", "routers": ["b"]},
            {"t": START + 50, "until": START + 52, "kind": "crash", "routers": ["c"], "disk": "empty"},
            {"t": START + 10, "until": START + 15, "kind": "disk_full", "routers": ["a"]},
            {"t": START + 85, "until": None, "kind": "clock_step", "routers": ["a"]},
        ]
        self.starve("a", 19, 20)
        for name, away in (("a", ()), ("b", range(30, 54)), ("c", range(50, 74))):
            self.add(name, 0, "caught_up")
            self.learn(name, 11, VERDICT)
            for second in set(range(WAIT + 1, DURATION + WAIT - 3)) - set(away):
                self.add(name, second, "epoch", epoch=START + second - WAIT, excluded="x" if second - WAIT > 14 else "")
        for name, neighbour, second in (("b", "a", 32.5), ("c", "b", 52.5)):
            self.learn(name, second, VERDICT)
            self.add(name, second + 0.1, "caught_up")
            self.add(name, second + 0.1, "link_up", routers=[name, neighbour])
        self.erase("b", "announced", 32, 33)
        for name, neighbour, second in (("a", "b", 1), ("a", "b", 32.7), ("b", "c", 1), ("b", "c", 52.7), ("c", "b", 1)):
            self.add(name, second, "link_up", routers=[name, neighbour])
        self.add("b", 32.7, "link_up", routers=["b", "c"])
        for name, neighbour, second in (("a", "b", 30.3), ("c", "b", 30.3), ("b", "c", 50.3)):
            self.add(name, second, "link_down", routers=[name, neighbour])
        self.add("a", 11, "alarm", detail="cannot write the ledger")
        self.add("a", 12, "moved", route=["a", "b", "c"])
        self.add("a", -50, "link_up", routers=["a", "x"])  # so its keys are renewed at 70
        self.learn("a", 20.5, UNSTABLE)
        self.add("a", 21, "moved", route=["a", "b", "c"])
        self.add("a", 22, "stored", id="lifted:a")
        self.add("a", 22, "readmitted", **UNSTABLE)
        self.add("a", 22.2, "lagging")
        self.add("a", 24.5, "stored", id="lossy:a:x")
        self.add("a", 25, "relieved")
        self.learn("a", -300, {"id": "congested:a", "routers": ["a"]})
        self.add("a", 0, "readmitted", id="congested:a")
        for name in CORRECT:
            self.learn(name, 90, CONGESTED)
        self.learn("a", 91, LOSSY)
        self.add("a", 92, "moved", route=["a", "b", "c"])

    def add(self, router, second, event, **fields):
        self.events[router].append({"t": START + second, "event": event, **fields})

    def learn(self, router, second, verdict):
        for event in ("stored", "announced", "excluded"):
            self.add(router, second, event, **verdict)

    def change(self, router, kind, begin, end, **fields):
        for event in self.events[router]:
            if event["event"] == kind and begin <= event["t"] - START <= end:
                event.update(fields)

    def erase(self, router, kind, begin, end):
        self.change(router, kind, begin, end, event="erased")

    def shift_clock(self, router, begin, by):
        for event in self.events[router]:
            if event["event"] == "epoch" and event["t"] >= START + begin:
                event["t"] -= by

    def starve(self, router, begin, end):
        self.faults.append({"t": START + begin, "until": START + end, "kind": "starve", "routers": [router]})

    def partition(self, router, begin, end):
        self.faults.append({"t": START + begin, "until": START + end, "kind": "partition", "routers": [router]})

    def crash_x(self, costing):
        self.faults.append({"t": START + 70, "until": START + 72, "kind": "crash", "routers": ["x"]})
        self.gaps.append({"t": START + 70, "until": START + 70 + costing, "stream": "s"})

    def restart_x_drained(self, lost=0):
        self.faults.append({"t": START + 60, "kind": "drain", "routers": ["x"]})
        self.faults.append({"t": START + 63, "until": START + 64, "kind": "crash", "routers": ["x"]})
        self.deliver([63], delivered=100 - lost)

    def pardon_x(self, heeded_by=CORRECT):
        self.faults.append({"t": START + 93, "kind": "pardon", "routers": ["x"]})
        for router in heeded_by:
            self.add(router, 93, "stored", id="pardon:x")
            self.add(router, 93, "readmitted", **VERDICT)

    def surge(self, begin, end, **capacity):
        self.faults.append({"t": START + begin, "until": START + end, "kind": "surge", "routers": []})
        self.capacity = capacity

    def move_onto_segment(self, kind, **fields):
        self.learn("a", 93, {"id": f"{kind}:a:x:c", "routers": ["a", "x", "c"]})
        self.add("a", 94, "readmitted", id="lossy:a:x")
        self.add("a", 95, "moved", route=["a", "x", "c"], **fields)

    def deliver(self, seconds, **counts):
        for second in seconds:
            self.streams[second].update(counts)

    def files(self):
        streams = [{"name": "s", "from": "a", "to": "c", "pps": 100}]
        return {
            "run.json": [{"started_at": START, "duration_s": DURATION, "routers": CORRECT + ["x"], "compromised": ["x"]}],
            "scenario.yaml": [{"protocol": {"max_compromised": 1}, "traffic": {"streams": streams}, "topology": self.capacity}],
            "topology.json": [{"links": [{"ends": ends, "cost": self.cost_by_x if "x" in ends else 1} for ends in LINKS]}],
            "faults.jsonl": self.absences,
            "inflicted.jsonl": self.faults,
            "harm.jsonl": self.harm,
            "gaps.jsonl": self.gaps,
            "routers/a/status.json": [{"neighbors": [{"queue_drops": 50}]}],
            "routers/b/status.json": [{"neighbors": [{"queue_drops": self.queue_drops}]}],
            "streams.jsonl": self.streams,
            **{f"routers/{name}/events.jsonl": sorted(rows, key=lambda row: row["t"]) for name, rows in self.events.items()},
        }

    def audit(self, folder):
        texts = {name: "".join(json.dumps(row) + "\n" for row in rows) for name, rows in self.files().items()}
        for name, text in {**texts, "evidence/convicted_x.evidence": self.evidence, "verifier": VERIFIER}.items():
            (folder / name).parent.mkdir(parents=True, exist_ok=True)
            (folder / name).write_text(text)
        (folder / "verifier").chmod(0o755)
        command = [CHECK, folder, "--faults", folder / "inflicted.jsonl", "--verifier", folder / "verifier"]
        return subprocess.run(command, capture_output=True, text=True, check=False)


DOCTORED = [
    ("no correct router is blamed", lambda r: r.learn("a", 20, {"id": "accused:a:b", "routers": ["a", "b"]})),
    ("honest faults are only failed links", lambda r: r.learn("a", 33, {"id": "lossy:a:b", "routers": ["a", "b"]})),
    ("harm ends and is excluded", lambda r: r.harm.append({"t": START + 71, "router": "x", "packets": 1})),
    ("harm ends and is excluded", lambda r: r.change("a", "excluded", 11, 11, t=START + 71)),
    ("verdicts are stored before", lambda r: r.change("a", "stored", 11, 11, t=START + 11.01)),
    ("verdicts are stored before", lambda r: r.erase("c", "stored", 52, 53)),
    ("verdicts survive", lambda r: r.change("b", "excluded", 32, 33, t=START + 32.7)),
    ("verdicts survive", lambda r: r.change("b", "erased", 32, 33, event="announced")),
    ("evidence is verified", lambda r: setattr(r, "evidence", "")),
    ("evidence is verified", lambda r: setattr(r, "evidence", json.dumps({**VERDICT, "routers": ["b"]}))),
    ("routers in one partition", lambda r: r.change("a", "epoch", 87, 87, excluded="other")),
    ("every partition goes on sealing", lambda r: r.erase("a", "epoch", 70, 107)),
    ("every partition goes on sealing", lambda r: r.erase("a", "epoch", 69, 85)),
    ("every partition goes on sealing", lambda r: (r.erase("a", "epoch", 69, 85), r.add("a", 83, "stored", id="lifted:b"))),
    ("every partition goes on sealing", lambda r: (r.erase("a", "epoch", 69, 85), r.add("a", 68, "lagging"))),
    ("no known bug stops the seals", lambda r: r.erase("b", "epoch", 54, 90)),
    ("a router that was away", lambda r: r.add("b", 51, "epoch", epoch=START + 31, excluded="x")),
    ("a router that was away", lambda r: r.faults.append({"t": START + 70, "until": START + 75, "kind": "pause", "routers": ["a"]})),
    ("a link comes up only after", lambda r: r.add("c", 52.2, "link_up", routers=["c", "b"])),
    ("a router with a bad disk", lambda r: r.change("c", "excluded", 52, 53, t=START + 60)),
    ("blame is lifted only", lambda r: r.add("a", 80, "readmitted", **VERDICT)),
    ("all end with every verdict", lambda r: r.erase("c", "excluded", 52, 53)),
    ("clients get only what was sent", lambda r: r.deliver([70], damaged=1)),
    ("clients get only what was sent", lambda r: r.deliver([70], delivered=101)),
    ("traffic flows", lambda r: r.deliver([70], delivered=98)),
    ("traffic flows", lambda r: r.streams.pop(70)),
    ("no outage outlasts", lambda r: r.deliver(range(53, 57), delivered=0)),
    ("gives records the whole wait", lambda r: r.add("a", 23.5, "epoch", epoch=START + 5, excluded="")),
    ("never moves onto", lambda r: r.change("a", "moved", 12, 12, route=["a", "x", "c"])),
    ("never moves onto", lambda r: r.learn("a", 11.5, {"id": "accused:b:c", "routers": ["b", "c"]})),
    ("never moves onto", lambda r: r.learn("a", 11.5, {"id": "accused:c:b:a", "routers": ["c", "b", "a"]})),
    ("a last resort", lambda r: r.move_onto_segment("lossy")),
    ("a last resort", lambda r: (setattr(r, "cost_by_x", 0.5), r.move_onto_segment("lossy"))),
    ("has a price", lambda r: r.move_onto_segment("unstable")),
    ("no correct router is blamed", lambda r: r.learn("a", 95, {"id": "accused:x:a:b:c:d", "routers": list("xabcd")})),
    ("verdicts add up", lambda r: [r.learn("a", 95, {"id": f"lossy:b:{end}", "routers": ["b", *end.split(":")]}) for end in ("a:x", "c:d")]),
    ("gets nothing more to harm", lambda r: r.harm.append({"t": START + 13, "router": "x", "packets": 1})),
    ("with a full disk", lambda r: r.change("a", "excluded", 11, 11, t=START + 16)),
    ("sealed twice", lambda r: r.change("b", "epoch", 54, 54, epoch=START + 9)),
    ("agree on the time", lambda r: r.shift_clock("c", 57, -0.6)),
    ("ignores its wall clock", lambda r: r.shift_clock("a", 87, 0.6)),
    ("ignores its wall clock", lambda r: (r.erase("a", "epoch", 86, 106), r.shift_clock("a", 107, 0.6))),
    ("needs the operator", lambda r: r.add("a", 60, "resumed", detail="by the operator, with 4 of 4 routers")),
    ("ignores its wall clock", lambda r: r.shift_clock("a", 87, -0.6)),
    ("honest faults are only", lambda r: (r.starve("b", 60, 66), r.learn("a", 70, {"id": "lossy:a:b", "routers": ["a", "b"]}))),
    ("no outage outlasts", lambda r: (r.starve("a", 60, 80), r.deliver(range(68, 72), delivered=0))),
    ("honest faults are only", lambda r: (r.starve("b", 60, 80), r.learn("a", 70, {"id": "lossy:a:b", "routers": ["a", "b"]}))),
    ("honest faults are only", lambda r: r.learn("a", 70, {"id": "unstable:c", "routers": ["c"]})),
    ("a broken link is soon down", lambda r: (r.partition("c", 70, 75), r.add("c", 70.3, "link_down", routers=["c", "b"]))),
    ("no sound link goes down", lambda r: r.add("a", 70, "link_down", routers=["a", "b"])),
    ("a mended link comes back", lambda r: r.erase("a", "link_up", 32, 33)),
    ("verdicts add up", lambda r: [r.learn("a", 80, {"id": f"accused:b:{end}", "routers": ["b", end]}) for end in "ac"]),
    ("verdicts add up", lambda r: [r.learn("a", 80, {"id": f"lossy:b:{end}", "routers": ["b", end]}) for end in "ac"]),
    ("a last resort", lambda r: r.change("a", "moved", 92, 92, route=["a", "x", "c"])),
    ("gives an alarm", lambda r: (r.erase("a", "alarm", 11, 11), r.erase("a", "stored", 11, 11))),
    ("a seal commits", lambda r: r.change("a", "epoch", 87, 87, excluded="other")),
    ("a quiet router seals", lambda r: r.change("a", "epoch", 70, 70, epoch=0)),
    ("crash costs half a second", lambda r: r.crash_x(costing=0.6)),
    ("routes are simple", lambda r: r.change("a", "moved", 12, 12, route=["a", "c"])),
    ("reordered only when it moves", lambda r: r.deliver([80], reordered=1)),
    ("harm ends and is excluded", lambda r: (r.change("a", "excluded", 11, 11, t=START + 71), r.learn("a", 5, LOSSY))),
    ("honest faults are only", lambda r: r.learn("a", 70, {"id": "lifted:c", "routers": ["c"]})),
    ("reordered for good", lambda r: r.deliver(range(70, 80), reordered=1)),
    ("keys are renewed", lambda r: r.deliver([70], delivered=99)),
    ("unstable ends by itself", lambda r: r.change("a", "readmitted", 22, 22, t=START + 84)),
    ("congested only if its queues drop", lambda r: setattr(r, "queue_drops", 4)),
    ("congested only if its queues drop", lambda r: r.learn("a", 25, {"id": "congested:c", "routers": ["c"]})),
    ("congested only if its queues drop", lambda r: r.learn("a", 95, {"id": "congested:x:a", "routers": ["x", "a"]})),
    ("verdicts are stored before", lambda r: r.erase("a", "stored", 90, 90)),
    ("harm ends and is excluded", lambda r: (r.change("a", "excluded", 11, 11, t=START + 71),
                                             r.learn("a", 10.5, {"id": "congested:x", "routers": ["x"]}))),
    ("reordered only when it moves", lambda r: (r.learn("c", 80, CONGESTED), r.deliver([80], reordered=1))),
    ("one failure of each router", lambda r: r.learn("a", 16, UNSTABLE)),
    ("congested reaches every router", lambda r: r.erase("c", "excluded", 90, 90)),
    ("congested ends by itself", lambda r: r.change("a", "readmitted", 0, 0, t=START + 36)),
    ("a victim leaves", lambda r: r.harm.append({**r.harm[0], "t": START + 26})),
    ("restarts without loss", lambda r: r.restart_x_drained(lost=1)),
    ("a pardon reaches all", lambda r: r.pardon_x(heeded_by="ab")),
    ("a pardon reaches all", lambda r: (r.pardon_x(), r.learn("c", 98, VERDICT))),
    ("verdicts survive", lambda r: (r.pardon_x(), r.erase("b", "excluded", 30, 33))),
    ("traffic flows", lambda r: (r.surge(60, 80), r.deliver([70], delivered=98))),
    ("traffic flows", lambda r: (r.surge(60, 65, capacity_mbps=1), r.deliver([70], delivered=98))),
    ("no outage outlasts", lambda r: (r.surge(60, 80, capacity_mbps=1), r.deliver(range(68, 72), delivered=0))),
]


def test_a_sound_record_passes_and_tries_every_check(tmp_path):
    result = Record().audit(tmp_path)
    assert result.returncode == 0, result.stdout + result.stderr
    record = Record()
    record.restart_x_drained()
    record.pardon_x()
    upkept = record.audit(tmp_path)
    assert upkept.returncode == 0, upkept.stdout + upkept.stderr
    untried = [{line for line in run.stdout.splitlines() if line.startswith("untried")} for run in (result, upkept)]
    assert not set.intersection(*untried)


def test_a_gap_in_the_seals_after_a_start_is_laid_to_its_known_issue(tmp_path):
    said = Record().audit(tmp_path).stdout
    assert "known   4  every partition goes on sealing" in said
    assert re.search(r"b sealed nothing from .*, by the known issue seal-gaps", said)


@pytest.mark.parametrize("routers, holds", [(["x"], True), (["a", "x", "c"], True), (["a", "b", "c"], False)])
def test_a_seal_may_leave_out_what_is_lossy_only_if_blame_has_replaced_it(tmp_path, routers, holds):
    record = Record()
    record.learn("a", 10.5, {"id": ":".join(["lossy", *routers]), "routers": routers})
    [line] = [line for line in record.audit(tmp_path).stdout.splitlines() if "a seal commits" in line]
    assert line.startswith("held" if holds else "BROKEN")


@pytest.mark.parametrize("accused, holds", [("a:b", True), ("a:*:c", True), ("a:b:c", False), ("a:c", False)])
def test_an_accusation_replaces_what_is_lossy_only_on_longer_segments(tmp_path, accused, holds):
    record = Record()
    record.learn("a", 10.5, {"id": "lossy:a:b:c", "routers": ["a", "b", "c"]})
    for router, second in (("a", 11), ("b", 11), ("c", 11), ("b", 32.5), ("c", 52.5)):
        record.learn(router, second, {"id": f"accused:{accused}", "routers": accused.split(":")})
    [line] = [line for line in record.audit(tmp_path).stdout.splitlines() if "a seal commits" in line]
    assert line.startswith("held" if holds else "BROKEN")


@pytest.mark.parametrize("source, holds", [("x", True), ("a to x", True), ("b", False), ("a to c", False)])
def test_a_seal_may_leave_out_only_the_records_of_a_compromised_router(tmp_path, source, holds):
    record = Record()
    for router in CORRECT:
        record.change(router, "epoch", 87, 92, excluded="partial-x", detail=f"without the records of {source}")
    [line] = [line for line in record.audit(tmp_path).stdout.splitlines() if "a seal commits" in line]
    assert line.startswith("held" if holds else "BROKEN")


@pytest.mark.parametrize("check, doctor", DOCTORED, ids=[check for check, _ in DOCTORED])
def test_a_doctored_record_fails(tmp_path, check, doctor):
    record = Record()
    doctor(record)
    result = record.audit(tmp_path)
    assert result.returncode == 1
    assert any(line.startswith("BROKEN") and check in line for line in result.stdout.splitlines()), result.stdout


@pytest.mark.parametrize(
    "second, route, holds",
    [(12, ["a", "x"], True), (12, ["a", "x", "c"], False), (10.8, ["a", "x"], False)],
)
def test_a_conviction_frees_an_accused_link_only_for_routes_that_end_there(tmp_path, second, route, holds):
    record = Record()
    record.learn("a", 10.5, {"id": "accused:a:x", "routers": ["a", "x"]})
    record.add("a", second, "moved", route=route)
    [line] = [line for line in record.audit(tmp_path).stdout.splitlines() if "never moves onto" in line]
    assert line.startswith("held" if holds else "BROKEN")


@pytest.mark.parametrize(
    "detail, for_load, is_full, holds",
    [
        ("its last route lost 0.5%", True, True, True),
        ("its last route lost 0.5%", True, False, False),
        ("its last route lost 0.5%", False, True, False),
        ("its last route lost 0.0%", True, True, False),
        ("the usual route has room again", True, True, False),
        ("", False, False, False),
    ],
)
def test_an_unstable_segment_however_cheap_is_only_for_a_bucket_that_loses_packets(tmp_path, detail, for_load, is_full, holds):
    record = Record()
    record.cost_by_x = 0.001
    if is_full:
        record.surge(90, 99, capacity_mbps=1)
    record.move_onto_segment("unstable", for_load=for_load, detail=detail)
    [line] = [line for line in record.audit(tmp_path).stdout.splitlines() if "has a price" in line]
    assert line.startswith("held" if holds else "BROKEN")


def test_a_surge_on_links_that_can_fill_excuses_some_loss_while_it_lasts(tmp_path):
    record = Record()
    record.surge(60, 80, capacity_mbps=1)
    record.deliver(range(60, 80), delivered=60)
    assert record.audit(tmp_path).returncode == 0


def test_a_partition_excuses_different_sets_and_lost_traffic(tmp_path):
    record = Record()
    record.partition("a", 65, 75)
    for router, neighbour in ("ab", "ba"):
        record.add(router, 65.3, "link_down", routers=[router, neighbour])
        record.add(router, 75.5, "link_up", routers=[router, neighbour])
    record.change("a", "epoch", 87, 87, excluded="other")
    record.deliver(range(65, 75), delivered=0)
    assert record.audit(tmp_path).returncode == 0


def test_starvation_excuses_an_unstable_link_and_some_loss_while_it_lasts(tmp_path):
    record = Record()
    record.starve("b", 60, 80)
    record.learn("a", 70, {"id": "unstable:a:b", "routers": ["a", "b"]})
    record.add("a", 72, "readmitted", id="unstable:a:b")
    record.deliver(range(60, 80), delivered=60)
    assert record.audit(tmp_path).returncode == 0


@pytest.mark.parametrize(
    "inflicted, second, sent, delivered, holds",
    [
        (True, 70, 20, 70, True),
        (True, 70, 20, 80, False),
        (True, 69, 99, 100, False),
        (True, 71, 1, 2, False),
        (False, 70, 20, 70, False),
    ],
)
def test_a_senders_death_excuses_only_the_half_second_after_its_last_counts(tmp_path, inflicted, second, sent, delivered, holds):
    record = Record()
    record.absences.append({"t": START + 70.2, "until": START + 72, "kind": "crash", "routers": ["a"]})
    if inflicted:
        record.faults.append({"t": START + 70.6, "until": START + 72, "kind": "power_loss", "routers": ["a"]})
    record.deliver([second], sent=sent, delivered=delivered)
    line = next(line for line in record.audit(tmp_path).stdout.splitlines() if "clients get only what was sent" in line)
    assert line.startswith("held" if holds else "BROKEN")
