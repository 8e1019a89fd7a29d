"""Promise 4, and the rule that a router which was away catches up before it seals or forwards."""

from collections import defaultdict
from itertools import combinations

from record import DELTA_S, KNOWN, REST_OF_WAIT_S, SEAL_WAIT_S, STOPS, as_of, covers, is_blame, to_be_sealed

# No document bounds the wait for a seal. A boot and a late record cost Δ each; this leaves room for several.
SEALING_LIMIT_S = 5 * DELTA_S
# Events are dated when they are written, and by a clock that hosts share only to within half a round trip.
DATING_ERROR_S = 0.1


def routers_in_one_partition_seal_the_same_set(run):
    seals = defaultdict(list)
    for router, event in run.events("epoch"):
        seals[event["epoch"]].append((router, event["excluded"], as_of(event)))
    for epoch, sealed in sorted(seals.items()):
        yield next(filter(None, (disagreement(run, epoch, *pair) for pair in combinations(sealed, 2))), None)


def disagreement(run, epoch, one, other):
    (a, set_a, t_a), (b, set_b, t_b) = one, other
    if set_a == set_b or b not in run.reachable(a, min(t_a, t_b) - DELTA_S, max(t_a, t_b), run.compromised):
        return None
    return f"{a} at {run.at(t_a)} and {b} at {run.at(t_b)} sealed different sets for epoch {epoch}"


def every_partition_goes_on_sealing(run):
    for router, lives in run.lives.items():
        times = [event["t"] for life in lives for event in life.all("epoch")]
        for begin in range(int(run.start), int(run.end) - SEALING_LIMIT_S, DELTA_S):
            end = begin + SEALING_LIMIT_S
            if len(run.reachable(router, begin, end, run.compromised)) > 1:
                problem = f"{router} sealed nothing from {run.at(begin)} to {run.at(end)}"
                yield None if any(begin <= t <= end for t in times) else problem + known_cause(run, router, begin, end)


def known_cause(run, router, begin, end):
    """Of a gap: what came before it, and can void the open epochs. No event says whether a record was late."""
    since, until = end - SEAL_WAIT_S - 2 * DELTA_S, begin + DELTA_S
    kinds = {event["event"] for life in run.lives[router] for event in life.events if since <= event["t"] <= until}
    was_stopped = any(fault.touches(since, until) for fault in run.faults_of(router, STOPS))
    if was_stopped or kinds & {"caught_up", "resumed", "stalled"}:
        return f"{KNOWN}seal-gaps"
    return f"{KNOWN}late-records-worse" if "stored" in kinds else ""


def no_known_bug_stops_the_seals_for_over_32_s(run):
    """In each window a router makes a seal, or one of its epochs begins. A fault during their wait may void those."""
    for router, lives in run.lives.items():
        times = [t for life in lives for event in life.all("epoch") for t in (event["t"], as_of(event))]
        for begin in range(int(run.start), int(run.end) - SEALING_LIMIT_S, DELTA_S):
            end = begin + SEALING_LIMIT_S
            sealed = any(begin <= t <= end for t in times)
            if len(run.reachable(router, begin, end + (0 if sealed else REST_OF_WAIT_S), run.compromised)) > 1:
                yield None if sealed else f"{router} sealed nothing from {run.at(begin)} to {run.at(end + REST_OF_WAIT_S)}"


def a_router_that_was_away_waits_before_it_seals(run):
    for life in run.all_lives():
        if seal := life.first("epoch"):
            synchronised = [event["t"] for event in life.all("caught_up") + life.all("link_up")]
            waited = life.first("caught_up") and life.first("caught_up")["t"] <= as_of(seal)
            waited = waited and as_of(seal) - min(synchronised) >= DELTA_S - DATING_ERROR_S
            yield None if waited else f"{life.router} sealed at {run.at(seal['t'])}, too soon after its start"
    for router, lives in run.lives.items():
        for pause in run.faults_of(router, ["pause"]):
            # A pause is known only to within the time that it took to inflict: allow a second for that.
            begin, end = pause.t + 1, pause.until - 1 + SEAL_WAIT_S
            early = [event["t"] for life in lives for event in life.all("epoch") if begin < event["t"] < end]
            yield f"{router} sealed at {run.at(early[0])}, too soon after a pause" if early else None


