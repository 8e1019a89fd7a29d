#!/usr/bin/python3
"""Segment summaries by themselves, beside the whole router and the threshold baseline.

  bench/summaries.py          how soon each excludes a router that drops or alters 2% of one customer's packets
  bench/summaries.py --cost   what summaries cost on Harrowgate (three core-hours)
"""
import itertools
import json
import tempfile

import baseline
import programs
import runs
import yaml

COVERS = ["none", "lie", "wire", "restart", "silence", "congestion"]


def attack(seed, action, cover, row, **protocol):
    scenario = runs.one_customer(seed, duration_s=80, action=action, cover=cover,
                                 routers=[{"stream": "acme", "hop": 2 + hop} for hop in range(row)])
    scenario["protocol"].update(protocol)
    scenario["events"][0]["at_s"] = 15
    return scenario


def compare(jobs, seeds, yardstick):
    cases = list(itertools.product(["drop", "alter"], COVERS, [1, 2]))

    def worst(wanted, tally=runs.TALLY, **protocol):
        scenarios = {(*case, seed): attack(seed, *case, **protocol) for case in wanted for seed in range(1, seeds + 1)}
        outcomes = runs.run_all(scenarios, jobs, tally=tally)
        cells = {}
        for case in wanted:
            own = [outcomes[(*case, seed)] for seed in range(1, seeds + 1)]
            innocent = sum(outcome["wrongly_blamed"] + outcome["honest_lossy"] for outcome in own)
            cells[case] = runs.seconds(runs.worst(own, "excluded_s")) + (f" ({innocent:.0f} innocent)" if innocent else "")
        return cells

    columns = [worst(cases, summaries_only=True), worst(cases),
               worst([case for case in cases if case[1] == "none"], yardstick) if yardstick else {}]
    rows = [[*case, *(column.get(case, "-") for column in columns)] for case in cases]
    print(
        "# Segment summaries by themselves\n\n"
        f"From `bench/summaries.py`, in the simulator, on `one-customer.yaml`'s network: the worst of {seeds} seeds. Seconds from the "
        "first harmful packet until every correct router has excluded something that holds an attacker. The baseline's "
        "attackers know no cover.\n\n"
        + runs.table(["action", "cover", "in a row", "summaries alone", "with tallies and traces", "threshold 2%"], rows))


def measure_cost():
    attacked = {**runs.example("harrowgate"), "duration_s": 70}
    congested = {**attacked, "duration_s": 50, "events": []}
    calm = {**congested, "network": {"clock_skew_ms": 50}}
    rows = []
    for name, scenario in {"no congestion": calm, "1% congestion": congested, "five convictions": attacked}.items():
        with tempfile.NamedTemporaryFile("w", suffix=".yaml") as file:
            yaml.safe_dump(scenario, file)
            window = [str(scenario["duration_s"] - 20), str(scenario["duration_s"])]
            printed = programs.output("summaries", file.name, *window)
        rows.append(cost_row(name, json.loads(printed)))
    print_cost(rows)


def cost_row(name, figures):
    total, most = figures["sum"], figures["most"]
    return [name, f"{total['summary_bytes'] / total['data_bytes']:.3%}", f"{total['segment_ends'] / 2:,.0f}",
            f"{most['segment_ends']:,.0f}", f"{most['signatures']:.0f}", f"{most['summary_bytes'] / 1000:.0f}",
            f"{most['link_segments']:.0f}"]


def print_cost(rows):
    header = ["Harrowgate with", "bytes, of the data", "segments", "most at one router", "its signatures/s", "its kB/s",
              "most on one link"]
    print(
        "# What segment summaries cost\n\n"
        "From `bench/summaries.py --cost`: the last 20 s of `harrowgate.yaml` in the simulator. Bytes count once for each "
        "link, without the datagrams' overhead. A segment and its reverse are one.\n\n" + runs.table(header, rows))


if __name__ == "__main__":
    parser = runs.arguments(__doc__)
    parser.add_argument("--cost", action="store_true")
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument("--no-baseline", action="store_true", help="do not build and run the threshold baseline")
    args = parser.parse_args()
    measure_cost() if args.cost else compare(args.jobs, args.seeds, None if args.no_baseline else baseline.build())
