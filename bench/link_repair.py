#!/usr/bin/python3
"""Link repair beside the commit that has a statistical allowance for wire loss instead."""
import itertools
import statistics
from concurrent.futures import ThreadPoolExecutor

import baseline
import runs

COMMIT = "10ae05311c742eafa87abbd25817abcb51f52a68"
WIRES = [(0.002, 1), (0.002, 5), (0.002, 20), (0.01, 5)]  # loss, and the mean length of a burst; 0.2% is allowed for
RATES = [0.001, 0.003, 0.005, 0.01, 0.02]
DURATION_S = 95
LAST_S = 30
VICTIM_PPS = 500

PREAMBLE = """# Link repair beside an allowance

From `bench/link_repair.py`, in the simulator: `one-customer.yaml` with 2,000 packets/s a router and no congestion, for
{duration} s. Counts are given for each of {seeds} seeds, and shares as their mean.

"""


def scenario(seed, loss=0.002, burst=1, rate=None):
    made = runs.one_customer(seed, DURATION_S, VICTIM_PPS, 2000, cover="wire", rate=rate)
    made["network"].update(congestion_loss=0, wire_loss=loss, wire_loss_burst=burst)
    return made if rate else {**made, "events": []}


def mean(results, part, whole):
    return statistics.mean(totals[part] / totals[whole] for _, totals in results)


def wire_row(results):
    return [
        f"{mean(results, 'packets_delivered', 'packets_offered'):.3%}",
        baseline.each(results, lambda outcome, _: f"{outcome['honest_lossy'] + outcome['wrongly_blamed']:.0f}"),
        f"{mean(results, 'repair_bytes', 'data_bytes'):.2%}",
        f"{mean(results, 'control_bytes', 'data_bytes'):.2%}",
    ]


def attack_row(results):
    return [
        baseline.each(results, lambda outcome, _: runs.seconds(outcome["bypass_s"])),
        baseline.each(results, lambda outcome, _: outcome.verdict),
        baseline.each(results, lambda outcome, _: f"{outcome.harmed(DURATION_S - LAST_S) / VICTIM_PPS / LAST_S:.2%}"),
    ]


def main():
    parser = runs.arguments(__doc__)
    parser.add_argument("--seeds", type=int, default=3)
    args = parser.parse_args()
    designs = {"repair": runs.TALLY, "allowance": baseline.build_commit(COMMIT, "allowance", "bin")}
    with ThreadPoolExecutor(args.jobs) as pool:

        def measure(design, **how):
            scenarios = [scenario(seed, **how) for seed in range(1, args.seeds + 1)]
            return pool.map(runs.run_with_totals, scenarios, itertools.repeat(designs[design]))

        wires = {(f"{loss:.1%}", burst, design): measure(design, loss=loss, burst=burst)
                 for (loss, burst), design in itertools.product(WIRES, designs)}
        attacks = {(f"{rate:.1%}", design): measure(design, rate=rate) for rate, design in itertools.product(RATES, designs)}
    print(
        PREAMBLE.format(duration=DURATION_S, seeds=args.seeds)
        + runs.table(["wire loss", "burst", "design", "delivered", "false verdicts", "repair bytes", "control bytes"],
                     [[*key, *wire_row(list(results))] for key, results in wires.items()])
        + f"\nA router drops from one customer's {VICTIM_PPS} packets/s and blames the wire, which loses 0.2%.\n\n"
        + runs.table(["drop rate", "design", "bypass, s", "verdict", f"loss kept up in the last {LAST_S} s"],
                     [[*key, *attack_row(list(results))] for key, results in attacks.items()]))


if __name__ == "__main__":
    main()
