"""One check for each row of SECOND-LIST.md that has a play.

A row's cases are what its plays have demanded of it by number, and what the function of its name here yields.
"""

import json
import re
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import more_checks  # noqa: F401
from checks import CHECKS, DELTA_S, FLIGHT_S, HARM, MINUTE, OUTAGE_S, answer, blame, count, excluded_during, gaps
from checks import hit_acme, metric, owed_blame
from clients import GOT
from record import Record, covered, kind, named

# The limits. All were taken from the documents and the targets before any record was judged.
F = 2  # the rig's max_compromised
PEAK_PPS = 20_000  # the brief
FAILOVER_S = 0.075
WITHIN = 0.01  # of a customer's packets: the error of an ingress's count, and what a small customer may lose
REORDERED = 0.005
SHARE = 0.4  # of a link, for each of two ingresses that want more than half
BUSY, QUIET = 250_000, 25_000  # bytes a second on a wire: acme sends 300,000, and bolt or cove 30,000

Cases = Iterator[tuple[bool, str]]
Note = dict[str, Any]
Check = Callable[[Record], Cases]

RIGHT_ANSWERS = {1, *range(11, 18), 19, *range(24, 29), 39, 40, 55}
FROZEN = set(CHECKS)
FURTHER: dict[str, Check] = {}


def further(check: Check) -> Check:
    return FURTHER.setdefault(check.__name__, check)


def stream_of(r: Record, name: str) -> SimpleNamespace:
    return next(stream for stream in r.streams if stream.name == name)


def frozen_rows(r: Record, rows: Iterable[int]) -> Cases:
    for row in sorted(rows):
        cases = 0
        for ok, text in CHECKS[row](r):
            cases += 1
            if not ok:
                yield False, f"row {row}: {text}"
        if cases:
            yield True, ""


def alarms(r: Record, router: str, since: float = 0) -> str:
    return " ".join(event["detail"] for event in r.said("alarm", by=router, since=since))


# What plays demand


def as_expected(r: Record, request: Note) -> Cases:
    statuses = {"refused": [1, 2, 3], "any": [0, 3]}.get(request["wanted"], [request["wanted"]])
    text = request["out"] + request["err"]
    yield (request["status"] in statuses and bool(re.search(request["says"], text, re.S)),
           f"`{' '.join(request['words'])[-70:]}` at {r.when(request['t'])} gave {request['status']}: {text[-200:]!r}")


def all_arrive(r: Record, during: Note) -> Cases:
    since, until = during["t"], during["until"] - FLIGHT_S
    counts = [(stream, *count(stream, since, until)) for stream in r.streams]
    yield any(sent for _, sent, _ in counts), f"the rig's fault: nothing was sent from {r.when(since)}"
    for stream, sent, lost in counts:
        late = sum(since <= t < until for t in stream.reordered) if during.get("in_order") else 0
        if sent:
            yield not lost and not late, f"{stream.name}: {lost} lost, {late} reordered of {sent} from {r.when(since)}"


def no_harm(r: Record, during: Note) -> Cases:
    yield from all_arrive(r, during)
    forbidden = ["excluded"] + (["link_down"] if during["spared"] == "all" else [])
    for event in r.said(*forbidden, since=during["t"], until=during["until"]):
        yield False, f"{event['by']}: {event['event']} {event['routers']} at {r.when(event['t'])}"


def demanded(r: Record, row: int) -> Cases:
    for request in r.requests("expected", row=row):
        yield from as_expected(r, request)
    for during in r.notes("fault", kind="harmless", row=row):
        yield from no_harm(r, during)
    for during in r.notes("fault", kind="must_carry", row=row):
        yield from all_arrive(r, during)
    for during in r.notes("fault", kind="must_seal", row=row) + r.notes("fault", kind="must_wait", row=row):
        for router in during["routers"]:
            seals = r.seals_of(router, during["t"], during["until"])
            waits = not seals and "tally resume" in alarms(r, router, during["t"])
            yield (waits if during["kind"] == "must_wait" else bool(seals),
                   f"{router} sealed {len(seals)} epochs from {r.when(during['t'])}; it waited with an alarm: {waits}")
            if during["kind"] == "must_seal":
                yield (any(seal["t"] <= during["until"] for seal in seals),
                       f"{router} made no seal from {r.when(during['t'])} to {r.when(during['until'])}"
                       + (r.cause_of_gap(router, during["until"]) if seals else ""))
    for note in r.notes("wires", row=row):
        if note["t"] > r.notes("traffic")[0]["until"]:
            yield False, "the rig's fault: the play has outlasted its traffic"
        rate = note["bytes_per_s"]
        yield (rate > BUSY if note["used"] else rate < QUIET,
               f"{note['router']} sent {rate:.0f} bytes a second to {note['neighbours']} at {r.when(note['t'])}")


