#!/usr/bin/python3
"""Time to bypass against the victim's rate and the drop rate, beside the threshold judge of the first version.

The first version is built from git into build/baseline.
"""
import math

import matplotlib.pyplot as plt

import baseline
import runs

DURATION_S = 105
ATTACK_S = DURATION_S - 15
SWEEPS = {
    "victim's packets/s, 2% dropped": {pps: {"victim_pps": pps} for pps in [5, 15, 50, 150, 500, 1500, 5000]},
    "% dropped of 500 packets/s": {pct: {"rate": pct / 100} for pct in [0.1, 0.2, 0.5, 1, 2, 5, 10, 20]},
}
# The threshold judge is given the easiest attacker, one that tells its true counts.
OURS, THRESHOLD = "Tallymesh", "threshold judge"
LINES = [(OURS, "none"), (OURS, "lie"), (OURS, "wire"), (OURS, "congestion"), (THRESHOLD, "none")]

PREAMBLE = f"""# Time to bypass, against the victim's rate and the drop rate

From `bench/sensitivity.py`, in the simulator: `one-customer.yaml` with 1,000 packets/s a router. Seconds from the
first harmful packet until the attacker harms no more *and* every correct router has excluded something that holds it;
the worst of {{seeds}} seed(s). Where only the harm ended, that time is in brackets. "Never" is not within the
{ATTACK_S} s of the run.

The lines for `none` and `lie` nearly coincide. Under `congestion` the far end of the busy link bears the excuse out, so
a victim that no detour fits stays with the attacker. The threshold judge also excludes correct segments here, and some
of its times are luck.

"""


def measure(seeds, jobs):
    """Gives {(judge, cover, sweep, x): [Outcome for each seed]}."""
    points = {}
    for judge, tally in [(OURS, runs.TALLY), (THRESHOLD, baseline.build())]:
        scenarios = {
            (judge, cover, sweep, x, seed): runs.one_customer(seed, DURATION_S, cover=cover, **change)
            for cover in (cover for who, cover in LINES if who == judge)
            for sweep, changes in SWEEPS.items()
            for x, change in changes.items()
            for seed in range(1, seeds + 1)
        }
        for key, outcome in runs.run_all(scenarios, jobs, tally=tally).items():
            points.setdefault(key[:-1], []).append(outcome)
    return points


def time_of(outcomes):
    return max(runs.worst(outcomes, "bypass_s"), runs.worst(outcomes, "excluded_s"))


def cell(outcomes):
    time, harm = time_of(outcomes), runs.worst(outcomes, "bypass_s")
    return runs.seconds(time) + (f" ({runs.seconds(harm)})" if math.isinf(time) and math.isfinite(harm) else "")


def label(judge, cover):
    return f"{judge}, cover: {cover}"


def plot(points, file):
    plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "tallymesh"})
    figure, panels = plt.subplots(1, 2, figsize=(10, 4.2), sharey=True, layout="constrained")
    never = 2 * ATTACK_S
    for panel, (sweep, xs) in zip(panels, SWEEPS.items()):
        for (judge, cover), marker in zip(LINES, "osv^x"):
            times = [min(time_of(points[judge, cover, sweep, x]), never) for x in xs]
            style = {"color": "black", "linestyle": "--"} if judge == THRESHOLD else {}
            panel.loglog(list(xs), times, marker=marker, label=label(judge, cover), **style)
        panel.set_xticks(list(xs), map(str, xs))
        panel.set_yticks([0.1, 0.3, 1, 3, 10, 30, 60, never], ["0.1", "0.3", "1", "3", "10", "30", "60", "never"])
        panel.minorticks_off()
        panel.set_xlabel(sweep)
        panel.grid(alpha=0.3)
    panels[0].set_ylabel("seconds until bypassed and excluded")
    figure.legend(*panels[0].get_legend_handles_labels(), loc="upper center", ncol=3, bbox_to_anchor=(0.5, 0))
    figure.savefig(file, bbox_inches="tight", metadata={"Date": None})


def main():
    parser = runs.arguments(__doc__)
    parser.add_argument("--seeds", type=int, default=2)
    parser.add_argument("--plot", metavar="FILE.svg", help="draw the tables there too")
    args = parser.parse_args()
    points = measure(args.seeds, args.jobs)

    text = PREAMBLE.format(seeds=args.seeds)
    for sweep, xs in SWEEPS.items():
        rows = [[x, *(cell(points[(*line, sweep, x)]) for line in LINES)] for x in xs]
        text += runs.table([sweep, *(label(*line) for line in LINES)], rows) + "\n"
    for judge in (OURS, THRESHOLD):
        outcomes = [outcome for key, found in points.items() if key[0] == judge for outcome in found]
        blamed = sum(outcome["wrongly_blamed"] > 0 for outcome in outcomes)
        text += f"- {judge}: correct routers were blamed in {blamed} of {len(outcomes)} runs.\n"
    print(text)
    if args.plot:
        plot(points, args.plot)


if __name__ == "__main__":
    main()
