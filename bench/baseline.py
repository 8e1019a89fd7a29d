#!/usr/bin/python3
"""This version beside the yardstick: the commit that has Fatih's judge, full sets and a loss threshold, in place of ours.

  bench/baseline.py           what each gets right and wrong, in the simulator
  bench/baseline.py --cost    CPU and bytes as real processes, alternately
  bench/baseline.py --build   only builds the yardstick, and prints where its `tally` is
"""
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import runs

COMMIT = "17c73d645ca1c77d66b60f55831573eea986c603"
PROGRAMS = ["tally", "tallyd", "tallyd-lab", "tally_verify"]
THRESHOLDS = [0.02, 0.05, 0.1]  # the first is the yardstick's own


def build_commit(commit, name, variant, options=()):
    """Builds a commit of this repository under build/NAME. Returns its `tally`, with the other programs beside it."""
    source = runs.ROOT / "build" / name / commit[:12]
    programs = source / variant
    if not programs.exists():
        source.mkdir(parents=True, exist_ok=True)
        archive = subprocess.run(["git", "archive", commit], cwd=runs.ROOT, stdout=subprocess.PIPE)
        if archive.returncode:
            sys.exit(f"commit {commit} is not here; use a clone with the whole history")
        subprocess.run(["tar", "-x"], input=archive.stdout, cwd=source, check=True)
        for command in (["--preset", "release", *options], ["--build", "build", "--target", *PROGRAMS]):
            subprocess.run(["cmake", *command], cwd=source, stdout=sys.stderr, check=True)
        shutil.copytree(source / "build" / "bin", programs)
    return programs / "tally"


def build(threshold=THRESHOLDS[0]):
    """The yardstick's `tally`, for runs.run(..., tally=)."""
    return build_commit(COMMIT, "baseline", f"bin-{threshold}", [f"-DTALLYMESH_ALLOWED_LOSS={threshold}"])


def cases():
    def one_customer(congestion, events):
        scenario = runs.example("one-customer")
        scenario["network"]["congestion_loss"] = congestion
        return {**scenario, "events": events, "expect": {}}

    (event,) = runs.example("one-customer")["events"]
    return {
        "first-drop": runs.example("first-drop"),
        "2% of one customer": one_customer(0.01, [{**event, "attack": {**event["attack"], "cover": "none"}}]),
        "no attacker, 1% congestion": one_customer(0.01, []),
        "no attacker, 5% congestion": one_customer(0.05, []),
    }


def each(results, figure):
    return ", ".join(figure(outcome, totals) for outcome, totals in results)


def compare_judges(jobs, seeds):
    judges = {"this version": runs.TALLY, **{f"threshold {loss:.0%}": build(loss) for loss in THRESHOLDS}}
    with ThreadPoolExecutor(jobs) as pool:
        pending = {
            (case, judge): [pool.submit(runs.run_with_totals, {**scenario, "seed": scenario["seed"] + n}, tally)
                            for n in range(seeds)]
            for case, scenario in cases().items()
            for judge, tally in judges.items()
        }
    figures = {
        "bypass, s": lambda outcome, _: runs.seconds(outcome["bypass_s"]),
        "verdicts on correct routers only": lambda outcome, _: f"{outcome['wrongly_blamed']:.0f}",
        "delivered": lambda _, totals: f"{totals['packets_delivered'] / totals['packets_offered']:.1%}",
        "control bytes": lambda outcome, _: f"{outcome['control_share']:.2%}",
    }
    rows = [[*key, *(each([run.result() for run in results], figure) for figure in figures.values())]
            for key, results in pending.items()]
    print(
        "# Beside a loss threshold\n\n"
        f"From `bench/baseline.py`, in the simulator; one figure for each of {seeds} seeds. The last three cases have "
        "`one-customer.yaml`'s network and traffic, and the attacker does not cover up.\n\n"
        + runs.table(["case", "judge", *figures], rows))


def compare_costs(repeats):
    judges = {"this version": runs.TALLY, "threshold 2%": build()}
    results = {judge: [] for judge in judges}
    for _ in range(repeats):
        for judge, tally in judges.items():
            results[judge].append(runs.run_with_totals(runs.example("first-drop"), tally, "lab"))
    figures = {
        "bypass, s": lambda outcome, _: runs.seconds(outcome["bypass_s"]),
        "CPU, µs a packet": lambda _, totals: f"{1e6 * totals['cpu_s'] / totals['packets_forwarded']:.2f}",
        "control bytes": lambda outcome, _: f"{outcome['control_share']:.2%}",
        "largest router, MB": lambda _, totals: f"{totals['max_rss_mb']:.0f}",
    }
    rows = [[judge, *(each(results[judge], figure) for figure in figures.values())] for judge in judges]
    print(
        "# The cost beside a loss threshold\n\n"
        f"From `bench/baseline.py --cost`: `first-drop.yaml` as real processes, {repeats} times each, alternately. "
        "CPU is the whole routers', with the lab's traffic and wires, for each packet on each link.\n\n"
        + runs.table(["judge", *figures], rows))


def main():
    parser = runs.arguments(__doc__)
    parser.add_argument("--build", action="store_true")
    parser.add_argument("--cost", action="store_true")
    parser.add_argument("--repeats", type=int, default=3, help="seeds, or with --cost runs (default: 3)")
    args = parser.parse_args()
    if args.build:
        print(build())
    elif args.cost:
        compare_costs(args.repeats)
    else:
        compare_judges(args.jobs, args.repeats)


if __name__ == "__main__":
    main()