# Faults at peak load


def load_was_peak(r: Record) -> Cases:
    for traffic in r.notes("traffic") if r.name in ("peak", "turmoil") else []:
        pps = sum(len(stream.sent) for stream in r.streams if stream.ends[0] == "a") / (traffic["until"] - r.zero)
        yield pps >= PEAK_PPS, f"the rig's fault: its clients sent only {pps:.0f} packets a second"
        yield "convicted:p1" in r.verdicts(), "p1 was not convicted, so there was no blame to lose"


@further
def peak_costs_no_right_answer(r: Record) -> Cases:
    if r.name == "peak":
        yield from load_was_peak(r)
        yield from frozen_rows(r, RIGHT_ANSWERS)


@further
def peak_costs_only_time(r: Record) -> Cases:
    yield from frozen_rows(r, FROZEN - RIGHT_ANSWERS if r.name == "peak" else [])


@further
def nothing_costs_a_right_answer(r: Record) -> Cases:
    if r.name != "peak":
        yield from load_was_peak(r)
        yield from frozen_rows(r, RIGHT_ANSWERS - ({16} if r.requests("lapsed") else set()))


@further
def confirmed_orders_last(r: Record) -> Cases:
    """Also one that only its own router has stored, behind a cut."""
    confirmed = [each for each in r.requests("order") if each["status"] == 0 or "too few are known" in each["err"]]
    for request in r.requests("orders"):
        held = [sorted(row["routers"]) for row in answer(request, "orders") or []]
        for order in confirmed:
            yield (sorted(order["link"].split("-")) in held,
                   f"{request['routers'][0]} lacks what {order['routers'][0]} confirmed at {r.when(order['t'])}")


def answered(r: Record) -> list[Note]:
    return [request for request in r.requests("poll") if request["status"] == 0]


@further
def answers_are_right_or_refused(r: Record) -> Cases:
    for request in answered(r):
        shown = {row["id"] for row in answer(request, "exclusions") if row["verdict"] != "unproven"}
        owed = {verdict for verdict in owed_blame(r, request["t"] - DELTA_S) if kind(verdict) == "convicted"}
        ok = all(covered(each, shown) for each in owed) and all(r.attackers & set(named(each)) for each in blame(shown))
        yield ok, f"{request['routers'][0]} showed {shown} at {r.when(request['t'])}, where {owed} stood"


@further
def answers_say_who_and_when(r: Record) -> Cases:
    for request in answered(r):
        since, until = request["t"], request["until"]
        signers = {row["router"] for row in answer(request, "signed_by")}
        running = {life["router"] for life in r.lives if life["t"] <= until and since <= life["until"]}
        running = running.difference(*(fault["routers"] for fault in r.during(until, since - FLIGHT_S, ["pause"])))
        age = since - answer(request, "as_of")
        yield (len(signers) > F and signers <= running and since - until - 1 <= age <= 1,
               f"at {r.when(since)} {sorted(signers)} signed, as of {age:.1f} s before, and {sorted(running)} ran")


@further
def no_packet_arrives_twice(r: Record) -> Cases:
    for stream in r.streams if r.name in ("peak", "turmoil", "failover") else []:
        yield not stream.surplus, f"{stream.name} got {stream.surplus} packets twice"


# Verdicts


@further
def rebooted_mesh_waits(r: Record) -> Cases:
    for during in r.notes("fault", kind="must_wait", row=68):
        held = r.held("a", during["until"])
        yield any("p1" in named(verdict) for verdict in blame(held)), f"while it waited, a came to hold only {held}"


@further
def nothing_lifts_unasked(r: Record) -> Cases:
    for request in r.requests("higher f"):
        yield from as_expected(r, request | {"wanted": 2, "says": "--uphold"})
        yield "convicted:p1" in r.held("a", request["until"]), "the conviction fell all the same"


