"""What the documents say of routers that are short of CPU or of disk."""

import math

from record import DELTA_S, SEAL_WAIT_S, covers, is_blame
from verdicts import first_seen

LARGEST_SKEW_S = 0.75  # docs/reference/protocol.md, "Clocks"


def lags(life):
    for begin in life.all("lagging"):
        yield begin["t"], min((e["t"] for e in life.all("relieved") if e["t"] > begin["t"]), default=math.inf)


def a_lagging_router_gives_records_the_whole_wait(run):
    """Its epochs show how long it has waited, unless a clock has been stepped."""
    for life in run.all_lives():
        for begin, end in lags(life):
            if not any(fault.kind == "clock_step" and fault.t <= begin for fault in run.faults):
                seals = [event for event in life.all("epoch") if begin < event["t"] < end]
                early = [seal["t"] for seal in seals if seal["t"] - seal["epoch"] < SEAL_WAIT_S - LARGEST_SKEW_S]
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
