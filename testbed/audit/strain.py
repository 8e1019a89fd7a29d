"""What the documents say of routers that are short of CPU or of disk."""

import math

from epochs import DATING_ERROR_S
from record import DELTA_S, covers, is_blame
from verdicts import first_seen

QUIET_S = 10  # docs/protocol.md, "Overload"


def overloads(life):
    for begin in life.all("overloaded"):
        yield begin["t"], min((e["t"] for e in life.all("relieved") if e["t"] > begin["t"]), default=math.inf)


def an_overloaded_router_calls_no_link_lossy(run):
    for life in run.all_lives():
        own = [e for e in life.all("excluded") if e.get("detail", "").startswith(f"{life.router} says")]
        for begin, end in overloads(life):
            # A record that was written just before may become durable just after.
            made = [event for event in own if begin + 1 < event["t"] < end]
            yield f"{life.router} made {made[0]['id']} at {run.at(made[0]['t'])}" if made else None


def an_overloaded_router_seals_nothing_soon_after_a_record(run):
    for life in run.all_lives():
        for begin, end in overloads(life):
            records = [event["t"] for event in life.all("stored") if begin < event["t"] < end]
            seals = [event["t"] for event in life.all("epoch") if begin < event["t"] < end]
            # A record is dated when it is durable, which under overload may be a second after it came.
            early = [t for t in seals if any(DATING_ERROR_S < t - record < QUIET_S - 1 for record in records)]
            if records:
                yield f"{life.router} sealed at {run.at(early[0])}" if early else None


def live_links(life, t):
    states = {e["routers"][1]: e["event"] for e in life.events if e["event"] in ("link_up", "link_down") and e["t"] <= t}
    return sorted(neighbour for neighbour, state in states.items() if state == "link_up")


def a_router_with_a_full_disk_holds_each_verdict_or_has_no_links(run):
    for router in run.correct:
        for full in run.faults_of(router, ["disk_full"]):
            for verdict, t in first_seen(run).items():
                if is_blame(verdict) and full.t < t < full.until - DELTA_S:
                    links = live_links(run.life_at(router, t + DELTA_S), t + DELTA_S)
                    problem = f"{router} lacked {verdict} at {run.at(t + DELTA_S)}, yet was linked to {links}"
                    yield problem if links and not covers(run.held(router, t + DELTA_S), verdict) else None


def a_router_that_cannot_store_gives_an_alarm(run):
    for router in run.correct:
        for full in run.faults_of(router, ["disk_full"]):
            if any(full.t < t < full.until - DELTA_S for t in first_seen(run).values()):
                life = run.life_at(router, full.t)
                told = any(full.t <= e["t"] <= full.until for e in life.all("alarm"))
                stored = any(full.t < e["t"] < full.until - DELTA_S for e in life.all("stored"))
                yield None if told or stored else f"{router} said nothing of its full disk from {run.at(full.t)}"


def an_overload_needs_more_than_f_starved_routers(run):
    """And it ends with them: while it lasts, no excuse is held against anyone."""
    f = run.scenario.get("protocol", {}).get("max_compromised", 3)
    for life in run.all_lives():
        for begin, end in overloads(life):
            times = (begin, min(end, life.events[-1]["t"]))
            wrong = [t for t in times if len(run.starved(t - QUIET_S, t) | run.compromised) <= f]
            yield f"{life.router} was overloaded at {run.at(wrong[0])}" if wrong else None
