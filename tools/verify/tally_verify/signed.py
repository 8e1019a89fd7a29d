"""Reading bytes that nobody vouches for, and opening signed messages."""
import contextlib
import dataclasses
import hashlib
from typing import Any

from google.protobuf.message import DecodeError
from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

from . import messages_pb2 as pb

KEY_BYTES = 32
SIGNATURE_BYTES = 64


class Invalid(Exception):
    """Why something proves nothing, as a sentence for the reader."""


def parse(kind, data, what):
    message = kind()
    try:
        message.ParseFromString(data)
    except (DecodeError, RecursionError, UnicodeDecodeError):
        raise Invalid(f"{what} is damaged or cut short") from None
    return message


def open_signed(kind, envelope, key, what, signer):
    """The body of `envelope`, which `key` must have signed as a message of this kind."""
    text = b"tallymesh/1/" + kind.DESCRIPTOR.name.encode() + b"\0" + envelope.body
    try:
        if len(key) != KEY_BYTES or len(envelope.signature) != SIGNATURE_BYTES:
            raise BadSignatureError
        VerifyKey(key).verify(text, envelope.signature)
    except BadSignatureError:
        raise Invalid(f"{what} is not signed by {signer}") from None
    return parse(kind, envelope.body, what)


@dataclasses.dataclass(frozen=True)
class RotatedKey:
    """An operator's key that has replaced others. Those count only for the signatures that are kept."""
    current: bytes
    retired: tuple[bytes, ...]
    kept: frozenset[bytes]

    def keys_for(self, envelope: pb.Signed) -> tuple[bytes, ...]:
        is_kept = hashlib.sha256(envelope.signature + envelope.body).digest() in self.kept
        return (*self.retired, self.current) if is_kept else (self.current,)


OperatorKey = bytes | RotatedKey


def open_operators(kind: Any, envelope: pb.Signed, operator_key: OperatorKey, what: str) -> Any:
    *retired, current = (operator_key,) if isinstance(operator_key, bytes) else operator_key.keys_for(envelope)
    for key in retired:
        with contextlib.suppress(Invalid):
            return open_signed(kind, envelope, key, what, "this operator")
    return open_signed(kind, envelope, current, what, "this operator")


def open_certificate(envelope, operator_key):
    return open_operators(pb.Certificate, envelope, operator_key, "a certificate")
