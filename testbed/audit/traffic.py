"""Promise 5, judged by what the streams' endpoints sent and received."""

import math

from record import is_blame, named_in
from verdicts import first_seen

LOSS_LIMIT = 0.02  # what promise 2 calls harm
# Promise 5 names no time. This is the longest outage that examples/scenarios/split.yaml allows.
RECOVERY_S = 3
FLIGHT_S = 0.5  # a fault also takes the packets that were sent just before it
CRASH_S = 0.5  # journal/runs/earlier-results/final-timings.md: the target for the slowest crash of a transit router
UNCOUNTED_S = 0.55  # a host writes its counts every half second, and may be a little late


def harmed_near(run, t):
    return sum(row["packets"] for row in run.harm if t - 1 <= row["t"] <= t + 2)


def most_sent(stream, row, last_counts):
    """A host that dies has sent, but not counted, at most what fell due before it would next have written its counts."""
    peak = stream["pps"] * stream.get("burstiness", 1)
    due = [math.ceil(peak * min(1, t + UNCOUNTED_S - row["t"])) for t in last_counts if t < row["t"] + 1]
    return max([row["sent"], *due])


def clients_get_only_what_was_sent(run):
    streams = {stream["name"]: stream for stream in run.scenario["traffic"]["streams"]}
    last_counts = {name: run.last_counts(stream["from"]) for name, stream in streams.items()}
    for row in run.lines("streams.jsonl"):
        most = most_sent(streams[row["stream"]], row, last_counts[row["stream"]])
        sound = row["delivered"] <= most and row["damaged"] <= harmed_near(run, row["t"])
        yield None if sound else f"{row['stream']} at {run.at(row['t'])}: {counts(row)}"


def counts(row):
    return f"sent {row['sent']}, delivered {row['delivered']}, damaged {row['damaged']}"


def has_path(run, stream, begin, end, blamed):
    suspects = set().union(*(named_in(verdict) for verdict, t in blamed.items() if t <= end))
    ends = {stream["from"], stream["to"]}
    return not ends & run.compromised and stream["to"] in run.reachable(stream["from"], begin, end, suspects - ends)


def first_blamed(run):
    return {verdict: t for verdict, t in first_seen(run).items() if is_blame(verdict)}


def gaps_with_a_path(run):
    """The receivers' silences during which a path existed all along."""
    streams, blamed = {stream["name"]: stream for stream in run.scenario["traffic"]["streams"]}, first_blamed(run)
    gaps = run.lines("gaps.jsonl") if (run.folder / "gaps.jsonl").exists() else []
    return [g for g in gaps if has_path(run, streams[g["stream"]], g["t"], g["until"], blamed)]


def seconds_with_a_path(run):
    """Each stream's seconds in which a path of unsuspected routers existed, with the endpoints' row if they wrote one."""
    blamed = first_blamed(run)
    rows = {(row["stream"], round(row["t"] - run.start)): row for row in run.lines("streams.jsonl")}
    for stream in run.scenario["traffic"]["streams"]:
        for second in range(math.ceil(stream.get("start_s", 0)), int(stream.get("stop_s", run.end - run.start + 0.001))):
            t = run.start + second
            if has_path(run, stream, t, t + 1 + FLIGHT_S, blamed):
                yield stream["name"], t, rows.get((stream["name"], second))


def is_recovering(run, t):
    faults = [fault for fault in run.faults if fault.kind not in ("attack", "clock_step")]
    return any(t - RECOVERY_S < edge < t + 1 + FLIGHT_S for fault in faults for edge in (fault.t, fault.until))


def needs_a_starved_router(run, name, t):
    """The mesh cannot make capacity, so such a stream is held only to the limit on outages."""
    if not (starved := run.starved(t, t + 1)):
        return False
    stream = next(stream for stream in run.scenario["traffic"]["streams"] if stream["name"] == name)
    return stream["from"] in starved or stream["to"] not in run.reachable(stream["from"], t, t + 1, starved | run.compromised)


def traffic_flows_whenever_a_path_exists(run):
    """Where the scenario makes links overflow, only the limit on outages applies."""
    for stream, t, row in seconds_with_a_path(run):
        if run.overflows(t) or is_recovering(run, t) or needs_a_starved_router(run, stream, t):
            continue
        if not row or not row["sent"]:
            yield f"{stream} at {run.at(t)}: the endpoints recorded nothing"
            continue
        lost = row["sent"] - row["delivered"] - harmed_near(run, t)
        yield None if lost < LOSS_LIMIT * row["sent"] else f"{stream} at {run.at(t)}: {counts(row)}"


def no_outage_outlasts_recovery(run):
    """Faults that follow one another must not add up to an excuse."""
    outages = {}
    for stream, t, row in seconds_with_a_path(run):
        is_out = not row or row["delivered"] <= row["sent"] / 2
        last, length = outages.get(stream, (t, 0))
        length = (length if t - last < 1.5 else 0) + 1 if is_out else 0
        outages[stream] = (t, length)
        yield f"{stream} had been out for {length} s at {run.at(t + 1)}" if length > RECOVERY_S else None


def one_routers_crash_costs_half_a_second(run):
    gaps = gaps_with_a_path(run)
    for crash in run.faults:
        if crash.kind == "crash" and len(crash.routers) == 1:
            longest = max((g["until"] - g["t"] for g in gaps if abs(g["t"] - crash.t) <= FLIGHT_S), default=0)
            yield None if longest <= CRASH_S else f"the crash at {run.at(crash.t)} cost {longest:.2f} s"
