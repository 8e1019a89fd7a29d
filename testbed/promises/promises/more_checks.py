"""checks.py continued: rows 30 to 56, on faults and on the operator's work."""

import re
from collections import Counter

from checks import CRASH_S, DOWN_S, GRACE_S, MINUTE, RETURN_S, all_come_to_hold, answer, blame, convicts, count, excluded_during, excludes, listed, metric, must_succeed, promise, routes
from record import FAILURES, covered, kind, links_of, named

# Faults


@promise(30)
def one_failure_is_free(r):
    if r.attackers or r.during(0, r.end, ["full", "bad_wire", "starved"]):
        return
    yield from [(True, "")] * len(r.during(0, r.end, FAILURES))
    for verdict, event in r.verdicts().items():
        faults, routers = r.during(0, event["t"], FAILURES), named(verdict)
        cuts = Counter(link for fault in faults if fault["links"] for link in r.failed_links(fault))
        own = Counter(router for fault in faults if not fault["links"] for router in fault["routers"])
        links = links_of(routers) or {link for link in r.links if routers[0] in link}
        yield any(cuts[link] + own[end] > 1 for link in links for end in link), f"{verdict} at {r.when(event['t'])}, though nothing in it had failed twice"


@promise(31)
def crash_costs_little(r):
    for fault in r.notes("fault", kind="crash"):
        if len(fault["routers"]) == 1 and r.during(fault["t"] - GRACE_S, fault["t"] + GRACE_S) == [fault]:
            for stream in r.streams:
                sent, lost = count(stream, fault["t"] - 0.1, fault["t"] + GRACE_S)
                if sent and fault["routers"][0] not in stream.ends:
                    cost = lost / stream.spec["pps"]
                    yield cost <= CRASH_S, f"the crash of {fault['routers'][0]} at {r.when(fault['t'])} cost {stream.name} {cost:.2f} s"


def link_is_up(r, router, neighbour, t):
    began = max([life["t"] for life in r.lives if life["router"] == router and life["t"] <= t], default=0)
    events = [event for event in r.said("link_up", "link_down", by=router, since=began, until=t) if neighbour in event["routers"]]
    return bool(events) and events[-1]["event"] == "link_up"


@promise(32)
def links_fail_and_return(r):
    for fault in r.during(0, r.end, ["crash", "pause", "cut"]):
        t, until = fault["t"], fault["until"]
        for link in r.failed_links(fault):
            for router, neighbour in (sorted(link), sorted(link)[::-1]):
                running = any(life["router"] == router and life["t"] < t and t + DOWN_S < life["until"] for life in r.lives)
                if until - t > DOWN_S and running and (fault["links"] or router not in fault["routers"]):
                    yield not link_is_up(r, router, neighbour, t + DOWN_S), f"{router} still had its link to {neighbour} up 2 s after {r.when(t)}"
                if r.name != "clocks" and link in r.working_links(until + 0.01, until + RETURN_S):
                    yield link_is_up(r, router, neighbour, until + RETURN_S), f"{router}'s link to {neighbour} was still down 10 s after {r.when(until)}"


@promise(33)
def resuming_suspects_nobody(r):
    for fault in r.notes("fault", kind="pause"):
        if any(stream.ends[0] in fault["routers"] for stream in r.streams):
            moves = [f"{' '.join(event['routers'])} as {event['detail']!r}" for event in r.said("moved", by=fault["routers"][0], since=fault["t"], until=fault["until"] + 0.9)
                     if not re.search("says:|keep failing|room again|explain its", event["detail"])]  # those are for others' failures
            yield not moves, f"{fault['routers'][0]} was paused for {fault['until'] - fault['t']:.1f} s at {r.when(fault['t'])}, and then left {moves}"


