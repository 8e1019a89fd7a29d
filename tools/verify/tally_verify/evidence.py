"""A whole evidence file: do its accusations bear out the verdict that it claims?"""
import json
from dataclasses import dataclass

from . import messages_pb2 as pb
from .accusation import check_accusation
from .signed import Invalid, open_signed, parse

FORMAT = 1
ONLY_THE_KEY = "It shows what a key signed, not who held the key, nor when or how much harm was done."


@dataclass(frozen=True)
class Finding:
    verdict: str
    routers: list
    basis: str  # "contradiction", "own signature" or "witnesses"
    facts: list
    proves: str
    does_not_prove: str


def read_pardon(data, operator_key):
    envelope = parse(pb.Signed, data, "the pardon")
    return open_signed(pb.Pardon, envelope, operator_key, "the pardon", "this operator")


def check_evidence(data, operator_key, pardons=()):
    """What the file proves. Raises Invalid if that is not exactly what it claims."""
    evidence = parse(pb.Evidence, data, "the file")
    if evidence.format != FORMAT:
        raise Invalid(f"the file is not evidence of format {FORMAT}")
    judge = {"accused": accused, "convicted": convicted}.get(evidence.verdict)
    if not judge:
        raise Invalid(f"the verdict {quoted(evidence.verdict)} is neither accused nor convicted")
    if not evidence.accusations:
        raise Invalid("the file holds no accusation")
    contradictions = [check_accusation(accusation, operator_key) for accusation in evidence.accusations]
    claimed = list(evidence.routers)
    f = max(signer.max_compromised for each in contradictions for signer in each.signers)
    finding = judge(claimed, contradictions, f)

    standing = [each for each in contradictions if not pardoned(each, pardons)]
    if len(standing) == len(contradictions):
        return finding
    try:
        return judge(claimed, standing, f)
    except Invalid:
        names = sorted({name for each in contradictions for name in pardoned(each, pardons)})
        raise Invalid(f"it rests on a key that the operator's pardon of {listed(names)} has made void") from None


def pardoned(contradiction, pardons):
    return [s.name for s in contradiction.signers for p in pardons if p.router == s.id and s.generation < p.generation]


def accused(claimed, contradictions, _f):
    if len(contradictions) != 1 or len(contradictions[0].signers) != 2:
        raise Invalid("an accused link needs exactly one accusation, of two statements")
    (link,) = contradictions
    if claimed != link.names:
        raise Invalid(f"the file accuses {quoted(claimed)}, but its statements are about {quoted(link.names)}")
    proves = f"At least one of {listed(link.names)} lied: no loss, delay or restart makes correct routers sign both."
    return Finding("accused", claimed, "contradiction", [link.story], proves, f"Which of the two. {ONLY_THE_KEY}")


def convicted(claimed, contradictions, f):
    culprit = identify(claimed, contradictions)
    (name,) = claimed
    if own := [each.story for each in contradictions if each.suspects == {culprit}]:
        proves = f"{name} is faulty, by its own signature: a correct router's figures always add up."
        return Finding("convicted", claimed, "own signature", own, proves, f"Intent. {ONLY_THE_KEY}")

    suspects = {each.suspects for each in contradictions}
    if can_explain(suspects, f, without=culprit):
        raise Invalid(f"{f} or fewer other routers could be behind all of this, with {name} correct")
    if sum(culprit in each for each in suspects) <= f and not can_explain(suspects, f):
        raise Invalid(f"more than f = {f} routers must have lied, and then this does not single out {name}")
    proves = f"{name} is faulty: were it correct, more than f = {f} other routers would have to be lying."
    caveat = f"Anything against {name}, if more than {f} of the mesh's routers are compromised. {ONLY_THE_KEY}"
    return Finding("convicted", claimed, "witnesses", [each.story for each in contradictions], proves, caveat)


def identify(claimed, contradictions):
    ids = {signer.id for each in contradictions for signer in each.signers if [signer.name] == claimed}
    if len(ids) != 1:
        raise Invalid(f"the file convicts {quoted(claimed)}, which is not one router among the signers")
    return ids.pop()


def can_explain(suspects, most, without=None):
    """Is there a set of at most `most` routers with a member in each of `suspects`? Takes 2 ** most steps."""
    if not suspects:
        return True
    return most > 0 and any(
        can_explain([each for each in suspects if liar not in each], most - 1, without)
        for liar in min(suspects, key=len) - {without}
    )


def listed(names):
    return " and ".join(names)


def quoted(unsigned):
    """Anyone can write a file's claim, so it must not reach a terminal raw."""
    return json.dumps(unsigned)[:200]
