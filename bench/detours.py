#!/usr/bin/python3
"""Loss 30 s after a hub is convicted, beside the best that any routing can do."""
import dataclasses
import itertools
import json
import subprocess
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import yaml

import fluid
import runs

MAPS = {"abilene": 5000, "ladder": 5000, "geant": 5000, "sprint": 2000, "harrowgate": 2000}  # packets/s a router
ROOMS = [1.5, 2, 2.5, 3, 4, 6, 8]  # times the capacity that loses 1%
ATTACK_S = 5
DURATION_S = ATTACK_S + 35.5  # conviction takes half a second, and the last 10 s are measured

PREAMBLE = """# Loss after a hub is convicted

From `bench/detours.py`, in the simulator, with long flows (`new_flows: 0.05`) and bursty customers. Each link is sized
to lose 1% of its own load, so there is little room. The router that carries the most transit drops packets openly and
is convicted. Loss is of all packets, from 25 to 35 s later.

*Shortest paths* and the *bound* are worked out for the same traffic as a fluid (`bench/fluid.py`), with no bursts and no
control traffic. No routing loses less than the bound. In brackets is the best routing that the linear program found, where
that is not the same. Where the bound is over 10%, a second row has every link larger by the factor *room*: the least that
brings the bound under 3%.

"""


def simulate(scenario, folder, tally):
    (folder / "scenario.in").write_text(yaml.safe_dump(scenario))
    threads = 1 + len(scenario["topology"]["routers"]) // 200
    command = [tally, "sim", "run", folder / "scenario.in", "--out", folder / "run", "--threads", str(threads)]
    ran = subprocess.run(command, capture_output=True, text=True)
    if ran.returncode not in (0, 1):
        sys.exit(ran.stderr)
    return json.loads((folder / "run" / "report.json").read_text())


def scenario_on(name, seed):
    topology = yaml.safe_load((runs.ROOT / "examples" / "topologies" / f"{name}.yaml").read_text())
    for link in topology["links"]:
        link.pop("capacity_mbps", None)
    return {"name": name, "seed": seed, "topology": topology, "protocol": {"k": 2, "max_compromised": 3},
            "network": {"clock_skew_ms": 50, "congestion_loss": 0.01},
            "traffic": {"pps_per_router": MAPS[name], "new_flows": 0.05, "burstiness": 3}}


def busiest_router(mesh):
    """Of those without which every other router still reaches the rest, if there is one."""
    loads = np.asarray(mesh.loads(*mesh.trees(mesh.costs), mesh.demand).sum(axis=0)).ravel()
    by_transit = np.argsort(mesh.demand.sum(axis=1) - np.bincount(mesh.tails, loads))
    for router in by_transit:
        mesh.no_transit = {router}
        if np.isfinite(mesh.trees(mesh.costs)[0]).all():
            return router
    return by_transit[0]


def plan(name, seed):
    """The scenario with links as they were sized; and if no routing can do well on those, with larger ones too."""
    scenario = scenario_on(name, seed)
    with tempfile.TemporaryDirectory(prefix="tally-bench-") as path:
        simulate({**scenario, "duration_s": 1}, Path(path), runs.TALLY)
        mesh = fluid.read(Path(path) / "run")
    hub = busiest_router(mesh)
    mesh.no_transit = {hub}
    attack = {"routers": [mesh.names[hub]], "action": "drop", "rate": 0.02, "cover": "none"}
    scenario.update(duration_s=DURATION_S, events=[{"at_s": ATTACK_S, "attack": attack}])
    bound = lambda room: fluid.least_loss(dataclasses.replace(mesh, capacities=room * mesh.capacities))[0]
    rooms = [1] if bound(1) < 0.1 else [1, next((room for room in ROOMS if bound(room) < 0.03), ROOMS[-1])]
    return [(room, with_capacities(scenario, room * mesh.capacities[::2])) for room in rooms]


def with_capacities(scenario, capacities):
    links = [{**link, "capacity_mbps": float(mbps)} for link, mbps in zip(scenario["topology"]["links"], capacities)]
    return {**scenario, "topology": {**scenario["topology"], "links": links}}


def measure(room, scenario, others):
    name, seed, (hub,) = scenario["name"], scenario["seed"], scenario["events"][0]["attack"]["routers"]
    with tempfile.TemporaryDirectory(prefix="tally-bench-") as path:
        folder = Path(path)
        figures = simulate(scenario, folder, runs.TALLY)["figures"]
        if not (figures.get("named_s") or np.inf) < 5:
            sys.exit(f"{name}, seed {seed}: {hub} was not convicted in time")
        mesh = fluid.read(folder / "run")
        losses = [figures["final_loss"], *(final_loss_of(other, scenario, folder) for other in others)]
    least, reached = fluid.least_loss(mesh)
    bound = f"{least:.1%}" + (f" ({reached:.1%})" if reached - least > 0.002 else "")
    row = [name, seed, hub, room, f"{fluid.loss_on_shortest_paths(mesh):.1%}", bound, *(f"{x:.1%}" for x in losses)]
    print(*row, file=sys.stderr)
    return row


def final_loss_of(tally, scenario, folder):
    """For a build that may not report it: a simulation repeats, so the last 10 s are the difference of two."""
    early, late = (simulate({**scenario, "duration_s": DURATION_S - cut}, folder, tally)["totals"] for cut in (10, 0))
    return 1 - (late["packets_delivered"] - early["packets_delivered"]) / (late["packets_offered"] - early["packets_offered"])


def main():
    parser = runs.arguments(__doc__)
    parser.add_argument("maps", nargs="*", default=list(MAPS), help=f"of {', '.join(MAPS)}")
    parser.add_argument("--seeds", type=int, default=2)
    parser.add_argument("--beside", action="append", default=[], metavar="LABEL=TALLY", help="another build to measure")
    args = parser.parse_args()
    others = dict(other.split("=", 1) for other in args.beside)
    with ProcessPoolExecutor(args.jobs) as pool:
        plans = pool.map(plan, *zip(*itertools.product(args.maps, range(1, args.seeds + 1))))
        rows = list(pool.map(measure, *zip(*itertools.chain(*plans)), itertools.repeat(list(others.values()))))
    table = runs.table(["map", "seed", "hub", "room", "shortest paths", "bound", "Tallymesh", *others], rows)
    print(PREAMBLE + table)


if __name__ == "__main__":
    main()
