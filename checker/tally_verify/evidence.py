"""An evidence file: did an end of the segment accuse it, and what did the two ends sign?"""
from dataclasses import dataclass

from . import messages_pb2 as pb
from .signed import Invalid, open_signed, parse

FORMAT = 1


@dataclass(frozen=True)
class Finding:
    verdict: str
    routers: list
    basis: str
    facts: list
    proves: str
    does_not_prove: str


def read_pardon(data, operator_key):
    envelope = parse(pb.Signed, data, "the pardon")
    return open_signed(pb.Pardon, envelope, operator_key, "the pardon", "this operator")


def check_evidence(data, operator_key, pardons=()):
    """What the file proves. Raises Invalid if that is not exactly what it claims."""
    evidence = parse(pb.Evidence, data, "the file")
    if (evidence.format, evidence.verdict, len(evidence.accusations)) != (FORMAT, "accused", 1):
        raise Invalid(f"the file is not one accusation in format {FORMAT}")
    (accusation,) = evidence.accusations
    segment = [open_signed(pb.Certificate, each, operator_key, "a certificate", "this operator")
               for each in accusation.certificates]
    names = [router.name for router in segment]
    if names != list(evidence.routers) or len(segment) < 3 or len(segment) > segment[0].max_adjacent + 2:
        raise Invalid("the certificates are not those of the segment that the file names, of 3 to k + 2 routers")
    if any(p.router == router.id and router.generation < p.generation for router in segment for p in pardons):
        raise Invalid("it rests on a key that the operator's pardon has made void")
    facts = facts_in(accusation.finding, segment)
    return Finding("accused", names, "threshold", facts,
                   "An end of the segment found it over the loss threshold, or got no summary from the other.",
                   "That any of its routers is faulty: congestion looks the same.")


def facts_in(signed_finding, segment):
    signer = parse(pb.Summary, parse(pb.Finding, signed_finding.body, "the finding").ours.body, "a summary").signer
    accuser, other = (segment[0], segment[-1]) if signer == segment[0].id else (segment[-1], segment[0])
    finding = open_signed(pb.Finding, signed_finding, accuser.key, "the finding", accuser.name)
    ours = open_summary(finding.ours, accuser, segment)
    if not finding.HasField("theirs"):
        return [f"{accuser.name} signed that no valid summary came from {other.name}."]
    theirs = open_summary(finding.theirs, other, segment)
    sent, received = (ours, theirs) if accuser is segment[0] else (theirs, ours)
    if sent.interval != received.interval or sent.hash == received.hash:
        raise Invalid("the summaries are of different intervals, or agree")
    if sent.packets - finding.missing + finding.surplus != received.packets:
        raise Invalid("the finding does not fit the two summaries")
    return [f"{segment[0].name} signed that it sent {sent.packets} packets, and {segment[-1].name} that it received "
            f"{received.packets}. {accuser.name} found {finding.missing} missing and {finding.surplus} never sent."]


def open_summary(envelope, end, segment):
    summary = open_signed(pb.Summary, envelope, end.key, "a summary", end.name)
    if summary.signer != end.id or list(summary.segment) != [router.id for router in segment]:
        raise Invalid(f"{end.name}'s summary is about another segment")
    return summary
