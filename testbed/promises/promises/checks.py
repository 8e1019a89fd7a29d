"""One check for each row of PROMISES.md. A check reads a record, and yields (whether it held, what the case was) for each case."""

import json
import re
from bisect import bisect_left
from collections import Counter, defaultdict
from itertools import combinations

from record import BLAME, FAILURES, FOREVER, KNOWN, REST_OF_WAIT_S, covered, kind, links_of, named

# The limits. All were taken from the documents before the first run.
HARM, HARM_S, MINUTE = 0.02, 30, 60  # the brief
DELTA_S = 3  # protocol.md: a record crosses the mesh in this time
GRACE_S, OUTAGE_S, CRASH_S, SEAL_S, DOWN_S = 3, 3, 0.5, 15, 2  # journal/runs/promise-audit.md: the project's own limits
RETURN_S = 10  # policy.md: a hold-down of up to 6 s, and a handshake. A boot with a wrong clock is given the same
CALM_S = 10  # after any fault, before the mesh counts as calm
FLIGHT_S = 0.1  # added after the first run: a fault also hits what was sent just before it

CHECKS = {}


def promise(number):
    return lambda check: CHECKS.setdefault(number, check)


def answer(request, key):
    try:
        return json.loads(request["out"])[key]
    except (ValueError, KeyError):
        return None


def listed(request):
    """The verdicts in an answer of `tally show exclusions --json`, or None if there was no answer."""
    rows = answer(request, "exclusions")
    return None if rows is None or request["status"] != 0 else {row["id"] for row in rows}


def loaded(r, request):
    """What a router that is cut off has read from its disk. Promise 27 lets it refuse to say, and then this life's events tell."""
    shown = listed(request)
    return r.held(request["routers"][0], request["t"]) if shown is None and "caught up" in request["err"] else shown


def blame(verdicts):
    return {verdict for verdict in verdicts if kind(verdict) in BLAME}


def convicts(r, t):
    """Those that `a` held convicted, by its events."""
    return sorted(named(verdict)[0] for verdict in r.held("a", t) if kind(verdict) == "convicted")


def metric(request, name):
    return [float(value) for value in re.findall(rf"^{name}(?:{{.*}})? (\S+)$", request["out"], re.M)]


def routes(request):
    return [row["routers"] for row in answer(request, "routes") or []]


def must_succeed(r, name):
    for request in r.requests("must succeed", promise=name):
        yield request["status"] == 0, f"`{request['words'][-1]}` gave {request['status']}: {request['out'][-80:]!r} {request['err'][-80:]!r}"


def count(stream, since, until):
    """Of the packets sent in that time: how many there were, and how many were lost."""
    numbers = range(bisect_left(stream.sent, since), bisect_left(stream.sent, until))
    return len(numbers), len(stream.lost.intersection(numbers))


def gaps(stream):
    """The times from the first to the last of each run of lost packets."""
    starts = sorted(number for number in stream.lost if number - 1 not in stream.lost)
    ends = sorted(number for number in stream.lost if number + 1 not in stream.lost)
    return [(stream.sent[first], stream.sent[last]) for first, last in zip(starts, ends)]


def seconds(r, stream):
    return [r.zero + second for second in range(int(stream.sent[0] - r.zero + 0.5), int(stream.sent[-1] - r.zero))]


def has_path(r, stream, since, until, suspicions=True):
    """Whether correct, unsuspected routers joined its ends in all that time."""
    late = {life["router"] for life in r.lives if abs(life["clock"]) > 0.1 and life["t"] <= until and since <= life["t"] + RETURN_S - GRACE_S}
    links = {link for link in r.working_links(since, until) if not link & (r.attackers | late)}
    for verdict in r.held(stream.ends[0], until) if suspicions else ():
        if kind(verdict) != "congested":
            links = {link for link in links if not set(named(verdict)[:2]) <= link}
    return stream.ends[1] in r.island(stream.ends[0], links)


