"""Promises 1 to 3: who is blamed, how soon, and that blame is durable and provable.

A check yields one entry for each case that it examined: None if the promise held, or else what went wrong.
"""

import hashlib
import json
import math
import subprocess

from record import DEATHS, DELTA_S, STOPS, covers, in_force, is_blame, is_congestion, is_crossed_by, named_in

EXCLUSION_LIMIT_S = 60
LASTING_HARM_S = 30
NEXT_TO_NOTHING = 4  # packets that queues drop: no reason to be `congested`
LEAVING_S = 10  # "within seconds"
HARM_LAG_S = 0.1  # harm is recorded up to this late


def first_seen(run):
    seen = {}
    for _, event in sorted(run.events("stored", "announced", "excluded"), key=lambda pair: pair[1]["t"]):
        # A record that frees a slot is no verdict, nor is a complaint of late records.
        if not event["id"].startswith(("lifted:", "complaint:")) or event["event"] == "excluded":
            seen.setdefault(event["id"], event["t"])
    return seen


def no_correct_router_is_blamed(run):
    for verdict, t in first_seen(run).items():
        if is_blame(verdict):
            yield None if named_in(verdict) & run.compromised else f"{verdict} at {run.at(t)} holds no attacker"
            if len(named_in(verdict)) > run.scenario.get("protocol", {}).get("k", 2) + 2:
                yield f"{verdict} at {run.at(t)} is longer than a segment"


def honest_faults_are_only_failed_links(run):
    """What fails twice, or is starved until it fails, may be `unstable`. No honest fault makes anything `lossy`."""
    impaired = {name for fault in run.faults if fault.kind == "impair" for name in fault.routers}
    for verdict, t in first_seen(run).items():
        named = named_in(verdict)
        faults = sum(fault.t <= t and bool(named & set(fault.routers)) for fault in run.faults)
        kept_failing = verdict.startswith("unstable:") and (faults >= 2 or named & run.starved(t - DELTA_S, t))
        earned = is_blame(verdict) or is_congestion(verdict) or named & (run.compromised | impaired) or kept_failing
        yield None if earned else f"{verdict} at {run.at(t)} holds no attacker and no bad wire"


def one_failure_of_each_router_gives_no_verdict(run):
    """A case is a router's first failure, before any router's second and any fault of another kind."""
    struck, until = {}, math.inf
    for fault in sorted((fault for fault in run.faults if fault.kind != "attack"), key=lambda fault: fault.t):
        if fault.kind not in STOPS or fault.routers & set(struck):
            until = fault.t
            break
        struck.update(dict.fromkeys(fault.routers, fault.t))
    verdicts = [v for v, t in first_seen(run).items() if t < until and not is_congestion(v) and not named_in(v) & run.compromised]
    for name, t in sorted(struck.items()):
        earned = [verdict for verdict in verdicts if name in named_in(verdict)]
        yield f"{name} failed once, at {run.at(t)}, and got {earned}" if earned else None


def a_correct_router_is_congested_only_if_its_queues_drop(run):
    """A restart is no cause. One that came later has erased the count, and then only a mesh without full links can tell."""
    can_fill = run.scenario.get("network", {}).get("congestion_loss") or "capacity_mbps" in json.dumps(run.scenario)
    for verdict, t in first_seen(run).items():
        if is_congestion(verdict):
            [name, *others] = named_in(verdict)
            if others:
                yield f"{verdict} at {run.at(t)} names more than its author"
            elif name not in run.compromised:
                is_erased = any(death.t > t for death in run.faults_of(name, DEATHS))
                has_cause = can_fill if is_erased else run.queue_drops(name) > NEXT_TO_NOTHING
                yield None if has_cause else f"{name} was congested at {run.at(t)}, though its queues dropped next to nothing"


def harm_spans(run):
    times = {name: [row["t"] for row in run.harm if row["router"] == name] for name in sorted(run.compromised)}
    return {name: (min(ts), max(ts)) for name, ts in times.items() if ts}