@promise(34)
def probation_ends(r):
    """For links, whose probation is 30 s, or 60 s if it was doubled. The routers are asked at least 70 s after the last fault."""
    for request in r.requests("rested"):
        for verdict, event in r.verdicts().items():
            if len(named(verdict)) == 2 and event["t"] < request["t"]:
                yield verdict not in (listed(request) or []) and listed(request) is not None, f"{request['routers'][0]} still holds {verdict} at {r.when(request['t'])}"


@promise(35)
def congested_is_said_and_withdrawn(r):
    congested = {named(verdict)[0] for verdict in r.verdicts() if kind(verdict) == "congested"}
    for request in r.requests("queues"):
        yield bool(congested), "nobody said that it was congested"
        for row in answer(request, "status"):
            yield row["name"] not in congested or row["counters"]["drops"]["overflow"] > 4, f"{row['name']} was congested without dropping"
    for request in r.requests("still congested"):
        yield answer(request, "congested") == [], f"340 s after the surge: {request['out']}"


@promise(36)
def wrong_clocks_rejoin(r):
    for life in [life for life in r.lives if abs(life["clock"]) > 0.1]:
        router, t = life["router"], life["t"] + RETURN_S
        down = [other for link in r.working_links(t - 1, t) if router in link for other in link - {router} if not link_is_up(r, router, other, t)]
        yield not down, f"{router} booted at {r.when(life['t'])} with a clock {life['clock']:+.2f} s off, and 10 s later had no link to {down}"


@promise(37)
def bad_disk_is_safe(r):
    for request in r.requests("disk failing"):
        failing, up = metric(request, "tallymesh_disk_failing"), metric(request, "tallymesh_link_up")
        began = min(fault["t"] for fault in r.during(request["t"], request["t"], ["disk_full", "disk_hangs"]))
        needs_room = any(began < event["t"] < request["t"] - 3 for event in r.verdicts().values())
        alarms = r.said("alarm", by=request["routers"][0], until=request["t"] - 1)  # for a verdict that only it has
        needs_room |= any(event["t"] > began and "waits for the disk" in event["detail"] for event in alarms)
        yield failing == [1] and not (needs_room and any(up)), f"{request['routers'][0]} at {r.when(request['t'])}: disk_failing {failing}, links {up}"
    for request in r.requests("disk mended"):
        yield metric(request, "tallymesh_disk_failing") == [0], f"{request['routers'][0]} did not recover"
    for fault in r.during(0, r.end, ["disk_full", "disk_hangs"]):
        for link in r.failed_links(fault) & r.working_links(fault["until"] + 0.01, fault["until"] + RETURN_S):
            yield link_is_up(r, *sorted(link), fault["until"] + RETURN_S), f"{sorted(link)} was down 10 s after the disk was mended at {r.when(fault['until'])}"


# The operator


@promise(38)
def convict_carries_only_its_own(r):
    yield from must_succeed(r, "convict_carries_only_its_own")
    if counts := [answer(request, "status")[0]["counters"]["packets_forwarded"] for request in r.requests("convict")]:
        yield counts[0] == counts[1], f"it forwarded {counts[1] - counts[0]} packets in 2 s"


@promise(39)
def answers_are_true(r):
    for request in r.requests("settled") + r.requests("pardoned"):
        router, shown = request["routers"][0], listed(request) or set()
        before, after = r.held(router, request["t"] - 0.1), r.held(router, request["until"] + 0.1)
        ok = shown <= before | after and all(covered(verdict, shown) for verdict in blame(before & after))
        yield ok, f"{router} shows {shown} at {r.when(request['t'])}, but its events say {after}"
    for request in r.requests("explain"):
        told = {row["routers"][0]: row for row in answer(request, "verdicts") or [] if row["verdict"] == "convicted"}
        yield sorted(told) == convicts(r, request["t"]), f"explain names {sorted(told)}"
        for router, row in told.items():
            yield all(harm["customer"] == "acme" and router not in harm["new_route"] for harm in row["harm"]), f"{router} is said to have done {row['harm']}"
        yield any(row["harm"] for row in told.values()), "explain names no victim"
    for request in r.requests("path"):
        yield bool(routes(request)) and not set(convicts(r, request["t"])) & set(sum(routes(request), [])), f"path shows {routes(request)}"


