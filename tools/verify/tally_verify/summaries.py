"""An accusation made of two summaries that the ends of a correct segment cannot have signed."""
from hashlib import sha256
from itertools import pairwise, zip_longest

from . import messages_pb2 as pb
from .contradiction import Contradiction, packets
from .signed import Invalid, open_certificate, open_signed

SEGMENT_LENGTHS = range(3, 6)
MOST_BODY_BYTES = 512
ANY_ROUTER = 65535
INTERVAL_SECONDS = 5


def check_summaries(summaries, certificates, operator_key):
    if len(summaries) != 2:
        raise Invalid(f"an accusation needs two summaries, not {len(summaries)}")
    if len(certificates) not in SEGMENT_LENGTHS:
        raise Invalid(f"summaries need the certificates of 3 to 5 routers, not {len(certificates)}")
    segment = tuple(open_certificate(each, operator_key) for each in certificates)
    require_certified(segment)
    opening, answer = read_summary(summaries[0], segment), read_summary(summaries[1], segment[::-1])
    if opening.after or answer.after != sha256(summaries[0].body).digest():
        raise Invalid(f"{segment[-1].name}'s summary was not made in answer to an opening of {segment[0].name}'s")
    if (opening.first, opening.intervals) != (answer.first, answer.intervals):
        raise Invalid("the summaries are about different intervals")
    found = compare(opening, answer, segment) or compare(answer, opening, segment[::-1])
    if not found:
        raise Invalid(f"the counts of {segment[0].name} and {segment[-1].name} do not contradict each other")
    return found


def require_certified(segment):
    ids = {router.id for router in segment}
    if len(ids) != len(segment) or max(ids) >= ANY_ROUTER:
        raise Invalid(f"a segment's routers need different ids, below {ANY_ROUTER}")
    for router, successor in pairwise(segment):
        if all(link.neighbor != successor.id for link in router.links):
            raise Invalid(f"{router.name} has no certified link to {successor.name}")
    for router in segment:
        if router.max_adjacent < len(segment) - 2:
            raise Invalid(f"the segment is longer than {router.name}'s k = {router.max_adjacent} allows")


def read_summary(envelope, route):
    """The summary that route[0] must have signed, about exactly these routers and keys."""
    name = route[0].name
    if len(envelope.body) > MOST_BODY_BYTES:
        raise Invalid(f"a summary is longer than {MOST_BODY_BYTES} bytes")
    summary = open_signed(pb.Summary, envelope, route[0].key, "a summary", name)
    if list(summary.route) != [router.id for router in route]:
        raise Invalid(f"{name}'s summary names another route than the certificates")
    if list(summary.generations) != [router.generation for router in route]:
        raise Invalid(f"{name}'s summary names other generations than the certificates")
    if summary.blind:
        raise Invalid(f"{name} says that its counts may lack packets: its summary is a repeat, or otherwise no evidence")
    return summary


def compare(sender, receiver, route):
    """The contradiction, if what came out of the route cannot be a part of what went in."""
    lists = sender.sent.packets, sender.sent.sums, receiver.arrived.packets, receiver.arrived.sums
    for share, (sent, sent_sum, arrived, arrived_sum) in enumerate(zip_longest(*lists, fillvalue=0)):
        if arrived > sent or (arrived == sent and arrived_sum != sent_sum):
            start, end = (INTERVAL_SECONDS * n for n in (sender.first, sender.first + sender.intervals))
            inner = " and ".join(router.name for router in route[1:-1])
            story = (
                f"Of share {share} of the stamps from second {start} to {end} of mesh time, {route[0].name} signed that "
                f"it sent {packets(sent)} by way of {inner}. {route[-1].name} signed that {arrived} arrived"
                + ("." if arrived > sent else ", but not the same.")
            )
            return Contradiction(route, story)
    return None