def excluded_at(run, router, attacker):
    """What was held against it before its first harm does not count: it may have crashed earlier, and been `unstable`.

    Nor does `congested`. The documents allow it for loss above the floors, which these records do not show.
    """
    since = harm_spans(run)[attacker][0] - HARM_LAG_S
    events = [event for life in run.lives[router] for event in life.all("excluded") if event["t"] >= since]
    return min((event["t"] for event in events if attacker in event["routers"] and not is_congestion(event["id"])), default=None)


def harm_ends_and_is_excluded_within_a_minute(run):
    for attacker, (first, last) in harm_spans(run).items():
        yield None if last - first <= EXCLUSION_LIMIT_S else f"{attacker} harmed for {last - first:.1f} s"
        times = {router: excluded_at(run, router, attacker) for router in run.correct}
        finders = [router for router in run.correct if times[router] is not None]
        if not finders and last - first < LASTING_HARM_S:
            continue
        deadline = min(first + EXCLUSION_LIMIT_S, run.end)
        origin = min(finders, key=times.get, default=attacker)
        for router in connected_at_some_time(run, origin, first, deadline):
            in_time = times[router] is not None and times[router] <= deadline
            yield None if in_time else f"{router} had not excluded {attacker} by {run.at(deadline)}"


def a_victim_leaves_within_seconds_and_stays_away(run):
    """A victim is what one correct ingress sends to one correct egress. It must have had another way for all that time."""
    harmed = {}
    for row in run.harm:
        for route in row.get("routes", []):
            harmed.setdefault((row["router"], run.routers[route[0]], run.routers[route[-1]]), []).append(row["t"])
    for (attacker, ingress, egress), times in sorted(harmed.items()):
        if not {ingress, egress} & run.compromised:
            late = [t for t in times if t > min(times) + LEAVING_S and egress in run.reachable(ingress, t - LEAVING_S, t, run.compromised)]
            yield f"{attacker} harmed {ingress} to {egress} at {run.at(min(times))}, and still at {run.at(max(late))}" if late else None


def connected_at_some_time(run, origin, begin, end):
    """For ten seconds on end, which is ample for a flood."""
    spells = (run.reachable(origin, t, t + 10, run.compromised) for t in range(int(begin), int(end) - 9))
    return sorted(set().union(*spells) - run.compromised)


def verdicts_are_stored_before_they_are_announced_or_obeyed(run):
    for router, lives in run.lives.items():
        stored = set()
        for life in lives:
            if life.after and life.after.disk == "empty":
                stored = set()
            for event in life.events:
                if event["event"] == "stored":
                    stored.add(event["id"])
                elif event["event"] in ("announced", "excluded"):
                    problem = f"{router} {event['event']} {event['id']} at {run.at(event['t'])} before storing it"
                    yield None if event["id"] in stored else problem


def verdicts_survive_on_the_routers_own_disk(run):
    """What a router learns again from a neighbour does not count. It announces that, and before any link is up."""
    for router, lives in run.lives.items():
        for before, life in zip(lives, lives[1:]):
            if life.after.disk != "kept":
                continue
            owed = before.held() | {event["id"] for event in before.all("stored")}
            loaded = loaded_from_disk(life)
            for verdict in sorted(filter(is_blame, owed)):
                problem = f"{router} came back from the {life.after.kind} at {run.at(life.after.t)} without {verdict}"
                yield None if covers(loaded, verdict) or run.is_pardoned(verdict, life.after.t) else problem


def loaded_from_disk(life):
    loaded = set()
    for event in life.events:
        if event["event"] in ("link_up", "caught_up", "announced"):
            break
        if event["event"] == "excluded":
            loaded.add(event["id"])
    return loaded


