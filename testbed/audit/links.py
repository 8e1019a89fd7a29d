"""What the documents say of links that fail, and of the routes that an ingress chooses."""

import re

from record import STOPS, is_blame, is_congestion, is_crossed_by, named_in
from strain import live_links

SILENCE_S = 1  # an idle link may be silent for 0.9 s, and a slow neighbour earns four dead times
INFLICTING_S = 1  # a fault is known only to within the time that it took to inflict
SETTLING_S = 15  # no document bounds a first hold-down


def correct_links(run):
    return [(a, b) for ends in run.links if not set(ends) & run.compromised for a, b in (ends, ends[::-1])]


def a_broken_link_is_soon_down(run):
    for fault in run.faults:
        t = fault.t + INFLICTING_S + SILENCE_S
        for router, neighbour in correct_links(run):
            is_stopped = any(stop.touches(fault.t, t) for stop in run.faults_of(router, STOPS))
            if fault.kind != "disk_full" and fault.breaks(router, neighbour) and t < fault.until and not is_stopped:
                is_up = neighbour in live_links(run.life_at(router, t), t)
                yield f"{router} still had {neighbour} up at {run.at(t)}" if is_up else None


def no_sound_link_goes_down(run):
    """Whatever attackers send. A router that steps its clock begins every session anew, and gives an alarm."""
    steps = [(router, e["t"]) for router, e in run.events("alarm") if "clock was stepped" in e["detail"]]
    for router, event in run.events("link_down"):
        ends, t = set(event["routers"]), event["t"]
        if t < run.start or t > run.end or ends & run.compromised:
            continue
        faults = [fault for fault in run.faults if fault.touches(t - SILENCE_S - INFLICTING_S, t + INFLICTING_S)]
        struck = any(f.breaks(*ends) or f.kind in ("starve", "impair") and ends & f.routers for f in faults)
        stepped = any(name in ends and abs(t - at) <= SILENCE_S for name, at in steps)
        yield None if struck or stepped else f"{router} lost {event['routers'][1]} at {run.at(t)}: {event.get('detail')}"


def a_mended_link_comes_back_by_itself(run):
    t = run.end - SILENCE_S
    for router, neighbour in correct_links(run):
        if not any(f.touches(t - SETTLING_S, t) and f.breaks(router, neighbour) for f in run.faults):
            yield None if neighbour in live_links(run.life_at(router, t), t) else f"{router} ended without {neighbour}"


def routes_are_simple_and_follow_certified_links(run):
    links = [set(ends) for ends in run.links]
    for router, move in run.events("moved"):
        if route := move.get("route"):
            is_sound = route[0] == router and len(set(route)) == len(route)
            is_sound = is_sound and all(set(ends) in links for ends in zip(route, route[1:]))
            yield None if is_sound else f"{router} chose {route} at {run.at(move['t'])}"


def moves_amid(run, kind):
    """Each move of a router that held such verdicts, whether it crosses one, and the routers that a clean route avoids."""
    for router, move in run.events("moved"):
        route, t = move.get("route"), move["t"]
        held = {verdict for verdict in run.held(router, t - 0.001) if not is_congestion(verdict)}
        if route and (verdicts := [verdict for verdict in held if verdict.startswith(kind)]):
            ends_are_clear = not any({route[0], route[-1]} == named_in(verdict) for verdict in held if not is_blame(verdict))
            crosses = ends_are_clear and any(is_crossed_by(verdict, route) for verdict in verdicts)
            yield move, crosses, set().union(*map(named_in, held)) - {route[-1]}


def needless_crossing(run, move, crosses, suspects):
    route, t = move["route"], move["t"]
    had_better = crosses and route[-1] in run.reachable(route[0], t - SETTLING_S, t, suspects)
    return f"{route[0]} chose {route} at {run.at(t)}" if had_better else None


def a_lossy_link_is_a_last_resort(run):
    for move, crosses, suspects in moves_amid(run, "lossy:"):
        yield needless_crossing(run, move, crosses, suspects)


def is_fleeing_loss(run, move):
    lost = re.search(r"lost ([\d.]+)%", move.get("detail", ""))
    return move.get("for_load") and run.overflows(move["t"]) and lost and float(lost[1]) > 0


def an_unstable_link_has_a_price(run):
    """The price is finite, but above any sum of link costs. Only a bucket that is losing packets on full links may pay it."""
    for move, crosses, suspects in moves_amid(run, "unstable:"):
        if not is_fleeing_loss(run, move):
            yield needless_crossing(run, move, crosses, suspects)