def a_link_comes_up_only_after_catching_up(run):
    """Whatever blame the neighbour held a while before, the router holds when it calls the link up."""
    for router, event in run.events("link_up"):
        neighbour, t = event["routers"][1], event["t"]
        if neighbour in run.compromised or any(f.touches(t - 1, t) for f in run.faults_of(neighbour, STOPS)):
            continue
        mine = run.held(router, t)
        for verdict in sorted(filter(is_blame, run.held(neighbour, t - 1))):
            problem = f"{router} called its link to {neighbour} up at {run.at(t)} without {verdict}"
            yield None if covers(mine, verdict) or run.is_pardoned(verdict, t) else problem


def a_router_with_a_bad_disk_catches_up_before_it_seals_or_forwards(run):
    """It must hold again the blame that it held, if it can reach a router that still does."""
    for router, lives in run.lives.items():
        for before, life in zip(lives, lives[1:]):
            firsts = [event for kind in ("link_up", "epoch") if (event := life.first(kind))]
            for event in firsts if life.after.disk != "kept" else []:
                t = as_of(event)
                others = run.reachable(router, life.after.until + DATING_ERROR_S, t, run.compromised) - {router}
                for verdict in sorted(filter(is_blame, before.held())):
                    if any(covers(run.held(other, t), verdict) for other in others):
                        problem = f"{router}'s first {event['event']}, at {run.at(t)}, came without {verdict}"
                        yield None if covers(life.held(t), verdict) else problem


def only_a_mesh_that_has_lost_every_mark_needs_the_operator(run):
    """The lab begins a history whenever all of its routers ask for that, which would hide a restart that lost one."""
    has_reboots = any(event.get("reboot") for event in run.scenario.get("events", []))

    def may_have_lost_its_mark(router, t):
        faults = [fault for fault in run.faults_of(router, ["crash", "power_loss", "clock_step"]) if fault.t <= t]
        return any(fault.kind != "crash" or fault.disk != "kept" or has_reboots for fault in faults)

    for life in run.all_lives():
        words = [e["t"] for e in life.all("resumed") if e["t"] > run.start and e["detail"].startswith("by the operator, with")]
        needless = [t for t in words if not all(may_have_lost_its_mark(router, t) for router in run.correct)]
        yield f"{life.router} was resumed at {run.at(needless[0])}" if needless else None


def settled_seals(run, calm_after_s=DELTA_S):
    """The seals of routers to which nothing has happened for a while, so that every record that they hold counts."""
    for life in run.all_lives():
        news = [event["t"] for event in life.events if event["event"] not in ("epoch", "local_seal", "moved")]
        for seal in life.all("epoch"):
            begin, end = as_of(seal) - SEALING_LIMIT_S, as_of(seal) + calm_after_s
            if as_of(seal) + DELTA_S < run.end and not any(begin <= t <= end for t in news):
                if not any(f.touches(begin, end) for f in run.faults_of(life.router, STOPS + ("starve",))):
                    yield life, seal


def rightly_left_out(run, seal):
    """A seal names the sources that it leaves out. Only one with a compromised router excuses another digest."""
    sources = seal.get("detail", "").removeprefix("without the records of ").split(", ")
    return {f"without {source}" for source in sources if set(source.split(" to ")) & set(run.compromised)}


def a_seal_commits_to_the_excluded_set(run):
    """Agreement on digests would be worth nothing if different sets had the same one."""
    pairs = {(seal["excluded"], to_be_sealed(life.held(as_of(seal))) | rightly_left_out(run, seal)) for life, seal in settled_seals(run)}
    for digest, held in pairs:
        others = [sorted(other) for d, other in pairs if (d == digest) != (other == held)]
        yield f"the digest {digest} of {sorted(held)} clashes with that of {others[0]}" if others else None


def a_quiet_router_seals_every_epoch(run):
    for life, seal in settled_seals(run, SEAL_WAIT_S):
        follows = any(other["epoch"] == seal["epoch"] + 1 for other in life.all("epoch"))
        yield None if follows else f"{life.router} skipped the epoch after {run.at(seal['t'])}"