@promise(40)
def agree_is_right(r):
    for request in r.requests("agree"):
        before, after = ({each["routers"][0]: listed(each) for each in r.requests(tag, number=request["number"])} for tag in ("before agree", "after agree"))
        if before == after:
            left_out = {named(verdict)[0] for held in before.values() for verdict in held or [] if kind(verdict) == "convicted"}
            sets = [before.get(router) for router in request["routers"] if router not in left_out]
            same = all(held is not None and held == sets[0] for held in sets)
            yield request["status"] == (0 if same else 1), f"at {r.when(request['t'])} all were the same: {same}, but it gave {request['status']}: {request['out']!r}"


@promise(41)
def pardon_reaches_all(r):
    for request in r.requests("pardoned"):
        held = listed(request)
        ok = held is not None and not any(request["pardoned"] in named(verdict) for verdict in blame(held))
        yield ok, f"{request['routers'][0]} holds {held} at {r.when(request['t'])}"
    for request in r.requests("path after pardon"):
        held = {verdict for verdict in r.held("a", request["t"]) if request["pardoned"] in named(verdict)}
        ok = any(request["pardoned"] in route for route in routes(request))
        if ok or not any(kind(verdict) == "unstable" for verdict in held):
            yield ok, f"at {r.when(request['t'])} traffic has not come back to it, but takes {routes(request)}; a holds {held}"


@promise(42)
def old_key_is_dead(r):
    for request in r.requests("old key"):
        for row in answer(request, "neighbors"):
            if row["name"] == request["replaced"]:
                yield row["state"] != "up", f"{row['router']} has a link to {row['name']}'s old key"


@promise(43)
def key_change_works(r):
    for request in r.requests("replace") + r.requests("pardon", pardoned="p2"):
        yield request["status"] == 0, f"{request['words']}: {request['err']}"
    for request in r.requests("new key"):
        for row in answer(request, "neighbors") or [{"state": None, "name": "anyone"}]:
            yield row["state"] == "up", f"with its new key it has no link to {row['name']}"
    for request in r.requests("upheld"):
        yield {f"convicted:{router}" for router in request["convicted"]} <= (listed(request) or set()), f"{request['routers'][0]} holds {listed(request)}"


@promise(44)
def drained_restart_is_lossless(r):
    for fault in r.notes("fault", kind="upgrade"):
        since, until = fault["t"] - 3, fault["until"] + 2
        restarting = {each["routers"][0] for each in r.during(since - GRACE_S, until, ["upgrade"])}
        for stream in [stream for stream in r.streams if not restarting & set(stream.ends)]:
            sent, lost = count(stream, since, until)
            yield not lost, f"{stream.name} lost {lost} as {fault['routers'][0]} was drained and restarted at {r.when(fault['t'])}"
    for request in r.requests("undrained"):
        yield [row["drained"] for row in answer(request, "status") or []] == [False], f"{request['routers'][0]} came back drained"


@promise(45)
def rolling_upgrade_excludes_nothing(r):
    for fault in r.notes("fault", kind="rolling_upgrade"):
        yield from excluded_during(r, fault, fault["until"])


def undisturbed(r, fault, but=None):
    for event in r.said("link_down", "excluded", since=fault["t"], until=fault["until"]):
        yield but in event["routers"], f"{event['by']}: {event['event']} {event['routers']} at {r.when(event['t'])} ({event.get('detail')})"
    for stream in r.streams:
        sent, lost = count(stream, fault["t"], fault["until"])
        yield not lost, f"{stream.name} lost {lost} of {sent} from {r.when(fault['t'])}"


