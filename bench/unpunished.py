#!/usr/bin/python3
"""The most loss that a dropper can keep up unpunished, found by search. Writes docs/results/unpunished.md."""
import itertools
import math
import random
import sys
from concurrent.futures import ThreadPoolExecutor

import runs

VICTIM_PPS = 200
ATTACK_S, SETTLED_S, DURATION_S = 10, 130, 610
COVERS = ["none", "lie", "congestion", "wire", "restart", "silence"]
SETTINGS = ["another way", "the only way", "the only way, congested"]
LONGEST_REST_S = 200  # so that at least two pulses are measured
OPENINGS = [  # that a reader of the protocol would try first
    {"rate": 0.02},
    {"rate": 0.012},
    {"rate": 0.012, "spare_reserved": True},
    {"rate": 1, "only_when_full": True, "spare_reserved": True},
    {"rate": 0.00005},
    {"rate": 1, "on_s": 0.3, "off_s": 100},
    {"rate": 1, "on_s": 1.7, "off_s": 170},
    {"rate": 1, "on_s": 4, "off_s": 96},
    {"rate": 0.3, "on_s": 4, "off_s": 196, "spare_reserved": True},
]

PREAMBLE = f"""# The most loss that goes unpunished

From `bench/unpunished.py`, in the simulator. A customer's {VICTIM_PPS} packets/s cross five routers, and the middle one
drops them for ten minutes. The attacker may run the whole attack again and again. It begins with {len(OPENINGS)} plans, and
{{steps}} times changes its best one: the rate, the length of its pulses and rests, when they begin, whether to strike only
at a full queue, to fill the link, or to spare reserved packets, and whether the next router helps. A plan counts only if no
correct router ever excludes anything that holds an attacker. Its score is the share of the customer's packets dropped
after the first two minutes. A search shows what can be done, and not that no more can.

"""


def scenario(setting, cover, plan):
    ways = ["abcde", "avwxe"] if setting == "another way" else ["abcde"]
    links = [{"ends": list(ends), "cost": 10 + 5 * i, "delay_ms": 3, "capacity_mbps": 1.5 if "congested" in setting else 4}
             for i, way in enumerate(ways) for ends in zip(way, way[1:])]
    plan = dict(plan)
    begins, routers = ATTACK_S + plan.pop("phase_s", 0), ["c", "d"] if plan.pop("helped", False) else ["c"]
    return {
        "name": "unpunished", "seed": 1, "duration_s": DURATION_S,
        "topology": {"routers": [{"name": name} for name in sorted(set("".join(ways)))], "links": links},
        "protocol": {"k": 2, "max_compromised": 3},
        "network": {"clock_skew_ms": 50, "wire_loss": 0.002, "batch_ms": 10},
        "traffic": {"pps_per_router": 350 if "congested" in setting else 50, "customers": 20, "new_flows": 0.05, "burstiness": 3,
                    "streams": [{"name": "acme", "from": "a", "to": "e", "pps": VICTIM_PPS, "size": 100}]},
        "events": [{"at_s": begins, "attack": {"routers": routers, "action": "drop", "customer": "acme", "cover": cover, **plan}}],
    }


def score(setting, cover, plan):
    outcome = runs.run(scenario(setting, cover, plan))
    return outcome.harmed(SETTLED_S) / VICTIM_PPS / (DURATION_S - SETTLED_S) if outcome.verdict == "none" else -1


def vary(plan, dice):
    plan = dict(plan)
    most = {"rate": 1, "on_s": 60, "off_s": LONGEST_REST_S}
    key = dice.choice([key for key in most if key in plan])
    bolder = math.exp(dice.gauss(-0.2 if key == "off_s" else 0.3, 0.4))
    plan[key] = float(f"{min(most[key], plan[key] * bolder):.3g}")
    for key, usual in {"only_when_full": False, "spare_reserved": False, "ballast": True, "helped": False}.items():
        if dice.random() < 0.15:
            plan[key] = not plan.get(key, usual)
    if "on_s" in plan and dice.random() < 0.3:
        plan["phase_s"] = round(dice.uniform(0, 5), 1)
    return plan


def search(setting, cover, steps):
    dice = random.Random(f"{setting} {cover}")
    best, plan = max(((score(setting, cover, plan), plan) for plan in OPENINGS), key=lambda tried: tried[0])
    for _ in range(steps if best > 0 else 0):
        candidate = vary(plan, dice)
        if (gain := score(setting, cover, candidate)) > best:
            best, plan = gain, candidate
    shown = ", ".join(f"{key}: {str(value).lower()}" for key, value in plan.items())
    row = [setting, cover, *([f"{best:.3%}", shown] if best > 0 else ["none", "-"])]
    print(*row, file=sys.stderr)
    return row


def main():
    parser = runs.arguments(__doc__)
    parser.add_argument("--steps", type=int, default=30, help="of each search")
    args = parser.parse_args()
    with ThreadPoolExecutor(args.jobs) as pool:
        rows = list(pool.map(lambda case: search(*case, args.steps), itertools.product(SETTINGS, COVERS)))
    table = runs.table(["the victim has", "cover", "loss kept up", "the best plan"], rows)
    runs.publish("unpunished.md", PREAMBLE.format(steps=args.steps) + table)


if __name__ == "__main__":
    main()