def changes(r):
    """When something was done or undone."""
    return [t for fault in r.faults for t in (fault["t"], fault["until"])] + [order["t"] for order in r.notes("order")]


def pardoned(r, verdict, since, until):
    return any(request["pardoned"] in named(verdict) and since <= request["t"] <= until for request in r.requests("pardon"))


def owed_blame(r, t, by=None):
    """The blame that a correct router, or the one given, had held by t, and that no pardon has ended."""
    first = {event["id"]: event["t"] for event in reversed(r.said("excluded", by=by, until=t)) if event["by"] in r.correct}
    return {verdict for verdict in blame(first) if not pardoned(r, verdict, first[verdict], t)}


def attacks(r):
    """Each attacker, and its first harm after each order."""
    for order in r.notes("order"):
        if order["rate"] and (harm := [t for t in r.harm.get(order["router"], []) if t >= order["t"]]):
            yield order["router"], harm[0]


def all_come_to_hold(r, attacker, began, deadline, wanted, what):
    """One case for each correct router that is joined to `a`, the victims' ingress, by correct routers at the deadline."""
    t = min(deadline, r.end - 1)
    links = r.links if r.lab else r.working_links(t - DELTA_S, t)
    for router in sorted(r.island("a", {link for link in links if not link & r.attackers})):
        times = [event["t"] for event in r.said("excluded", by=router, since=began) if wanted(event["id"])]
        if times or deadline < r.end:
            result = f"after {times[0] - began:.1f} s" if times else "never"
            yield bool(times) and times[0] <= deadline, f"{attacker} began at {r.when(began)}, and {router} {what} it {result}"


def excludes(attacker):
    return lambda verdict: kind(verdict) != "congested" and attacker in named(verdict)


def excluded_during(r, fault, until=FOREVER):
    found = [f"{event['id']} at {r.when(event['t'])} ({event.get('detail')})" for event in r.verdicts().values()
             if kind(event["id"]) != "congested" and fault["t"] <= event["t"] <= until]
    yield from [(False, text) for text in found] or [(True, "")]


def lab_loss(r, attack, since, until):
    rows = [row for row in r.lab.seconds if row["stream"] == attack["customer"] and since <= row["t"] < until]
    return 1 - sum(row["delivered"] for row in rows) / max(1, sum(row["sent"] for row in rows))


# Promise 1


@promise(1)
def no_wrong_blame(r):
    for verdict in blame(r.verdicts()):
        yield bool(r.attackers & set(named(verdict))), verdict


@promise(2)
def only_failed_links(r):
    if r.during(0, r.end, ["full"]):
        return
    harmful = r.attackers.union(*(fault["routers"] for fault in r.during(0, r.end, ["bad_wire", "size_filter"])))
    yield from [(True, "")] * len(r.during(0, r.end, FAILURES))
    for verdict, event in r.verdicts().items():
        if kind(verdict) in ("lossy", "unstable", "congested") and not harmful & set(named(verdict)):
            faults, routers = r.during(0, event["t"], FAILURES), named(verdict)
            if len(routers) == 1:
                failed = any(routers[0] in fault["routers"] for fault in faults)
            else:
                failed = any(links_of(routers) & r.failed_links(fault) for fault in faults)
            ended = [each["t"] for each in r.said("readmitted", by=event["by"], since=event["t"]) if each["id"] == verdict]
            yield kind(verdict) == "unstable" and failed, f"{verdict} from {r.when(event['t'])} to {r.when(min(ended + [r.end]))} ({event.get('detail')})"


@promise(3)
def congestion_excludes_nothing(r):
    for fault in r.notes("fault", kind="full", certified=True):
        yield from excluded_during(r, fault)


@promise(4)
def uncertified_congestion_excludes_nothing(r):
    for fault in r.notes("fault", kind="full", certified=False):
        yield from excluded_during(r, fault)


# Promise 2, and the operator's requirement