@further
def no_conviction_falls_in_silence(r: Record) -> Cases:
    for request in r.requests("lapsed"):
        router = request["routers"][0]
        started = max(life["t"] for life in r.lives if life["router"] == router and life["t"] < request["t"])
        yield metric(request, "tallymesh_lapsed") == [1], f"{router}'s metrics show no lapse"
        yield "p1 is lapsed" in alarms(r, router, started), f"{router} raised no alarm"
    for request in r.requests("higher f"):
        again = [r.when(t) for t in r.harm["p1"] if t > request["t"] and hit_acme(r, "p1", t)]
        yield not again, f"p1 harmed acme again at {again}"


@further
def explain_names_the_victim(r: Record) -> Cases:
    for request in r.requests("hurt"):
        convictions = [row for row in answer(request, "verdicts") or [] if row["verdict"] == "convicted"]
        harm = [harm for row in convictions for harm in row["harm"]]
        hurt, told = {each["customer"] for each in harm}, sum(each["altered"] + each["dropped"] for each in harm)
        lost = count(stream_of(r, "acme"), r.notes("order")[0]["t"], request["t"])[1]
        yield hurt == {"acme"} and 0 < told <= lost, f"{hurt} are said to have lost {told}, and acme lost {lost}"


@further
def clear_lifts_all_but_blame(r: Record) -> Cases:
    for request in r.requests("to be cleared"):
        left = [row["remaining_s"] for row in answer(request, "exclusions") or []]
        yield max(left, default=0) > 10, f"the rig's fault: with {left} s left, the verdict would have ended anyway"


@further
def time_left_is_true(r: Record) -> Cases:
    for request in r.requests("time left"):
        for row in answer(request, "exclusions") or []:
            ends = [event["t"] for event in r.said("readmitted", since=request["t"]) if event["id"] == row["id"]]
            left = min(ends + [r.end]) - request["t"]
            yield (abs(left - row["remaining_s"]) <= DELTA_S,
                   f"{row['id']} showed {row['remaining_s']} s left, and ended after {left:.0f} s")


# Hosts and planned work


@further
def no_packet_reaches_the_wrong_customer(r: Record) -> Cases:
    yield from frozen_rows(r, [24] if r.name == "tenants" else [])


@further
def capacity_changes_safely(r: Record) -> Cases:
    for during in r.notes("fault", kind="new_capacity"):
        yield from excluded_during(r, during)
        yield not r.said("link_down", until=during["until"]), "a link went down"
        longest = max((until - since for since, until in gaps(stream_of(r, "small"))), default=0)
        yield longest <= OUTAGE_S, f"small was out for {longest:.1f} s"
        for request, is_wide in zip(r.requests("new capacity"), [False, True, False, False]):
            sent, lost = count(stream_of(r, "heavy"), request["t"] - 20, request["t"] - 1)
            yield (lost < HARM * sent if is_wide else 0.7 * sent < lost < 0.9 * sent,
                   f"10 Mbit/s on {100 if is_wide else 2} lost {lost} of {sent} before {r.when(request['t'])}")


@further
def slow_disk_costs_nothing(r: Record) -> Cases:
    for note in r.notes("slow syncs"):
        yield note["count"] > 10 * len(r.routers), f"the rig's fault: only {note['count']} syncs were slow"


@further
def egress_guards_its_wires(r: Record) -> Cases:
    for tries, request in enumerate(r.requests("egress"), 1):  # its counts outlast a flush
        counted = re.search(rf'packets {5 * tries} bytes \d+ drop comment "would fill', request["out"])
        yield bool(counted), "the firewall did not count the five pings"


@further
def small_mtu_is_named(r: Record) -> Cases:
    for _ in r.notes("fault", kind="harmless", row=81):
        yield "MTU of 1400" in alarms(r, "p1"), f"p1's alarms: {alarms(r, 'p1')!r}"


@further
def rollout_and_rollback_are_free(r: Record) -> Cases:
    for during in r.notes("fault", kind="rollout"):
        yield from excluded_during(r, during)
        yield from CHECKS[44](r)


