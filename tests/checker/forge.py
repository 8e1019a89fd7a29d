"""An operator and routers that sign whatever a test asks of them."""
import os
import sys
from hashlib import sha256
from pathlib import Path

import pytest
from nacl.signing import SigningKey

BIN = Path(os.environ.get("TALLYMESH_BIN", Path(__file__).parents[2] / "build" / "bin"))
PROGRAM = BIN / "tally-verify"
sys.path.insert(0, str(PROGRAM))  # it is a zip file, so the tests import exactly what ships

from tally_verify import messages_pb2 as pb
from tally_verify.evidence import check_evidence, read_pardon
from tally_verify.signed import Invalid

SUBJECT = sha256(b"a stamp").digest()


def key_for(name):
    return SigningKey(sha256(name.encode()).digest())


OPERATOR = key_for("operator")
OPERATOR_KEY = bytes(OPERATOR.verify_key)


def sign(message, key, kind=None):
    body = message.SerializeToString()
    text = f"tallymesh/1/{kind or type(message).__name__}\0".encode() + body
    return pb.Signed(body=body, signature=key.sign(text).signature)


class Router:
    def __init__(self, number, name, generation=1, f=2, operator=OPERATOR, k=3, neighbors=range(12)):
        self.id, self.name, self.generation, self.boot = number, name, generation, 1000 + number
        self.key = key_for(f"{name}/{generation}")
        fields = {"id": number, "name": name, "generation": generation, "serial": 1, "max_compromised": f}
        fields |= {"max_adjacent": k, "links": [{"neighbor": each} for each in neighbors if each != number]}
        self.certificate = sign(pb.Certificate(key=bytes(self.key.verify_key), **fields), operator)

    def side(self, **changes):
        return {"router": self.id, "boot": self.boot} | changes

    def says(self, **fields):
        own = {"signer": self.id, "generation": self.generation, "boot": self.boot, "subject": SUBJECT}
        return sign(pb.Statement(**own | fields), self.key)


def confession(router, **figures):
    return pb.Accusation(statements=[router.says(**figures or {"took": 1})], certificates=[router.certificate])


def exchange(earlier, first, later, second):
    question = earlier.says(**first)
    answer = later.says(**{"after": sha256(question.body).digest()} | second)
    return pb.Accusation(statements=[question, answer], certificates=[earlier.certificate, later.certificate])


def missing(upstream, downstream, up={}, down={}):
    first = {"took": 1, "passed": 1, "downstream": downstream.side()} | up
    return exchange(upstream, first, downstream, {"upstream": upstream.side()} | down)


def surplus(upstream, downstream, up={}, down={}):
    first = {"question": pb.SURPLUS, "took": 1, "delivered": 1, "upstream": upstream.side()} | down
    return exchange(downstream, first, upstream, {"question": pb.SURPLUS, "downstream": downstream.side()} | up)


def summary(route, /, **fields):
    own = {"route": [each.id for each in route], "generations": [each.generation for each in route]}
    return sign(pb.Summary(**own | {"first": 7, "intervals": 1} | fields), route[0].key)


def segment(*route, opening={}, answer={}):
    """Unless told otherwise, two packets went along the route and three came out."""
    first = summary(route, **{"sent": {"packets": [2]}} | opening)
    second = summary(route[::-1], **{"arrived": {"packets": [3]}, "after": sha256(first.body).digest()} | answer)
    return pb.Accusation(summaries=[first, second], certificates=[each.certificate for each in route])


def evidence(verdict, routers, *accusations, format=1):
    names = [router.name for router in routers]
    return pb.Evidence(format=format, verdict=verdict, routers=names, accusations=accusations).SerializeToString()


def pardon(router, generation=2, operator=OPERATOR, upheld=(), epoch=0):
    standing = {each.id: each.generation for each in upheld}
    body = pb.Pardon(router=router.id, name=router.name, generation=generation, upheld=standing, epoch=epoch)
    return sign(body, operator).SerializeToString()


def check(data, *pardons, beside=()):
    return check_evidence(data, OPERATOR_KEY, *([read_pardon(each, OPERATOR_KEY) for each in some] for some in (pardons, beside)))


def is_valid(data):
    try:
        return bool(check(data))
    except Invalid:
        return False


def refused(reason, data, *pardons, beside=()):
    with pytest.raises(Invalid, match=reason):
        check(data, *pardons, beside=beside)
