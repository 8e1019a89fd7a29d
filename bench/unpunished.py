#!/usr/bin/python3
"""The largest loss that a dropper can keep up under each cover. Writes docs/results/unpunished.md."""
import itertools

import runs

VICTIM_PPS = 500
VICTIM_BYTES = 64
DURATION_S = 195
SETTLED_S = 75  # a minute after the attack began
RATES = [0.00002, 0.00005, 0.0001, 0.0003, 0.001, 0.005, 0.01, 0.015, 0.02]
COVERS = ["none", "lie", "congestion", "wire", "restart", "silence"]
PAIR = [{"stream": "acme", "hop": 2}, {"stream": "acme", "hop": 3}]
WHEN_FULL = {"cover": "congestion", "only_when_full": True}
RATES_WHEN_FULL = [0.01, 0.03, 0.1, 0.3, 1.0]
STORIES = {
    **{cover: ({"cover": cover}, RATES) for cover in COVERS},
    "congestion, amid ongoing flows": ({"cover": "congestion", "new_flows": 0}, RATES[-4:]),
    "congestion, only when full": (WHEN_FULL, RATES_WHEN_FULL),
    "congestion, only when full, amid ongoing flows": ({**WHEN_FULL, "new_flows": 0}, RATES_WHEN_FULL),
    "congestion, no detour fits": ({"cover": "congestion", "victim_bytes": 400}, RATES[-2:]),
    "congestion, only when full, no detour fits": ({**WHEN_FULL, "victim_bytes": 400}, RATES_WHEN_FULL[-3:]),
    **{f"{cover}, two colluders": ({"cover": cover, "routers": PAIR}, RATES) for cover in COVERS[2:]},
}

PREAMBLE = f"""# The largest loss that goes unpunished

From `bench/unpunished.py`, in the simulator: `one-customer.yaml` with 1,000 packets/s a router, and an attacker that
drops from a customer's {VICTIM_PPS} packets/s for three minutes. Drop rates from {RATES[0]:.3%} to {RATES[-1]:.0%} are
tried (up to 100% when it strikes only while its queue is full), with {{seeds}} seed(s) each. The table shows the run in
which the attacker did best in the last two minutes. The background is of new flows, unless a row says otherwise.
The victim's packets are of {VICTIM_BYTES} bytes, so that detours can carry them. Where no detour fits they are of 400, which is
over twice what any way round the attacker is certified for: the victim tries those, loses more, and comes back.

"""


def row(story, outcomes):
    (_, rate, _), best = max(outcomes.items(), key=lambda item: item[1].harmed(SETTLED_S))
    packets = best.harmed(SETTLED_S)
    if not any(outcome.harm for outcome in outcomes.values()):
        return [story, "not measured: it never struck", 0, "-", "-"]
    if packets == 0:
        return [story, "none", 0, "-", "-"]
    return [story, f"{packets / VICTIM_PPS / (DURATION_S - SETTLED_S):.3%}", packets, f"{rate * 100:g}%", best.verdict]


def main():
    parser = runs.arguments(__doc__)
    parser.add_argument("--seeds", type=int, default=1)
    args = parser.parse_args()
    scenarios = {
        (story, rate, seed): runs.one_customer(seed, DURATION_S, VICTIM_PPS, rate=rate,
                                               **{"victim_bytes": VICTIM_BYTES, **attack})
        for story, (attack, rates) in STORIES.items()
        for rate, seed in itertools.product(rates, range(1, args.seeds + 1))
    }
    outcomes = runs.run_all(scenarios, args.jobs)
    rows = [row(story, {key: o for key, o in outcomes.items() if key[0] == story}) for story in STORIES]
    header = ["cover", "loss kept up", "packets in two minutes", "at a drop rate of", "verdict in that run"]
    runs.publish("unpunished.md", PREAMBLE.format(seeds=args.seeds) + runs.table(header, rows))


if __name__ == "__main__":
    main()
