#!/usr/bin/python3
"""A lab on too few cores: every customer surges from second 10 to 55, and a router begins to lie at 20.

Nothing sound may be excluded, epochs must go on, and the stream must be whole again in the last 15 s.
"""
import math
import os

import runs


def scenario(pps, factor):
    made = runs.one_customer(seed=1, duration_s=90)
    made["network"] = {"clock_skew_ms": 50, "wire_loss": 0.002}
    stream = {"name": "acme", "customer": "acme", "from": "pt", "to": "fi", "pps": 500}
    made["traffic"] = {"pps_per_router": pps, "customers": 40, "zipf": 0.3, "burstiness": 2, "streams": [stream]}
    attack = {"routers": [{"stream": "acme", "hop": 2}], "action": "drop", "rate": 0.02, "customer": "acme", "cover": "lie"}
    surges = [{"at_s": 10, "surge": {"customer": f"c{i}", "factor": factor}, "for_s": 45} for i in range(40)]
    return made | {"events": [*surges, {"at_s": 20, "attack": attack}], "expect": {"settled_loss": 0.001, "excluded_s": 60}}


def main():
    parser = runs.arguments(__doc__)
    parser.add_argument("--cores", type=int, default=1)
    parser.add_argument("--pps", type=int, default=3000, help="for each router of GEANT, before the surge")
    parser.add_argument("--factor", type=int, default=8)
    args = parser.parse_args()
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-args.cores:])
    outcome = runs.run(scenario(args.pps, args.factor), mode="lab")
    for name in "total_loss honest_lossy honest_unstable wrongly_blamed routers_not_sealing excluded_s settled_loss".split():
        print(f"{name:22}{'-' if math.isnan(outcome[name]) else outcome[name]}")
    return bool(outcome.misses)


if __name__ == "__main__":
    raise SystemExit(main())