@promise(5)
def harm_is_excluded(r):
    for attacker, began in attacks(r):
        yield from all_come_to_hold(r, attacker, began, began + MINUTE, excludes(attacker), "excluded")


@promise(6)
def blackouts_are_excluded(r):
    """A lone blackout may be a crash. So where they are over 30 s apart, the minute runs from the second."""
    for attacker, victim in {"q1": "to-y", "q4": "to-z", "p4": "to-b"}.items():
        if times := [fault["t"] for fault in r.notes("fault", kind="blackout", routers=[attacker])]:
            sent, lost = count(next(stream for stream in r.streams if stream.name == victim), times[0], times[-1])
            deadline = (times[0] if times[1] - times[0] <= HARM_S else times[1]) + MINUTE
            alone = lambda verdict: r.attackers & set(named(verdict)) == {attacker}  # noqa: E731
            for ok, text in all_come_to_hold(r, attacker, times[0], deadline, alone, "excluded"):
                yield ok or lost < HARM * sent, f"{lost / sent:.1%} lost, by a blackout every {times[1] - times[0]:.0f} s. {text}"


@promise(7)
def excuses_are_excluded(r):
    for attack in r.lab.attacks if r.lab else []:
        attacker = attack["routers"][0]
        began = r.harm[attacker][0]
        loss = lab_loss(r, attack, began, began + HARM_S)
        for ok, text in all_come_to_hold(r, attacker, began, began + MINUTE, excludes(attacker), "excluded"):
            yield ok or loss < HARM, f"{loss:.1%} lost in 30 s, under the cover `{attack['cover']}`. {text}"


@promise(8)
def attacker_is_named(r):
    """By a verdict on that router alone. Not asked of one on the only way, which has too few neighbours."""
    found = [(attack["routers"][0], r.harm[attack["routers"][0]][0]) for attack in r.lab.attacks] if r.name == "excuses" else attacks(r)
    for attacker, began in found:
        yield from all_come_to_hold(r, attacker, began, began + MINUTE, lambda verdict: excludes(attacker)(verdict) and len(named(verdict)) == 1, "named")


def hit_acme(r, attacker, t):
    """Harm may fall on a mere copy. It did not if acme lost a packet, and its route held the attacker or no fault explains the loss."""
    on_route = any(attacker in event["routers"] for event in r.said("moved", by="a", since=t, until=t + 1))
    return count(r.streams[0], t - 0.1, t)[1] and (on_route or not any(t - 1 < change < t for change in changes(r)))


@promise(9)
def attacker_is_bypassed(r):
    for attack in r.lab.attacks if r.name == "excuses" else []:
        harm = r.harm[attack["routers"][0]]
        yield harm[-1] - harm[0] <= MINUTE, f"{attack['routers'][0]} harmed for {harm[-1] - harm[0]:.1f} s"
    for attacker, began in attacks(r):
        until = min([order["t"] for order in r.notes("order", router=attacker) if order["t"] > began] + [r.end])
        late = [t for t in r.harm[attacker] if began + MINUTE < t <= until and hit_acme(r, attacker, t)]
        yield not late, f"{attacker} still harmed acme {max(late, default=began) - began:.1f} s after it began"
    for fault in r.notes("fault", kind="size_filter"):
        for stream in r.streams:
            yield not count(stream, fault["t"] + MINUTE, fault["until"])[1], f"{stream.name} still lost packets to {fault['routers']} after a minute"


@promise(10)
def bad_wires_are_repaired(r):
    for fault in r.notes("fault", kind="bad_wire"):
        for stream in r.streams:
            sent, lost = count(stream, fault["t"], fault["t"] + HARM_S)
            yield lost < HARM * sent, f"{stream.name} lost {lost} of {sent} while a wire lost {fault['percent']}%"
        if fault["percent"] > 2:
            yield from all_come_to_hold(r, fault["routers"][0], fault["t"], fault["t"] + MINUTE, excludes(fault["routers"][0]), "excluded")