@promise(46)
def reload_is_safe(r):
    for fault in r.notes("fault", kind="reload"):
        yield from undisturbed(r, fault)
    for request in r.requests("reloaded"):
        found = metric(request, "tallymesh_config_last_reload_successful")
        yield found == [request["good"]], f"{request['routers'][0]} says {found} of a reload with {request['changes']}"


@promise(47)
def routers_come_and_go(r):
    for fault in r.notes("fault", kind="add_or_remove"):
        yield from undisturbed(r, fault, but="n")
    for request in r.requests("added") + r.requests("removed"):
        changed = re.search(r"^changed: (.*)", request["out"], re.M)
        yield bool(changed) and sorted(changed[1].split()) == ["a", "y"], f"keygen says {request['out']!r}"
    for request in r.requests("path added"):
        yield routes(request) == [["a", "n", "y"]], f"traffic takes {routes(request)}"


@promise(48)
def observing_moves_nothing(r):
    for request in r.requests("observing"):
        yield any("p1" in named(verdict) for verdict in blame(listed(request) or [])), f"{request['routers'][0]} holds {listed(request)}"
    for request in r.requests("path observing") + r.requests("path enforcing"):
        yield (routes(request) == [["a", "p1", "q1", "y"]]) == (request["tag"] == "path observing"), f"{request['tag']}: {routes(request)}"


@promise(49)
def links_are_encrypted(r):
    for request in r.requests("customer's wire"):
        yield bool(answer(request, "readable")), "the rig's fault: it cannot even read a customer's own wire"
    for request in r.requests("link"):
        yield bool(answer(request, "frames")) and answer(request, "readable") == 0, f"on a link: {request['out']} {request['err']}"


@promise(50)
def outsiders_change_nothing(r):
    for fault in r.notes("fault", kind="outsider"):
        yield from undisturbed(r, fault)
    for request in r.requests("rejects"):
        yield sum(metric(request, "tallymesh_rejects_total")) > 1000, "the rig's fault: the outsider's datagrams did not arrive"


@promise(51)
def mtu_is_as_stated(r):
    yield from must_succeed(r, "mtu_is_as_stated")


@promise(52)
def routes_are_followed(r):
    yield from must_succeed(r, "routes_are_followed")


@promise(53)
def secrets_are_guarded(r):
    yield from must_succeed(r, "secrets_are_guarded")


@promise(54)
def alerts_have_their_metrics(r):
    for request in r.requests("alerts"):
        for name in set(request["names"]) - {"tallymesh_congested"}:
            yield bool(metric(request, name)), f"there is no {name}"
        for router in convicts(r, request["t"]):
            yield f'tallymesh_convicted{{culprit="{router}"}} 1' in request["out"], f"{router} is not shown as convicted"
    for request in r.requests("dead link"):
        yield 'tallymesh_link_up{neighbor="p1"} 0' in request["out"], "the link to p1 is not shown as down"
    for request in r.requests("congested"):
        held = [verdict for verdict in r.held("b", request["t"] - 1) if kind(verdict) == "congested"]
        yield len(metric(request, "tallymesh_congested")) >= len(held), f"{held} are not all shown"


@promise(55)
def nothing_crashes_or_hangs(r):
    for death in r.notes("death"):
        ok = not death["unasked"] and death["status"] == (0 if death["signal"] == "SIGTERM" else -9)
        yield ok, f"{death['router']}, sent {death['signal']} at {r.when(death['t'])}, gave {death['status']}; it had died before: {death['unasked']}"
    for request in r.notes("request"):
        yield request["status"] in (0, 1, 2) or request["status"] == 3 and request["tag"] != "lab", f"{request['words']} gave {request['status']}"


@promise(56)
def drill_works(r):
    yield from must_succeed(r, "drill_works")
    for attack in [attack for attack in r.lab.attacks if attack["action"] == "misroute"] if r.lab else []:
        attacker = attack["routers"][0]
        yield from all_come_to_hold(r, attacker, r.harm[attacker][0], r.harm[attacker][0] + MINUTE, excludes(attacker), "excluded")
