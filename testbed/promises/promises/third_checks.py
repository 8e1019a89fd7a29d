"""One check for each row of THIRD-LIST.md."""

import re
from collections.abc import Iterator
from typing import Any

from checks import CHECKS, DELTA_S, answer, blame, count, owed_blame, promise
from record import FAILURES, Record, kind, links_of
from second_checks import Cases, Note, demanded, stream_of

EARLIER = [1, 2, 5, 8, 9, *range(11, 14), *range(15, 22), 24, 25, 26, 30, 39, 40, 55, 65, 66]  # judge these plays too
ROWS = range(125, 142)
TCP_TO_Y_MBPS = 0.5  # the transfers `file`
UPGRADES = ["upgrade", "upgrade_by_reboot", "crash_back"]


def away(r: Record, since: float, until: float) -> set[str]:
    """The routers that were dead or stood still for all of that time."""
    return {router for fault in r.during(until, since, ["crash", "pause"]) for router in fault["routers"]}


def calm(r: Record, request: Note, seconds: float) -> bool:
    return not r.during(request["t"] - seconds, request["until"] + 0.1, FAILURES) and not any(
        request["t"] - seconds < order["t"] < request["until"] for order in r.notes("order"))


def owed_convictions(r: Record, t: float) -> set[str]:
    return {each for each in owed_blame(r, t) if kind(each) == "convicted"}


@promise(125)
def edge_fails_closed(r: Record) -> Cases:
    for note in r.notes("leaks"):
        yield not note["packets"], f"{note['packets']} packets took {note['router']}'s default route"
    for note in r.notes("leaks on purpose", router="a"):
        yield note["packets"] > 0, "the rig's fault: its counter saw no leak without the discard routes"


@promise(126)
def probes_name_only_the_box(r: Record) -> Cases:
    if r.requests("probes"):
        alarms = (event["detail"].partition(" loses probes") for event in r.said("alarm"))
        named = {link for link, is_about_probes, _ in alarms if is_about_probes}
        yield named == ({"p3 > q3"} if r.notes("box") else set()), f"the alarms name {named}"


@promise(127)
def cases_are_true(r: Record) -> Cases:
    for request, case in zip(r.requests("probes"), r.requests("case")):
        link = request["link"]
        counts = re.findall(r"(\d+) probes sent, (\d+) arrived", request["out"])
        yield bool(counts) and answer(case, "valid") is True, f"{link}: {request['out']} {request['err']}"
        lost = int(counts[0][0]) - int(counts[0][1]) if counts else 0
        if link == ["p3", "q3"] and r.notes("box"):
            dropped = r.notes("box")[0]["dropped"]
            yield 0 < 0.7 * dropped <= lost <= dropped, f"{lost} lost, and {dropped} dropped"
        elif not any(frozenset(link) in r.failed_links(fault) for fault in r.notes("fault", kind="cut")):
            yield not lost, f"{link}, a sound wire: {counts}"


@promise(128)
def trace_is_true(r: Record) -> Cases:
    for request in r.requests("trace"):
        way = answer(request, "routers") or []
        if request["status"] == 0:
            barred = away(r, request["t"] - DELTA_S, request["until"])
            barred |= {each.split(":")[1] for each in owed_convictions(r, request["t"] - DELTA_S)}
            ok = way[:1] + way[-1:] == ["a", "y"] and links_of(way) <= r.links and not barred & set(way)
            if request["until"] < r.notes("order")[0]["t"]:
                ok = ok and way == ["a", "p1", "q1", "y"]
            yield ok, f"{way} at {r.when(request['t'])}, where {barred} were out"
        elif calm(r, request, 5):
            yield False, f"status {request['status']} at {r.when(request['t'])}: {request['err']}"


@promise(129)
def whatif_is_true(r: Record) -> Cases:
    true = sum(s.spec["pps"] * (s.spec["size"] + 28) * 8e-6 for s in r.streams if "y" in s.ends) + TCP_TO_Y_MBPS
    for request in r.requests("whatif"):
        if away(r, request["t"] - 0.1, request["until"]) & set("abyz"):
            yield request["status"] == 3, f"status {request['status']} at {r.when(request['t'])}, with an edge away"
        elif request["t"] > r.zero + 10 and calm(r, request, 8):
            lost = sum(each["lost_mbps"] for each in answer(request, "losses") or [])
            yield (request["status"] != 3 and 0.75 < lost / true < 1.25,
                   f"status {request['status']} and {lost} Mbit/s at {r.when(request['t'])}, where {true:.2f} are sent")


@promise(130)
def diff_is_true(r: Record) -> Cases:
    """The new cost is q4's and q1's. Only q4 is given its files."""
    for request in r.requests("diff"):
        [made], [loaded] = r.notes("fault", kind="new files"), r.notes("fault", kind="reload")
        if not r.during(request["t"], request["until"], ["new files", "reload"]):
            behind = set() if request["t"] < made["t"] else {"q1", "q4"} if request["t"] < loaded["t"] else {"q1"}
            equal, differs, unknown = (set(answer(request, key) or []) for key in ("equal", "differs", "unknown"))
            ok = differs == behind - unknown and not equal & (behind | away(r, request["t"] - 0.1, request["until"]))
            ok = ok and equal | differs | unknown == set(r.routers)
            ok = ok and not (unknown - r.attackers and calm(r, request, 8))
            yield (ok and request["status"] == (3 if unknown else 1 if differs else 0),
                   f"status {request['status']} at {r.when(request['t'])}: {differs} differ, {unknown} unknown")


