"""Reading bytes that nobody vouches for, and opening signed messages."""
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


def open_certificate(envelope, operator_key):
    return open_signed(pb.Certificate, envelope, operator_key, "a certificate", "this operator")