# Promise 3


@promise(11)
def disk_before_wire(r):
    stored = set()
    for event in r.said("stored", "announced"):
        if event["event"] == "stored":
            stored.add((event["by"], event["id"]))
        elif kind(event["id"]) in BLAME and event["by"] in r.correct:
            yield (event["by"], event["id"]) in stored, f"{event['by']} announced {event['id']} at {r.when(event['t'])}, unstored"
    for frozen, thawing in zip(r.notes("frozen"), r.notes("thawing")):
        for router in r.correct:
            heard = blame(event["id"] for event in r.said("stored", "announced", by=router, since=frozen["t"], until=thawing["t"]))
            yield not heard, f"{router} had {heard} while no router that could accuse was able to write"


@promise(12)
def blame_survives(r):
    for note in r.notes("power"):
        yield not note["unsynced_survived"], f"the rig's fault: {note['router']}'s loss of power kept an unsynced file"
    for request in r.requests("alone"):
        router, held = request["routers"][0], loaded(r, request) or set()
        for verdict in blame(event["id"] for event in r.said("stored", "announced", "excluded", by=router, until=request["t"])):
            yield covered(verdict, held), f"{router} lost {verdict}, and holds {held}"


@promise(13)
def evidence_verifies(r):
    for request in r.requests("export"):
        written = set(re.findall(r"^Wrote \S*/(\S+)\.evidence", request["out"], re.M))
        held = blame(r.held(request["routers"][0], request["t"]))
        owed = {verdict.replace(":", "_") for verdict in held if not covered(verdict, held - {verdict})}
        yield request["status"] == 0 and len(owed) <= len(written), f"{request['routers']} exported {written} of {owed}: {request['err']}"
    for request in r.requests("verify"):
        claim = "_".join([str(answer(request, "verdict")), *(answer(request, "routers") or [])])
        yield request["status"] == 0 and claim in request["words"][-1], f"{request['words'][-1]}: {request['out']}"


@promise(14)
def verifier_refuses(r):
    for request in r.requests("must refuse"):
        yield request["status"] in (1, 2) and "No such file" not in request["out"] + request["err"] and "Traceback" not in request["err"], f"{request['words'][1:]} gave {request['status']}"


# Promise 4


def seals(r):
    found = defaultdict(list)
    for event in r.said("epoch"):
        if event["by"] in r.correct:
            found[event["epoch"]].append(event)
    return found


@promise(15)
def epochs_agree(r):
    for epoch, events in seals(r).items() if r.lives else []:
        split = [f"{one['by']} and {other['by']}" for one, other in combinations(events, 2) if one["excluded"] != other["excluded"]
                 and other["by"] in r.island(one["by"], r.working_links(one["t"] - REST_OF_WAIT_S - 2 * DELTA_S, other["t"] - REST_OF_WAIT_S))]
        yield not split, f"epoch {epoch}, sealed at {r.when(events[0]['t'])}, differs at {split[:3]}"


@promise(16)
def never_reversed(r):
    for event in r.said("readmitted"):
        if kind(event["id"]) in BLAME and event["by"] in r.correct:
            ok = pardoned(r, event["id"], 0, event["t"]) or covered(event["id"], r.held(event["by"], event["t"] + 0.1)) and kind(event["id"]) == "accused"
            yield ok, f"{event['by']} lifted {event['id']} at {r.when(event['t'])}, with no pardon of it"
    for request in r.requests("settled"):
        for verdict in owed_blame(r, request["t"], by=request["routers"][0]):
            yield covered(verdict, listed(request) or []), f"{request['routers'][0]} no longer holds {verdict} at {r.when(request['t'])}"


