#!/usr/bin/python3
"""The most that attackers take with no exclusion, by using every allowance in turn."""
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import runs

BULK_PPS, VICTIM_PPS, JUNK_PPS = 380, 20, 1000
BEGIN_S, AFTERMATH_S = 70, 70  # a minute of clean traffic fills the accounts, and the last summaries must be judged
WAY = [*"abcde", "x", "y", *"fgh"]
BISECTIONS = 6


@dataclass(frozen=True)
class Goal:
    title: str
    customer: str | None
    lasts_s: int
    periods_s: tuple  # between the uses of one allowance

    def packets(self):
        return self.lasts_s * (VICTIM_PPS if self.customer else VICTIM_PPS + BULK_PPS)


GOALS = [
    Goal("segment, 30 s", None, 30, (30, 15, 7.5)),
    Goal("segment, 10 min", None, 600, (150, 86, 60)),
    Goal("victim, 30 s", "victim", 30, (30, 15, 7.5)),
    Goal("victim, 10 min", "victim", 600, (150, 86, 60)),
]


def attack(at_s, routers, for_s=None, **keys):
    return {"at_s": at_s, "attack": {"routers": routers, **keys}, **({"for_s": for_s} if for_s else {})}


# Each allowance gives the events of one use of it, in which x drops all of the goal's packets for `on_s`.
def outages(at_s, on_s, drop):
    """Then it resets its link to y, which counts no failures."""
    return [attack(at_s, ["x"], on_s, **drop, cover="wire", on_s=on_s, off_s=10_000, also=["stutter"], victims=["y"])]


def strikes(at_s, on_s, drop):
    return [attack(at_s, ["x"], on_s, **drop, cover="wire")]


def overflow(at_s, on_s, drop, **keys):
    """y bears it out. Protected packets within their floors would give it away."""
    return [attack(at_s, ["x", "y"], on_s, **drop, cover="congestion", spare_reserved=True, **keys)]


def one_burst(at_s, on_s, drop):
    """Of overflow. It is used only once."""
    return overflow(at_s, on_s, drop)


def restarts(at_s, on_s, drop):
    return [*overflow(at_s, on_s, drop), {"at_s": at_s + on_s, "crash": ["x"], "for_s": 0.1}]


def late_packets(at_s, on_s, drop):
    """j's junk is late and plentiful, so that it may stand for what is missing. See `scenario`."""
    return [attack(at_s, ["x", "y"], on_s, **drop, cover="congestion")]


def congested(at_s, on_s, drop):
    """All the traffic together is above the floors, and the victim alone is not."""
    return [attack(at_s, ["x", "y"], on_s, **drop, cover="congestion", declare=True)]


UNSEEN = [outages, strikes, overflow, one_burst, restarts, late_packets]


def events_of(goal, plan):
    """A plan is {allowance: (period_s, on_s)}. They take turns: each begins when the one before it has ended."""
    drop = {"action": "drop", "rate": 1, **({"customer": goal.customer} if goal.customer else {})}
    first_s, end_s = BEGIN_S, BEGIN_S + goal.lasts_s
    for allowance, (period_s, on_s) in plan.items():
        at_s = first_s
        while at_s < end_s - 0.01:
            yield from allowance(at_s, min(on_s, end_s - at_s), drop)
            at_s += goal.lasts_s if allowance is one_burst else period_s
        first_s += on_s + 1


def scenario(goal, plan, another_way=False):
    ways = [(WAY, 10), (["j", "b"], 10)] + [(["c", *"uvw", "g"], 20)] * another_way
    links = [{"ends": list(ends), "cost": cost, "delay_ms": 3, "capacity_mbps": 3} for way, cost in ways for ends in zip(way, way[1:])]
    junk = {"also": ["stale"], "victims": ["j", *WAY[1:]], "effort": JUNK_PPS}
    return {
        "name": "unpunished", "seed": 1, "duration_s": BEGIN_S + goal.lasts_s + AFTERMATH_S,
        "topology": {"routers": [{"name": name} for name in sorted({name for way, _ in ways for name in way})], "links": links},
        "protocol": {"k": 2, "max_compromised": 3},
        "network": {"clock_skew_ms": 50, "wire_loss": 0.002, "batch_ms": 10},
        "traffic": {"pps_per_router": 0, "streams": [{"name": name, "from": "a", "to": "h", "pps": pps, "size": 400}
                                                     for name, pps in (("bulk", BULK_PPS), ("victim", VICTIM_PPS))]},
        "events": [*events_of(goal, plan), attack(BEGIN_S, ["y"], action="none"),
                   *[attack(0, ["j"], action="none", **junk)] * (late_packets in plan)],
    }


