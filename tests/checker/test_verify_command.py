"""tally-verify as a stranger runs it."""
import json
import subprocess

import pytest
from forge import OPERATOR, OPERATOR_KEY, PROGRAM, Router, evidence, missing, pardon

A, X = Router(1, "amsterdam"), Router(2, "berlin")


@pytest.fixture
def verify(tmp_path):
    files = {
        "operator.pub": OPERATOR_KEY.hex().encode() + b"\n",
        "operator.key": bytes(OPERATOR).hex().encode() + b"\n",
        "other.pub": bytes(X.key.verify_key).hex().encode() + b"\n",
        "good": evidence("accused", [A, X], missing(A, X)),
        "framed": evidence("convicted", [Router(3, "\x1b[2Jvalid")], missing(A, X)),
        "junk": b"\x0c\xff" * 40,
        "pardon": pardon(X),
        "self-pardon": pardon(X, operator=X.key),
    }
    for name, data in files.items():
        (tmp_path / name).write_bytes(data)
    return lambda line: subprocess.run([PROGRAM, *line.split()], cwd=tmp_path, capture_output=True, text=True)


def test_it_says_what_is_proven_and_what_is_not(verify):
    result = verify("--key operator.pub good")
    assert result.returncode == 0
    assert "good: valid: amsterdam -> berlin accused" in result.stdout
    assert "At least one of amsterdam and berlin lied" in result.stdout
    assert "Not proven: Which of the two" in result.stdout


def test_the_key_may_have_a_byte_order_mark_and_utf16_is_named(verify, tmp_path):
    for encoding in ("utf-8-sig", "utf-16"):
        (tmp_path / encoding).write_text(OPERATOR_KEY.hex() + "\r\n", encoding=encoding)
    assert verify("--key utf-8-sig good").returncode == 0
    assert "this is UTF-16" in verify("--key utf-16 good").stderr


def test_one_invalid_file_among_several_gives_status_1(verify):
    result = verify("--key operator.pub --json good junk framed")
    assert (result.returncode, result.stderr) == (1, "")
    assert [json.loads(line)["valid"] for line in result.stdout.splitlines()] == [True, False, False]


def test_an_unsigned_claim_cannot_write_to_the_terminal(verify):
    assert "\x1b" not in verify("--key operator.pub framed").stdout


def test_pardoned_evidence_is_invalid(verify):
    result = verify("--key operator.pub --pardon pardon good")
    assert result.returncode == 1 and "pardon of berlin" in result.stdout


def test_the_private_key_is_called_the_wrong_key_and_never_printed(verify):
    result = verify("--key operator.key good")
    assert (result.returncode, result.stdout) == (2, "")
    assert "wrong key" in result.stderr and "operator.pub" in result.stderr
    assert bytes(OPERATOR).hex()[:16] not in result.stderr


def test_another_meshs_key_is_said_to_be_perhaps_the_wrong_one(verify):
    result = verify("--key other.pub good")
    assert result.returncode == 1 and "may be the wrong key" in result.stdout


@pytest.mark.parametrize(
    "line, message",
    [
        ("--key absent good", "absent: No such file"),
        ("--key junk good", "junk:1: expected 64 hex digits"),
        ("--key operator.pub absent", "absent: No such file"),
        ("--key operator.pub --pardon self-pardon good", "not signed by this operator"),
        ("--key operator.pub --pardon junk good", "damaged"),
    ],
)
def test_bad_input_gets_one_line_and_status_2(verify, line, message):
    result = verify(line)
    assert (result.returncode, result.stdout) == (2, "")
    assert message in result.stderr and result.stderr.count("\n") == 1
