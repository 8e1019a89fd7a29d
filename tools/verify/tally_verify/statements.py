"""An accusation made of statements that correct routers cannot have signed."""
from dataclasses import dataclass
from hashlib import sha256

from . import messages_pb2 as pb
from .contradiction import Contradiction, packets
from .signed import Invalid, open_certificate, open_signed


@dataclass(frozen=True)
class Witness:
    certificate: pb.Certificate
    statement: pb.Statement
    digest: bytes

    @property
    def name(self):
        return self.certificate.name


def check_statements(statements, certificates, operator_key):
    if len(statements) not in (1, 2):
        raise Invalid(f"an accusation needs one statement or two, not {len(statements)}")
    if len(certificates) != len(statements):
        raise Invalid("an accusation needs one certificate for each statement")
    witnesses = [hear(*pair, operator_key) for pair in zip(statements, certificates)]
    return imbalance(*witnesses) if len(witnesses) == 1 else disagreement(*witnesses)


def hear(signed_statement, signed_certificate, operator_key):
    certificate = open_certificate(signed_certificate, operator_key)
    name = certificate.name
    statement = open_signed(pb.Statement, signed_statement, certificate.key, "a statement", name)
    if (statement.signer, statement.generation) != (certificate.id, certificate.generation):
        raise Invalid(f"{name}'s statement names another signer or generation than its certificate")
    return Witness(certificate, statement, sha256(signed_statement.body).digest())


def imbalance(witness):
    said = witness.statement
    accounted = said.passed + said.unsure + said.delivered + sum(note.count for note in said.notes)
    if said.took == accounted:
        raise Invalid(f"{witness.name}'s figures add up")
    return Contradiction(
        (witness.certificate,),
        f"{witness.name} signed that it took {packets(said.took)}, and in the same statement accounts for {accounted}.",
    )


def disagreement(earlier, later):
    require_same_inquiry(earlier, later)
    if earlier.statement.question == pb.MISSING:
        return vanished(upstream=earlier, downstream=later)
    if earlier.statement.question == pb.SURPLUS:
        return appeared(upstream=later, downstream=earlier)
    raise Invalid("the statements answer an unknown question")


def require_same_inquiry(earlier, later):
    first, second = earlier.statement, later.statement
    if first.signer == second.signer:
        raise Invalid(f"both statements are {earlier.name}'s, so there is no link between their signers")
    if (first.question, first.subject) != (second.question, second.subject):
        raise Invalid("the statements are about different packets or questions")
    if second.after != earlier.digest:
        raise Invalid(f"{later.name}'s statement was not made in answer to {earlier.name}'s")


def require_facing(witness, side_name, other):
    side = getattr(witness.statement, side_name)
    if not witness.statement.HasField(side_name) or side.router != other.statement.signer:
        raise Invalid(f"{witness.name} does not name {other.name} as its {side_name} neighbour")
    if side.boot != other.statement.boot:
        raise Invalid(f"{witness.name} speaks of another boot of {other.name}, which may have restarted in between")
    if side.blind:
        raise Invalid(f"{witness.name} says that its log may lack what crossed the link to {other.name}")


def across_link(upstream, downstream, contradicted, story):
    require_facing(upstream, "downstream", downstream)
    require_facing(downstream, "upstream", upstream)
    if not contradicted:
        raise Invalid(f"the figures of {upstream.name} and {downstream.name} do not contradict each other")
    return Contradiction((upstream.certificate, downstream.certificate), story)


def vanished(upstream, downstream):
    passed, took = upstream.statement.passed, downstream.statement.took
    story = (
        f"Asked about a missing packet, {upstream.name} signed that it passed {passed} to {downstream.name}, with a "
        f"receipt. {downstream.name} then signed that it took {took}."
    )
    return across_link(upstream, downstream, passed > took, story)


def appeared(upstream, downstream):
    sent, took = upstream.statement.passed + upstream.statement.unsure, downstream.statement.took
    story = (
        f"Asked about a forged, altered or doubled packet, {downstream.name} signed that it took {took} from "
        f"{upstream.name}. {upstream.name} then signed that it sent at most {sent}."
    )
    return across_link(upstream, downstream, took > sent, story)
