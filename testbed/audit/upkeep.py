"""What the guides promise of the operator's work: draining a router, and pardoning one."""

from record import DELTA_S, is_blame, named_in
from traffic import RECOVERY_S, counts

DRAINING_S = 2.9  # `tally drain && sleep 3`, as nearly as a fault is dated


def a_drained_router_restarts_without_loss(run):
    """Streams that begin or end there are not transit."""
    ends = {stream["name"]: {stream["from"], stream["to"]} for stream in run.scenario["traffic"]["streams"]}
    for drain in (fault for fault in run.faults if fault.kind == "drain"):
        crash = min((f for f in run.faults if f.kind == "crash" and f.t > drain.t), key=lambda f: f.t, default=None)
        if crash and crash.routers <= drain.routers and crash.t - drain.t >= DRAINING_S:
            for row in run.lines("streams.jsonl"):
                if drain.t - 1 < row["t"] < crash.until + RECOVERY_S and not ends[row["stream"]] & drain.routers:
                    yield None if row["delivered"] >= row["sent"] else f"{row['stream']} at {run.at(row['t'])}: {counts(row)}"


def a_pardon_reaches_all_and_lasts(run):
    """Each second, at every router that has been joined to the pardoned one for Δ: also after it was away, or lost its disk."""
    for pardon in (fault for fault in run.faults if fault.kind == "pardon"):
        for name in sorted(pardon.routers):
            for t in range(int(pardon.t) + 1 + DELTA_S, int(run.end)):
                for router in sorted(run.reachable(name, t - DELTA_S, t, run.compromised) - run.compromised):
                    stale = [v for v in run.held(router, t) if is_blame(v) and name in named_in(v) and run.is_pardoned(v, t)]
                    yield f"{router} still held {min(stale)} at {run.at(t)}" if stale else None
