#!/usr/bin/python3
"""Puts the acceptance scenarios through scripts/check-run, with each file's own seed and others.

  bench/scenarios.py                          six scenarios, eleven seeds each, in the simulator
  bench/scenarios.py --lab --seeds 0 split    one scenario, its own seed, as real processes

Exits with 1 if any run misses a limit.
"""
import json
import statistics
import sys

import fluid
import runs

DEFAULT = ["one-customer", "colluding-rewrite", "honest-storm", "cascade", "excuses", "split"]
FIGURES = ["bypass_s", "excluded_s", "named_s", "outage_s"]


def faults_of(outcome):
    return [f"{name} {outcome[name]:.4g}" for name in outcome.misses] or ["tally's own checks"] * outcome.status


def losses_of(folder):
    """The lab measures the loss of a whole run only."""
    figures = json.loads((folder / "report.json").read_text())["figures"]
    return {"loss": figures.get("final_loss", figures["total_loss"]), "least_loss": fluid.least_loss_at_end(folder)}


def row(name, by_seed):
    outcomes = by_seed.values()
    missed = [f"seed {seed}: {', '.join(faults)}" for seed, outcome in by_seed.items() if (faults := faults_of(outcome))]
    return [
        name,
        f"{len(outcomes) - len(missed)} of {len(outcomes)}",
        *(runs.seconds(runs.worst(outcomes, figure)) for figure in FIGURES),
        f"{runs.worst(outcomes, 'control_share'):.2%}",
        *(f"{statistics.mean(outcome[loss] for outcome in outcomes):.1%}" for loss in ("loss", "least_loss")),
        "; ".join(missed),
    ]


def main():
    parser = runs.arguments(__doc__)
    parser.add_argument("names", nargs="*", default=DEFAULT, help="of files in examples/scenarios")
    parser.add_argument("--seeds", type=int, default=10, help="how many beside the file's own (default: 10)")
    parser.add_argument("--first-seed", type=int, default=101, help="where those begin (default: 101)")
    parser.add_argument("--lab", action="store_true", help="run real processes, one scenario at a time")
    args = parser.parse_args()

    scenarios = {}
    for name in args.names:
        scenario = runs.example(name)
        for seed in [scenario["seed"], *range(args.first_seed, args.first_seed + args.seeds)]:
            scenarios[name, seed] = {**scenario, "seed": seed}
    mode = "lab" if args.lab else "sim"
    outcomes = runs.run_all(scenarios, 1 if args.lab else args.jobs, mode=mode, more_figures=losses_of)

    rows = [row(name, {seed: o for (n, seed), o in outcomes.items() if n == name}) for name in args.names]
    text = (
        f"# The acceptance scenarios in the {'lab' if args.lab else 'simulator'}\n\n"
        f"From `bench/scenarios.py`: each file's own seed and {args.seeds} others, judged by `scripts/check-run`. "
        "Each figure is the worst of all seeds, but the two losses are means: of all traffic in "
        f"{'the whole run' if args.lab else 'the last 10 s'}, and the least that any routing loses at the end.\n\n"
        + runs.table(["scenario", "hold", *FIGURES, "control bytes", "loss", "least possible", "misses"], rows)
    )
    print(text)
    return any(map(faults_of, outcomes.values()))


if __name__ == "__main__":
    sys.exit(main())
