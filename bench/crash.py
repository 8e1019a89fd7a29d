#!/usr/bin/python3
"""How long client traffic stops when a transit router is killed at full load, and whether other links fail falsely.

GEANT's 40 routers run as real processes under one-customer.yaml's traffic and congestion. Each crash is a SIGKILL of
a router on the path that one of four streams uses at that moment. The outage is the longest silence at any stream's
receiving endpoint, from that crash until the next; a stream that the crash left without any path does not count.
Exits 1 if the slowest is over 0.5 s or any link failed falsely.
"""
import argparse
import json
import statistics
import sys
import tempfile
from pathlib import Path

import yaml
from lab_runs import EXAMPLES, run_lab

TARGET_S = 0.5
PERIOD_S = 5
ENDS = [("be", "hu"), ("pt", "pl"), ("is", "it"), ("lt", "gr")]


def scenario_with(crashes, congested):
    scenario = yaml.safe_load((EXAMPLES / "scenarios/one-customer.yaml").read_text())
    if not congested:
        del scenario["network"]["congestion_loss"]
    streams = [{"name": f"{a}-{b}", "customer": f"{a}-{b}", "from": a, "to": b, "pps": 1000} for a, b in ENDS]
    scenario["traffic"]["streams"] = streams
    events = [{"at_s": PERIOD_S * (i + 1), "for_s": 2,
               "crash": [{"stream": streams[i % len(streams)]["name"], "hop": 1 + i // len(streams) % 2}]}
              for i in range(crashes)]
    return {**scenario, "name": "crashes", "topology": str(EXAMPLES / "topologies/geant.yaml"), "events": events,
            "duration_s": PERIOD_S * (crashes + 1), "expect": {}}


def connected(links, source, target, dead):
    reached = {source} - dead
    while beyond := {end for link in links if reached & set(link["ends"]) for end in link["ends"]} - reached - dead:
        reached |= beyond
    return target in reached


def outages(run):
    topology, gaps = run.document("topology.json"), run.rows("gaps.jsonl")
    for crash in run.faults:
        dead = set(crash["routers"])
        able = {s["name"] for s in topology["streams"] if connected(topology["links"], s["from"], s["to"], dead)}
        during = [g for g in gaps if g["stream"] in able and g["until"] > crash["t"] and g["t"] < crash["t"] + PERIOD_S - 1]
        yield crash["routers"][0], max((g["until"] - g["t"] for g in during), default=None)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--crashes", type=int, default=20)
    parser.add_argument("--ample-links", action="store_true", help="the same load, but no detour has full queues")
    parser.add_argument("--out", type=Path, help="keep the run records here")
    arguments, lab_options = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as scratch:
        scenario = Path(scratch) / "crashes.json"
        scenario.write_text(json.dumps(scenario_with(arguments.crashes, not arguments.ample_links)))
        run = run_lab(scenario, arguments.out or Path(scratch) / "run", *lab_options)
        measured, false_failures = list(outages(run)), run.false_link_failures()
    for router, outage in measured:
        print(f"{router:4}", "no stream with another path was interrupted" if outage is None else f"{1000 * outage:4.0f} ms")
    times = [outage for _, outage in measured if outage is not None]
    print(f"{len(times)} crashes at {run.report['figures']['pps_per_router']:.0f} packets/s a router: "
          f"median {1000 * statistics.median(times):.0f} ms, slowest {1000 * max(times):.0f} ms "
          f"(target {1000 * TARGET_S:.0f}); {len(false_failures)} false link failures")
    return max(times) > TARGET_S or bool(false_failures)


if __name__ == "__main__":
    sys.exit(main())