@further
def complaint_has_an_answer(r: Record) -> Cases:
    for request in r.requests("complaint") + r.requests("complaint after a cut"):
        counts = [count(stream_of(r, name), 0, request["t"]) for name in ("acme", "acme-later")]
        sent, lost = sum(each[0] for each in counts), sum(each[1] for each in counts)
        told = {key: answer(request, key) or 0 for key in ("sent", "lost", "unreported")}
        most = told["lost"] + (told["unreported"] if "cut" in request["tag"] else 0)
        ok = max(abs(told["sent"] - sent), told["lost"] - lost, lost - most) <= WITHIN * sent
        yield ok, f"acme lost {lost} of {sent} by {r.when(request['t'])}, and is told {told}"
        places = [(row["cause"], row["place"]) for row in answer(request, "losses") or []]
        yield places[:1] == [("congestion", ["p1", "q1"])], f"its loss is placed at {places}"
    for request in r.requests("customer"):
        sent, lost = count(stream_of(r, "acme"), 0, request["t"])
        shown = sum(map(int, re.findall(r'_lost_packets_total\{customer="acme".*\} (\d+)', request["out"])))
        yield abs(shown - lost) <= WITHIN * sent, f"acme lost {lost}, and the metrics show {shown}"


@further
def dry_run_is_dry(r: Record) -> Cases:
    for dry, real in zip(r.requests("dry run"), r.requests("real run")):
        yield (answer(real, "changed") == r.routers and json.loads(dry["out"] or "{}") == json.loads(real["out"]),
               f"the dry run said {dry['out']!r}, and the real one {real['out']!r}")


# Links


@further
def circuit_may_fail(r: Record) -> Cases:
    for request in r.requests("circuits"):
        up = len(re.findall(r'^tallymesh_circuit_up\{neighbor="q1".*\} 1$', request["out"], re.M))
        yield up == request["up"], f"{up} circuits are shown as up at {r.when(request['t'])}"


@further
def failover_is_quick(r: Record) -> Cases:
    for during in r.notes("fault", kind="failover"):
        since, until = during["t"] - FLIGHT_S, during["t"] + 2
        yield from all_arrive(r, {"t": since, "until": until, "in_order": True})
        for number, stream in enumerate(r.streams):
            receipts = GOT.iter_unpack((r.folder / f"{stream.ends[1]}.got").read_bytes())
            times = [since, *(t for t, index, _, _ in receipts if index == number and since <= t <= until), until]
            gap = max(later - t for t, later in zip(times, times[1:]))
            yield gap <= FAILOVER_S, f"{stream.name} got nothing for {gap:.3f} s after {r.when(since)}"


@further
def full_link_is_shared(r: Record) -> Cases:
    for during in r.notes("fault", kind="surges"):
        counts = {name: count(stream_of(r, name), during["t"], during["until"]) for name in ("small", "acme", "rival")}
        sent, lost = counts.pop("small")
        yield lost <= WITHIN * sent, f"small lost {lost} of {sent}"
        carried = {name: sent - lost for name, (sent, lost) in counts.items()}
        yield min(carried.values()) >= SHARE * sum(carried.values()), f"the link carried {carried}"


@further
def detours_keep_order(r: Record) -> Cases:
    for during in r.notes("fault", kind="needs_detours"):
        yield from excluded_during(r, during)
        for stream in r.streams:
            late, (sent, lost) = len(stream.reordered), count(stream, during["t"] + MINUTE, during["until"])
            yield late <= REORDERED * len(stream.sent), f"{stream.name}: {late} of {len(stream.sent)} were reordered"
            yield lost < HARM * sent, f"{stream.name} lost {lost} of {sent} after the first minute"


# The list


def check_of(row: int, name: str) -> Check:
    more = FURTHER.pop(name, None)

    def check(r: Record) -> Cases:
        yield from demanded(r, row)
        yield from more(r) if more else []

    check.__name__ = name
    return check


TABLE = (Path(__file__).parent.parent / "SECOND-LIST.md").read_text()
CHECKS.update({int(row): check_of(int(row), name) for row, name in re.findall(r"^\| (\d+) .*`(\w+)` \|$", TABLE, re.M)})
UNTRIED = {int(row): "see " + ", ".join(re.findall(r"\(\.\./\.\./(.*?)\)", places))
           for row, places in re.findall(r"^\| (\d+) .* untried: (.*)$", TABLE, re.M)}
assert not FURTHER, f"SECOND-LIST.md lacks {list(FURTHER)}"
