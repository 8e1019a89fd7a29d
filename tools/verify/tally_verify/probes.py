"""A file of probe counts: did both ends of one link sign each round, and what do the rounds add up to?"""
import collections
import datetime
import hashlib
import ipaddress
import re
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from typing import Any

from . import messages_pb2 as pb  # type: ignore[attr-defined]  # the build generates it
from .evidence import Finding, kills
from .signed import Invalid, OperatorKey, open_certificate, open_signed, parse

FORMAT = 101
MOST_PROBES = 4096
LATEST_MS = 4 * 10**12
LABEL = re.compile(r"[-./0-9:A-Z\[\]_a-z]{0,64}")
MOST_HOPS_TOLD = 8


@dataclass
class Round:
    sent: Any
    arrived: Any
    sender: Any  # their certificates
    receiver: Any


@dataclass
class Stay:
    """What the later rounds say of a port, for as long as it keeps one path."""
    path: tuple[str, ...]
    traced_ms: int = 0
    has_ended: bool = False


@dataclass
class Tally:
    sent: collections.Counter[Any] = field(default_factory=collections.Counter)
    lost: collections.Counter[Any] = field(default_factory=collections.Counter)

    def add(self, key: Any, sent: int, lost: int) -> None:
        self.sent[key] += sent
        self.lost[key] += lost

    def text(self, key: Any) -> str:
        return f"{self.lost[key]:,} of {self.sent[key]:,} ({100 * self.lost[key] / max(self.sent[key], 1):.2f}%)"


def is_of_probes(data: bytes) -> bool:
    return data.startswith(bytes([1 << 3, FORMAT]))


def check_probes(data: bytes, operator_key: OperatorKey, pardons: Sequence[Any] = ()) -> Finding:
    """Raises Invalid if any byte of the file is not accounted for."""
    evidence = parse(pb.ProbeEvidence, data, "the file")
    evidence.DiscardUnknownFields()
    if evidence.SerializeToString() != data or not evidence.rounds:
        raise Invalid("the file is damaged or cut short")
    certificates = [open_certificate(each, operator_key) for each in evidence.certificates]
    keys = {(each.id, each.generation): each for each in certificates}
    rounds = [open_round(each, keys) for each in evidence.rounds]
    if len({(each.sender.id, each.receiver.id, each.sent.circuit) for each in rounds}) > 1:
        raise Invalid("the file mixes the rounds of different links, directions or circuits")
    if len({each.sent.ticket for each in rounds}) < len(rounds):
        raise Invalid("the file holds a round twice")
    for end in (end for each in rounds for end in (each.sender, each.receiver)):
        if any(kills(pardon, end) for pardon in pardons):
            raise Invalid(f"it rests on a key that the operator's pardon of {end.name} has made void")
    return finding_of(sorted(rounds, key=lambda each: int(each.sent.from_ms)))


def open_round(both: Any, keys: dict[tuple[int, int], Any]) -> Round:
    def open_word(kind: Any, envelope: Any) -> tuple[Any, Any]:
        claim = parse(kind, envelope.body, "a count")
        signer = keys.get((claim.router, claim.generation))
        if signer is None:
            raise Invalid("the file lacks the certificate of a count's signer")
        return open_signed(kind, envelope, signer.key, "a count", signer.name), signer

    sent, sender = open_word(pb.ProbesSent, both.sent)
    arrived, receiver = open_word(pb.ProbesArrived, both.arrived)
    is_answer = sent.neighbor == receiver.id != sender.id and arrived.after == hashlib.sha256(both.sent.body).digest()
    if not is_answer:
        raise Invalid("a count of what arrived does not answer the count of what was sent")
    if not is_well_formed(sent):
        raise Invalid("a count of what was sent is malformed")
    return Round(sent, arrived, sender, receiver)


def is_well_formed(sent: Any) -> bool:
    return bool(
        sent.probes <= MOST_PROBES and sent.from_ms <= LATEST_MS and sent.ports and sent.sizes and sent.dscps
        and len(sent.path_of_port) == len(sent.ports) and max(sent.path_of_port) <= len(sent.paths)
        and all(len(hop) == 16 for hop in sent.hops) and max(b"".join(sent.paths), default=0) <= len(sent.hops)
        and LABEL.fullmatch(sent.circuit_id) and LABEL.fullmatch(sent.destination))


def path_of(sent: Any, port: int) -> tuple[str, ...] | None:
    def hop_text(place: int, hop: int) -> str:
        if hop == 0:
            return f"silent hop {place}"
        address = ipaddress.IPv6Address(sent.hops[hop - 1])
        return str(address.ipv4_mapped or address)

    path = sent.path_of_port[port]
    return tuple(hop_text(*each) for each in enumerate(sent.paths[path - 1], 1)) if path else None


def probes_of(one: Round) -> Iterator[tuple[int, int, bool]]:
    """Of each that left: the index of its port, that of its size and DSCP, and whether it was lost."""
    unsent, missing = (int.from_bytes(bits, "little") for bits in (one.sent.unsent, one.arrived.missing))
    first, ports, kinds = one.sent.first, len(one.sent.ports), len(one.sent.sizes) * len(one.sent.dscps)
    for probe in range(one.sent.probes):
        turn, port = divmod(first + probe, ports)
        if not unsent >> probe & 1:
            yield port, (turn + port) % kinds, bool(missing >> probe & 1)


