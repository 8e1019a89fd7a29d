"""What the documents say of a mesh at rest: order is kept, keys are renewed unnoticed, and `unstable` ends by itself."""

from record import DELTA_S, covers, is_congestion, named_in
from traffic import counts, harmed_near, is_recovering, seconds_with_a_path
from verdicts import first_seen

RENEWAL_S = 120  # docs/reference/protocol.md, "Handshake"
SECOND_PROBATION_S = 60  # docs/reference/policy.md, "Probation"
SPLIT_LOSS = 0.25  # docs/reference/policy.md, "Congested links"
QUIET_S = 300  # docs/reference/protocol.md, "Overflow and admissions"
LAST_SUMMARY_S = 35  # the loss may be in a summary that passes this much later
FOR_GOOD_S = 10  # longer than any few moves explain
NEWS = ("link_up", "link_down", "excluded", "readmitted")


def calm_seconds(run):
    """A stream's seconds with no fault, harm, news or move near them. Full queues drop, and let classes overtake."""
    streams = {stream["name"]: stream for stream in run.scenario["traffic"]["streams"]}
    news = {int(event["t"]) for _, event in run.events(*NEWS) if not is_congestion(event.get("id", ""))}
    moves = {(router, move["route"][-1], int(move["t"])) for router, move in run.events("moved") if move.get("route")}
    for name, t, row in seconds_with_a_path(run):
        near = range(int(t) - 1, int(t) + 3)
        is_moving = any(second in news or (streams[name]["from"], streams[name]["to"], second) in moves for second in near)
        if row and not (is_moving or run.overflows(t) or is_recovering(run, t) or harmed_near(run, t) or run.starved(t, t + 1)):
            yield name, t, row


def a_flow_is_reordered_only_when_it_moves(run):
    for stream, t, row in calm_seconds(run):
        yield f"{stream} at {run.at(t)}: {row['reordered']} reordered" if row.get("reordered") else None


def only_a_flow_that_loses_a_quarter_is_reordered_for_good(run):
    """This holds on full links too. A loss of a quarter, in a second with a path, excuses the spell that follows it."""
    spells = {}
    for stream, t, row in seconds_with_a_path(run):
        length, was_split = spells.get(stream, (0, False))
        loses = bool(row) and row["delivered"] <= (1 - SPLIT_LOSS) * row["sent"]
        length, was_split = (length + 1, was_split or loses) if row and row.get("reordered") else (0, loses)
        spells[stream] = (length, was_split)
        yield f"{stream} had been reordered for {length} s at {run.at(t + 1)}" if length >= FOR_GOOD_S and not was_split else None


def renewals(run):
    for life in run.all_lives():
        for up in life.all("link_up"):
            downs = [e for e in life.all("link_down") if e["routers"] == up["routers"]]
            due = up["t"] + RENEWAL_S
            if not any(up["t"] < e["t"] < due - DELTA_S for e in downs) and life.events[-1]["t"] > due:
                yield due


def keys_are_renewed_without_loss(run):
    """A session is a little older than its link. A link that fell at a renewal would fail "no sound link goes down"."""
    times = set(renewals(run))
    for stream, t, row in calm_seconds(run):
        if any(abs(t - due) <= DELTA_S for due in times):
            yield None if row["delivered"] >= row["sent"] else f"{stream} at {run.at(t)}: {counts(row)}"


def unstable_ends_by_itself(run):
    """Two faults earn at most the second probation. More may earn ten minutes, which no run here outlasts."""
    for verdict in first_seen(run):
        named = named_in(verdict)
        faults = [fault for fault in run.faults if named & fault.routers and fault.kind != "clock_step"]
        if verdict.startswith("unstable:") and 0 < len(faults) <= 2 and not named & run.compromised:
            due = max(fault.until for fault in faults) + SECOND_PROBATION_S + DELTA_S
            for router in run.correct if due < run.end else []:
                yield f"{router} still held {verdict} at {run.at(due)}" if verdict in run.held(router, due) else None


def congested_reaches_every_router(run):
    """No seal holds it, so agreement on seals does not show this. It takes a second a hop at most."""
    for verdict, t in first_seen(run).items():
        due = t + len(run.correct) + DELTA_S
        if not is_congestion(verdict) or not run.start <= t < due < run.end or run.starved(t, due):
            continue
        for holder in sorted(router for router in run.correct if verdict in run.held(router, t + 0.01))[:1]:
            for router in sorted(run.reachable(holder, t, due, run.compromised)):
                yield None if covers(run.held(router, due), verdict) else f"{router} lacked {verdict} at {run.at(due)}"


def congested_ends_by_itself(run):
    """Not even a restart of its author may leave it standing."""
    overflows = list(filter(run.overflows, range(int(run.start), int(run.end))))
    for verdict, t in first_seen(run).items():
        due = max([t, *overflows]) + LAST_SUMMARY_S + QUIET_S
        if is_congestion(verdict) and not named_in(verdict) & run.compromised and due < run.end:
            for router in run.correct:
                yield f"{router} still held {verdict} at {run.at(due)}" if verdict in run.held(router, due) else None