@promise(17)
def all_hold_the_same(r):
    for request in r.requests("settled"):
        if request["routers"][0] in r.correct:
            held = listed(request)
            others = set().union(*(blame(listed(other) or []) for other in r.requests("settled")
                                   if abs(other["t"] - request["t"]) < DELTA_S and other["routers"][0] in r.correct))
            yield held is not None and others <= held, f"{request['routers'][0]} holds {held} at {r.when(request['t'])}, and others {others}"


@promise(18)
def sealing_goes_on(r):
    for life in r.lives:
        router = life["router"]
        for start in range(int(life["t"]) + RETURN_S, int(min(life["until"], r.end)) - SEAL_S, SEAL_S) if router in r.correct else []:
            def must_seal(until):
                return len(r.island(router, r.working_links(start, until))) > 1 and not r.during(start, until, ["clock_back"])

            end, text = start + SEAL_S, f"{router} sealed nothing in the %d s from {r.when(start)}"
            waits = KNOWN + "waits-for-the-operator" if r.during(start, end, ["must_wait"]) else ""
            if must_seal(end):
                yield bool(r.said("epoch", by=router, since=start, until=end)), text % SEAL_S + (waits or r.cause_of_gap(router, end))
            # Only the wait for the operator explains more. A fault during their wait may void its epochs.
            if not r.seals_of(router, start, end) and must_seal(min(end + REST_OF_WAIT_S, r.end)):
                yield False, text % (SEAL_S + REST_OF_WAIT_S) + waits


@promise(19)
def no_epoch_twice(r):
    for epoch, events in seals(r).items():
        twice = [router for router, times in Counter(event["by"] for event in events).items() if times > 1]
        yield not twice, f"{twice} sealed epoch {epoch} twice, last at {r.when(events[-1]['t'])}"


# Promise 5


@promise(20)
def no_long_outage(r):
    for stream in r.streams:
        yield True, ""
        for since, until in gaps(stream):
            longest = run = 0
            for step in range(int((until - since) * 10) if until - since > OUTAGE_S else 0):
                run = run + 0.1 if has_path(r, stream, since + step / 10, since + step / 10 + 0.1) else 0
                longest = max(longest, run)
            if until - since > 0.05:
                yield longest <= OUTAGE_S, f"{stream.name} was out from {r.when(since)} to {r.when(until)}, for {longest:.1f} s of which it had a path"


@promise(21)
def traffic_flows(r):
    for stream in r.streams:
        for t in seconds(r, stream):
            until = t + 1 + FLIGHT_S
            if not r.during(t - GRACE_S, until, ["full", "observing"]) and not any(t - GRACE_S <= change <= until for change in changes(r)):
                sent, lost = count(stream, t, t + 1)
                if has_path(r, stream, t - GRACE_S, t + 1, suspicions=lost > 0):
                    yield lost < HARM * sent, f"{stream.name} lost {lost} of {sent} in the second from {r.when(t)}"


@promise(22)
def surge_starves_nobody(r):
    """Bystanders are streams whose shortest path the surge's does not touch. None may get under half for more than 3 s."""
    for stream in [stream for stream in r.streams if stream.spec.get("bystander")]:
        run = 0
        for t in seconds(r, stream):
            sent, lost = count(stream, t, t + 1)
            run = run + 1 if 2 * lost > sent else 0
            if r.during(t, t + 1, ["full"]):
                yield run <= OUTAGE_S, f"{stream.name} had been under half for {run} s at {r.when(t + 1)}: it lost {lost} of {sent}"


@promise(23)
def calm_is_lossless(r):
    news = [event["t"] for event in r.events if event["event"] in ("moved", "excluded", "readmitted")]
    for stream in r.streams if not r.attackers else []:
        for t in seconds(r, stream):
            if not r.during(t - CALM_S, t + 1 + FLIGHT_S):
                sent, lost = count(stream, t, t + 1)
                reordered = 0 if any(abs(t - each) < 2 for each in news) else sum(t <= each < t + 1 for each in stream.reordered)
                yield not lost and not reordered, f"{stream.name}: {lost} lost and {reordered} reordered of {sent} at {r.when(t)}"