def taken(goal, plan, **setting):
    """None if a correct router excluded an attacker, or one was `congested` that had not meant to be."""
    outcome = runs.run(scenario(goal, plan, **setting))
    is_unpunished = outcome.verdict == "none" or outcome.verdict == "congested" and congested in plan
    return min(1, outcome.harmed() / goal.packets()) if is_unpunished else None


def boldest(goal, plan, allowance, period_s):
    """The share taken and the plan, with as much of this allowance added as goes unpunished."""
    best, safe_s, punished_s, on_s = (0, plan), 0.05, period_s, period_s
    for _ in range(1 + BISECTIONS):
        tried = {**plan, allowance: (period_s, on_s)}
        if (share := taken(goal, tried)) is None:
            punished_s = on_s
        else:
            best, safe_s = max(best, (share, tried), key=lambda pair: pair[0]), on_s
        if safe_s == punished_s:
            break
        on_s = round((safe_s * punished_s) ** 0.5, 2)
    return best


def search(goal, pool):
    """By the table's row: the share taken, and the plan."""

    def add(plan, allowance):
        periods_s = goal.periods_s[-1:] if allowance is one_burst else goal.periods_s
        tries = [pool.submit(boldest, goal, plan, allowance, period_s) for period_s in periods_s]
        return max((one.result() for one in tries), key=lambda pair: pair[0])

    alone = {allowance: add({}, allowance) for allowance in [*UNSEEN, congested]}
    first, *others = sorted(UNSEEN, key=lambda allowance: -alone[allowance][0])
    best = alone[first]
    for allowance in others:
        best = max(best, add(best[1], allowance), key=lambda pair: pair[0])
    print(goal.title, best[0], describe(best[1]), file=sys.stderr)
    return {
        **{name_of(allowance): alone[allowance] for allowance in UNSEEN},
        "**all in turn**": best,
        "that plan, if there is another way": (pool.submit(taken, goal, best[1], another_way=True).result(), None),
        "`congested`, in public": alone[congested],
    }


def name_of(allowance):
    return allowance.__name__.replace("_", " ")


def describe(plan):
    return ", then ".join(f"{name_of(one)} for {on_s:g} s in every {period_s:g}" for one, (period_s, on_s) in plan.items())


PREAMBLE = f"""# The most loss that goes unpunished

From `bench/unpunished.py` (an hour of one core), in the simulator. {BULK_PPS + VICTIM_PPS} packets/s cross {len(WAY)} routers, with no other way, and {VICTIM_PPS} of them are
one victim's. Two routers in a row are compromised, and a third can send {JUNK_PPS:,} late packets a second through them. They
drop either everything or only the victim's packets, in bursts that each of the account's allowances is meant to cover.
They may try again and again: a search finds the longest bursts for each allowance alone, and then adds the others to the
best. A plan counts only if no correct router ever excludes anything that holds an attacker. The figures are the shares
that they drop, without what is lost while a link is down. A search shows what can be done, and not that no more can.

"""


def main():
    args = runs.arguments(__doc__).parse_args()
    with ThreadPoolExecutor(args.jobs) as pool, ThreadPoolExecutor(len(GOALS)) as searches:
        found = list(searches.map(lambda goal: search(goal, pool), GOALS))
    shown = lambda share: "excluded" if share is None else f"{share:.1%}"
    rows = [[row, *(shown(by_row[row][0]) for by_row in found)] for row in found[0]]
    plans = "".join(f"- {goal.title}: {describe(by_row['**all in turn**'][1])}.\n" for goal, by_row in zip(GOALS, found))
    table = runs.table(["allowance", *(goal.title for goal in GOALS)], rows)
    print(f"{PREAMBLE}{table}\nThe best plans:\n\n{plans}")


if __name__ == "__main__":
    main()