def blame_is_lifted_only_by_a_pardon(run):
    for life in run.all_lives():
        for event in filter(lambda event: is_blame(event["id"]), life.all("excluded")):
            verdict = event["id"]
            pardoned = any(run.faults_of(name, ["pardon"]) for name in named_in(verdict))
            lifted = [e["t"] for e in life.all("readmitted") if e["id"] == verdict and not covers(life.held(e["t"] + 0.01), verdict)]
            yield f"{life.router} lifted {verdict} at {run.at(lifted[0])}" if lifted and not pardoned else None


def traffic_never_moves_onto_what_is_blamed(run):
    for life in run.all_lives():
        for move in life.all("moved"):
            route = move.get("route", [])
            if blamed := sorted(filter(is_blame, in_force(life.held(move["t"] - 0.001)))):
                wrong = [verdict for verdict in blamed if is_crossed_by(verdict, route)]
                yield f"{life.router} moved traffic onto {wrong[0]} at {run.at(move['t'])}" if wrong else None


def a_convicted_router_gets_nothing_more_to_harm(run):
    """A packet has a second to cross the mesh, and harm is recorded up to 0.1 s late."""
    for attacker, (_, last) in harm_spans(run).items():
        if all(f"convicted:{attacker}" in run.held(router, run.end) for router in run.correct):
            known = [(r, e["t"]) for r, e in run.events("excluded") if e["id"] == f"convicted:{attacker}"]
            by_all = max(min(t for r, t in known if r == router) for router in run.correct)
            yield None if last <= by_all + 1.1 else f"{attacker} harmed at {run.at(last)}, after all had convicted it"


def all_end_with_every_verdict(run):
    owed = [v for v, t in first_seen(run).items() if is_blame(v) and t < run.end - 10]
    owed = [v for v in owed if not any(run.faults_of(name, ["pardon"]) for name in named_in(v))]
    parts = [run.reachable(router, run.end - 10, run.end, run.compromised) for router in run.correct]
    for router in sorted(max(parts, key=len)):
        for verdict in owed:
            yield None if covers(run.held(router, run.end), verdict) else f"{router} ended without {verdict}"


def evidence_file_name(verdict):
    """By docs/reference/evidence.md."""
    is_plain = len(verdict) <= 200 and not (verdict.count(":") > 1 and "_" in verdict)
    digest = "" if is_plain else "+" + hashlib.sha256(verdict.encode()).hexdigest()[:12]
    return verdict[:200].replace(":", "_").replace("*", "_") + digest + ".evidence"


def evidence_is_verified_from_outside(run, verifier):
    for verdict in filter(is_blame, first_seen(run)):
        file = run.folder / "evidence" / evidence_file_name(verdict)
        command = [verifier, "--json", "--key", run.folder / "operator.pub", file]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        if result.returncode != 0:
            yield f"{verdict}: {(result.stdout + result.stderr).strip()}"
            continue
        proof = json.loads(result.stdout)
        matches = verdict.startswith(proof["verdict"]) and set(proof["routers"]) == named_in(verdict)
        yield None if matches else f"the evidence for {verdict} proves {proof['verdict']} {proof['routers']}"


def can_be_hit(sets, most):
    """Whether so many routers can be chosen that each set holds one."""
    if not sets:
        return True
    return most > 0 and any(can_be_hit([s for s in sets if name not in s], most - 1) for name in min(sets, key=len))


def verdicts_add_up_as_the_protocol_says(run):
    """A router is convicted if no f others explain its accusations, and lossy if none explain its lossy verdicts."""
    f = run.scenario.get("protocol", {}).get("max_compromised", 3)
    for life in run.all_lives():
        held = in_force(life.held())
        for name in sorted(set().union(*map(named_in, held)) - {"*"}):
            own = sorted(v for v in held if name in named_in(v))

            def is_explained(kind):
                others = [named_in(v) - {name} for v in own if v.startswith(kind) and "*" not in named_in(v)]
                return can_be_hit([routers for routers in others if routers], f)

            is_right = is_explained("accused") and (is_explained("lossy") or covers(held, f"lossy:{name}"))
            yield None if is_right else f"{life.router} held of {name}: {own}"