def unrefuted_paths(rounds: list[Round]) -> Iterator[tuple[Round, dict[int, tuple[str, ...]], set[int]]]:
    """The last round first, with the paths by the port's index, and the indices whose paths a later trace confirms."""
    stays: dict[int, Stay] = {}  # by the port's number
    for one in reversed(rounds):
        ended, paths, confirmed = one.sent.from_ms + one.sent.lasted_ms, {}, set()
        for port, number in enumerate(one.sent.ports):
            if (path := path_of(one.sent, port)) is None:
                continue
            if stays.setdefault(number, Stay(path)).path != path:
                stays[number] = Stay(path, has_ended=True)
            stay = stays[number]
            if stay.traced_ms > ended:
                confirmed.add(port)
            if port in confirmed or not stay.has_ended:
                paths[port] = path
            if port < len(one.sent.traced_s_ago):
                stay.traced_ms = max(stay.traced_ms, ended - 1000 * one.sent.traced_s_ago[port])
        yield one, paths, confirmed


def tallies_of(rounds: list[Round]) -> dict[str, Tally]:
    tallies: dict[str, Tally] = collections.defaultdict(Tally)
    for one, paths, confirmed in unrefuted_paths(rounds):
        by_port, by_kind = Tally(), Tally()
        for port, kind, is_lost in probes_of(one):
            by_port.add(port, 1, is_lost)
            by_kind.add(kind, 1, is_lost)
        for kind in by_kind.sent:
            dscp, size = divmod(kind, len(one.sent.sizes))
            for name, key in (("all", None), ("size", one.sent.sizes[size]), ("dscp", one.sent.dscps[dscp])):
                tallies[name].add(key, by_kind.sent[kind], by_kind.lost[kind])
        for port in by_port.sent:
            path = paths.get(port)
            hops = [("hop", hop) for hop in set(path or ())]
            hops += [("confirmed", hop) for _, hop in hops if port in confirmed]
            for name, key in [("port", one.sent.ports[port]), ("traced", path is not None), *hops]:
                tallies[name].add(key, by_port.sent[port], by_port.lost[port])
    return tallies


def time_text(milliseconds: int) -> str:
    return f"{datetime.datetime.fromtimestamp(milliseconds // 1000, datetime.timezone.utc):%Y-%m-%d %H:%M:%S} UTC"


def hop_facts(sender: str, tallies: dict[str, Tally]) -> Iterator[str]:
    hops, traced = tallies["hop"], tallies["traced"]
    usual = traced.lost[True] / max(traced.sent[True], 1)
    excess = {hop: hops.lost[hop] - usual * hops.sent[hop] for hop in sorted(hops.sent) if hops.lost[hop]}
    worst = sorted(excess, key=lambda hop: -excess[hop])
    doubtful = [hop for hop in worst if 2 * tallies["confirmed"].lost[hop] <= hops.lost[hop]]
    worst = [hop for hop in worst if hop not in doubtful]
    for hop in worst[:MOST_HOPS_TOLD]:
        others = Tally()
        others.add(None, traced.sent[True] - hops.sent[hop], traced.lost[True] - hops.lost[hop])
        yield (f"By {sender}'s traces, {hops.text(hop)} were lost on paths across {hop}, and {others.text(None)} on "
               "the others.")
    if doubtful:
        yield f"Hops that are left out, as the ports that lost probes may have moved off them: {len(doubtful)}."
    if traced.sent[False]:
        yield f"On paths that {sender} had not traced, {traced.text(False)} were lost."


def loss_facts(sender: str, tallies: dict[str, Tally]) -> Iterator[str]:
    ports = tallies["port"]
    yield f"{sum(map(bool, ports.lost.values()))} of {len(ports.sent)} source ports lost some."
    for tally, title in ((tallies["size"], "bytes of UDP payload"), (tallies["dscp"], "DSCP")):
        yield f"Lost, by {title}: " + "; ".join(f"{key}: {tally.text(key)}" for key in sorted(tally.sent)) + "."
    yield from hop_facts(sender, tallies)


def time_covered(rounds: list[Any]) -> str:
    began, ended = rounds[0].from_ms, rounds[-1].from_ms + rounds[-1].lasted_ms
    breaks = sum(later.first != (earlier.first + earlier.probes) % 2**32 for earlier, later in zip(rounds, rounds[1:]))
    gaps = f"rounds are missing in {breaks:,} places" if breaks else "none is missing between them"
    return (f"from {time_text(began)} to {time_text(ended)} by its clock. The {len(rounds):,} rounds cover "
            f"{sum(each.lasted_ms for each in rounds) // 1000:,} of those {(ended - began) // 1000:,} s, and {gaps}.")


def finding_of(rounds: list[Round]) -> Finding:
    tallies, last = tallies_of(rounds), rounds[-1].sent
    sender, receiver = rounds[-1].sender.name, rounds[-1].receiver.name
    sent, lost = tallies["all"].sent[None], tallies["all"].lost[None]
    circuit = f"circuit {last.circuit + 1}" + (f", {last.circuit_id}" if last.circuit_id else "")
    facts = [f"{sender} sent {sent:,} probes to {receiver} at {last.destination} ({circuit}), "
             + time_covered([each.sent for each in rounds]),
             f"{receiver} got {sent - lost:,} of them, and missed {lost:,}."]
    facts += loss_facts(sender, tallies) if lost else []
    proves = (f"Both ends signed these counts. If both are correct, {lost:,} of {sent:,} probes left {sender}'s host "
              f"and did not reach tallyd at {receiver}.")
    does_not_prove = (
        "That anyone is at fault: this is no blame. Either end alone can make probes seem lost, at any hop. The hops "
        f"are {sender}'s word, from ICMP that nobody signs, and a loss across one may lie on a wire or switch beside "
        "it, or in an end's own card or firewall. Whoever made the file chose its rounds.")
    ids = (rounds[-1].sender.id, rounds[-1].receiver.id)
    return Finding("probed", [sender, receiver], "counts", facts, proves, does_not_prove, ids)
