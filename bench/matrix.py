#!/usr/bin/python3
"""Every action under every cover, by one router and by two colluding neighbours."""
import itertools
import sys

import runs

ACTIONS = ["drop", "alter", "misroute", "replace", "duplicate", "delay"]
COVERS = ["none", "lie", "congestion", "wire", "restart", "silence"]
GANGS = {"One router": [2], "Two colluding neighbours": [2, 3]}  # hops along the victim's path
DELAY_MS = 1000

PREAMBLE = """# Action by cover

From `bench/matrix.py`, in the simulator: `one-customer.yaml` (GEANT, 1% congestion, 0.2% wire loss) with 1,000
packets/s a router. The attack harms 2% of a customer's 500 packets/s; `delay` holds each for a second.

Each cell is the worst of {seeds} seed(s): the weakest verdict; seconds from the first harmful packet to the last
(bypass), until every correct router has excluded something that holds an attacker, and until each has named one;
and the packets harmed. A time that is left out never came.

Runs in which a correct router was blamed: {blamed} of {total}. Runs that broke any promise: {broken}.
"""


def scenario(hops, action, cover, seed):
    extra = {"delay_ms": DELAY_MS} if action == "delay" else {}
    routers = [{"stream": "acme", "hop": hop} for hop in hops]
    return runs.one_customer(seed, routers=routers, action=action, cover=cover, **extra)


def cell(outcomes):
    lines = [f"**{min((o.verdict for o in outcomes), key=runs.VERDICTS.index)}**"]
    for label in ("bypass", "excluded", "named"):
        time = runs.seconds(runs.worst(outcomes, f"{label}_s"))
        if time != "never" or label == "bypass":
            lines.append(f"{label} {time}")
    return "<br>".join([*lines, f"harmed {max(o.harmed() for o in outcomes)}"])


def main():
    parser = runs.arguments(__doc__)
    parser.add_argument("--seeds", type=int, default=2)
    args = parser.parse_args()
    seeds = range(1, args.seeds + 1)
    keys = itertools.product(GANGS, ACTIONS, COVERS, seeds)
    outcomes = runs.run_all({key: scenario(GANGS[key[0]], *key[1:]) for key in keys}, args.jobs)

    broken = {key: o.misses for key, o in outcomes.items() if o.misses or o.status}
    blamed = sum(o["wrongly_blamed"] > 0 for o in outcomes.values())
    text = PREAMBLE.format(seeds=args.seeds, blamed=blamed, total=len(outcomes), broken=len(broken))
    for gang in GANGS:
        rows = [[a, *(cell([outcomes[gang, a, c, seed] for seed in seeds]) for c in COVERS)] for a in ACTIONS]
        text += f"\n## {gang}\n\n" + runs.table(["", *COVERS], rows)
    print(text)
    for key, misses in broken.items():
        print("broken:", *key, *misses, file=sys.stderr)
    return bool(broken)


if __name__ == "__main__":
    sys.exit(main())