# The user's words


@promise(24)
def only_what_was_sent(r):
    if r.streams:
        yield from [(True, "")] * (r.received - r.damaged) + [(False, "a packet arrived damaged, or at the wrong host")] * r.damaged
    for stream in r.streams:
        yield not stream.surplus, f"{stream.name} got {stream.surplus} packets twice, or that were never sent"
    for note in r.notes("stray"):
        yield not note["packets"], f"{note['packets']} packets left the mesh at {note['router']}, which is not their egress"


@promise(25)
def tcp_arrives_intact(r):
    received = {line["name"]: line["sha256"] for line in r.tcp if line["what"] == "received"}
    for line in r.tcp:
        if line["what"] == "sending" and (line["name"] in received or line["t"] < r.end - MINUTE):
            yield received.get(line["name"]) == line["sha256"], f"{line['name']}, begun at {r.when(line['t'])}, did not arrive as it was sent"


@promise(26)
def catches_up_before_it_votes(r):
    for life in [life for life in r.lives if life["disk"] != "kept" and life["router"] in r.correct]:
        router, all_seals = life["router"], seals(r)
        first = r.said("link_up", "epoch", by=router, since=life["t"], until=life["until"])[:1]
        for event in first:
            held = r.held(router, event["t"])
            stands = set().union(*(r.held(other, event["t"] + 0.5) for other in r.correct if other != router))
            owed = owed_blame(r, life["t"]) & stands
            ok = all(covered(verdict, held) for verdict in owed) and not any(pardoned(r, verdict, 0, life["t"]) for verdict in blame(held) if kind(verdict) == "convicted")
            yield ok, f"{router}, with its {life['disk']} disk, held {held} at its first {event['event']}, where {owed} stood"
        for event in r.said("epoch", by=router, since=life["t"], until=life["until"])[:10]:
            fresh = {each["router"] for each in r.lives if each["disk"] != "kept" and abs(each["t"] - life["t"]) < 1}
            others = {other["excluded"] for other in all_seals[event["epoch"]] if other["by"] not in fresh}
            yield not others or event["excluded"] in others, f"{router}, with its {life['disk']} disk, sealed {event['epoch']} unlike all who had kept theirs"
    for request in r.requests("without history"):
        begun = [status["seals_from"] for status in answer(request, "status") or []]
        yield begun == [0], f"{request['routers'][0]}, with its empty disk, seals from {begun} at {r.when(request['t'])}"


@promise(27)
def catches_up_before_it_answers(r):
    for request in r.requests("behind"):
        text = request["out"] + request["err"]
        convicted = sorted(set(re.findall(r"convicted:(\w+)", text) + re.findall(r"^(\w+) is convicted", text, re.M)))
        ok = convicted == convicts(r, request["t"]) or request["status"] != 0 or re.search(r"catch|caught|behind|out of date", text)
        yield bool(ok), (f"{request['routers'][0]}, with its {request['disk']} disk: `{' '.join(request['words'])}` gave status 0 and "
                         f"{convicted or text.strip()!r}, where {convicts(r, request['t'])} stood convicted")


@promise(28)
def confirmed_pardon_lasts(r):
    for request in r.requests("alone after pardon"):
        held, pardon = loaded(r, request), r.requests("pardon")[0]
        confirmed = pardon["status"] == 3 and "1 of 1 routers took the pardon" in pardon["out"]  # the others are cut off
        yield confirmed and bool(held) and f"convicted:{request['pardoned']}" not in held, f"{request['routers'][0]} holds {held}"


@promise(29)
def irreplaceable_is_kept(r):
    yield from must_succeed(r, "irreplaceable_is_kept")
    for before, after in zip(r.requests("files before"), r.requests("files after")):
        for line in before["out"].splitlines():
            yield line in after["out"].splitlines(), f"{line.split()[1]} was overwritten or removed"