@promise(131)
def waits_for_resume(r: Record) -> Cases:
    yield from demanded(r, 131)
    for during in r.notes("fault", kind="must_wait"):
        for request in r.requests("poll"):
            if during["t"] < request["t"] and request["until"] < during["until"]:
                yield request["status"] == 3, f"{request['routers']} answered at {r.when(request['t'])}"


@promise(132)
def seals_wait(r: Record) -> Cases:
    for event in r.said("epoch") if r.name not in UPGRADES else []:  # 0.3.0 waited for 3 s
        yield event["t"] - event["epoch"] >= 19.9, f"{event['by']} sealed after {event['t'] - event['epoch']:.2f} s"


@promise(133)
def journal_keeps_verdicts(r: Record) -> Cases:
    if r.name == "blackout":
        yield len(r.notes("spoiled")) >= len(r.routers) // 2, "the rig's fault: it found no journals to spoil"
    if r.requests("alone"):
        yield from CHECKS[12](r)


@promise(134)
def short_stall_is_free(r: Record) -> Cases:
    yield from demanded(r, 134)


@promise(135)
def hung_thread_is_a_failure(r: Record) -> Cases:
    if any("thread" in fault for fault in r.faults):
        with_thread = sum(r.notes("threads")[0]["control"].values())
        yield with_thread == len(r.routers), f"the rig's fault: only {with_thread} routers had a control thread"
        for verdict, event in r.verdicts().items():
            if not r.attackers & set(verdict.split(":")):
                yield (kind(verdict) in ("unstable", "congested"),
                       f"{verdict} at {r.when(event['t'])}: {event.get('detail')}")


@promise(136)
def floods_cost_nothing(r: Record) -> Cases:
    yield from demanded(r, 136)
    for note in r.notes("program") if r.name == "floods" else []:
        yield note["status"] is None, f"the rig's fault: a flood ended early: {note['words']}"
    for request in r.requests("reload"):
        yield request["status"] == 0, f"a reload at {r.when(request['t'])}: {request['err']}"


@promise(137)
def page_needs_its_login(r: Record) -> Cases:
    for request in r.requests("stranger"):
        yield request["out"] == "This page needs a login.\n\n401", f"{request['words'][-1]}: {request['out'][-80:]}"
    for request in r.requests("page"):
        yield request["out"].endswith("\n200"), f"at {r.when(request['t'])}: {request['out'][-80:]}"


@promise(138)
def page_is_true(r: Record) -> Cases:
    for request in r.requests("page"):
        shown = set(re.findall(r'"((?:convicted|accused):[\w:]+)"', request["out"]))
        is_just = all(r.attackers & set(each.split(":")) for each in shown)
        yield is_just and owed_convictions(r, request["t"] - 2 * DELTA_S) <= shown, f"{shown} at {r.when(request['t'])}"


def stock(r: Record, stage: str, subject: str) -> Iterator[Note]:
    return (each for each in r.requests("stock", stage=stage, subject=subject) if each["routers"] != ["p1"])


def kept(r: Record, stage: str) -> dict[str, Any]:
    found: dict[str, Any] = {}
    for request in stock(r, stage, "exclusions"):
        found[f"{request['routers']} blame"] = blame(each["id"] for each in answer(request, "exclusions") or [])
    for request in stock(r, stage, "orders"):
        found[f"{request['routers']} orders"] = sorted((each["kind"], each["routers"], each["reason"])
                                                       for each in answer(request, "orders") or [])
    for request in stock(r, stage, "metrics"):
        drains = re.findall(r"^tallymesh_(?:link_)?drained.* 1$", request["out"], re.M)
        found[f"{request['routers']} drains"] = sorted(drains)
    for request in stock(r, stage, "explain"):
        stories = answer(request, "verdicts") or []
        harm = [harm for each in stories if each["verdict"] == "convicted" for harm in each["harm"]]
        found["hurt"] = {each["customer"] for each in harm}, sum(each["dropped"] for each in harm)
    return found


@promise(139)
def upgrade_keeps_all(r: Record) -> Cases:
    yield from demanded(r, 139)
    before = kept(r, "old")
    if before:
        held = [before["['a'] blame"], before["['a'] orders"], before["['q3'] drains"], before["['p4'] drains"]]
        yield all(held) and all(before["hurt"]), f"the rig's fault: there was too little to keep: {held}"
    for stage in ("new", "reloaded", "wiped", "back", "again") if before else []:
        after = kept(r, stage)
        for key, value in before.items():
            yield after.get(key) == value, f"{stage}: {key} was {value}, and is {after.get(key)}"
    for old in stock(r, "old", "files"):
        for new in stock(r, "reloaded", "files"):
            sums = set(old["out"].splitlines())
            yield bool(sums) and sums <= set(new["out"].splitlines()), "an evidence file changed"
    for request in r.requests("diff at last"):
        yield len(answer(request, "equal") or []) == 11, request["out"]


@promise(140)
def counts_are_kept(r: Record) -> Cases:
    """0.3.0 cannot read the later counts, and must then say so."""
    for request in r.requests("stock", subject="customer"):
        sent, lost = map(sum, zip(*(count(stream_of(r, name), 0, request["t"]) for name in ("acme", "acme-later"))))
        told_sent, told_lost, unreported = (answer(request, key) or 0 for key in ("sent", "lost", "unreported"))
        if request["stage"] != "back" or request["status"] != 3:
            yield (told_sent == sent and told_lost <= lost <= told_lost + unreported,
                   f"{request['stage']}: told {told_sent}, {told_lost} and {unreported}; true {sent} and {lost}")


@promise(141)
def drains_are_free(r: Record) -> Cases:
    yield from demanded(r, 141)
