"""When the keys of a convict and of its witness are both dead, only the operator's word makes the file valid."""
import json
import subprocess
from pathlib import Path

import pytest
from forge import OPERATOR_KEY, PROGRAM, Router, confession, evidence, missing, pardon

CONVICT, NEXT_KEY = Router(1, "x"), Router(1, "x", generation=2)
WITNESSES = [Router(number, name) for number, name in enumerate("abcd", 2)]
NOBODY = Router(0, "")


def conviction_by(witnesses: int) -> bytes:
    return evidence("convicted", [CONVICT], *(missing(one, CONVICT) for one in WITNESSES[:witnesses]))


def verify(folder: Path, file: bytes, beside: list[bytes], *words: str) -> "subprocess.CompletedProcess[str]":
    (folder / ".pardons").mkdir()
    for number, data in enumerate(beside, 1):
        (folder / ".pardons" / f"{number}-ordered-0123.pardon").write_bytes(data)
    (folder / "operator.pub").write_text(OPERATOR_KEY.hex())
    (folder / "file").write_bytes(file)
    command = [PROGRAM, "--key", "operator.pub", *words, "file"]
    return subprocess.run(command, cwd=folder, capture_output=True, text=True, check=False)


@pytest.mark.parametrize("arrival", [1, -1])
@pytest.mark.parametrize("date", [10, 30])
def test_neither_the_dates_nor_the_order_of_two_pardons_decide(tmp_path: Path, date: int, arrival: int) -> None:
    both = [pardon(CONVICT, epoch=20), pardon(WITNESSES[0], epoch=date)]
    result = verify(tmp_path, conviction_by(3), both[::arrival])
    assert result.returncode == 3 and "CANNOT TELL" in result.stdout and "--uphold x:1" in result.stdout


@pytest.mark.parametrize(
    ("witnesses", "beside", "status"),
    [
        (3, [], 1),
        (4, [pardon(CONVICT)], 0),
        (3, [pardon(CONVICT, upheld=[CONVICT])], 0),
        (3, [pardon(CONVICT), pardon(NOBODY, 0, upheld=[CONVICT])], 0),
        (3, [pardon(CONVICT, 3, upheld=[NEXT_KEY])], 3),
        (3, [pardon(CONVICT), pardon(CONVICT, upheld=[CONVICT], operator=CONVICT.key)], 3),
    ],
    ids=["alive", "one to spare", "named", "upheld later", "its next key named", "named by itself"],
)
def test_what_a_dead_witness_leaves_of_a_file(tmp_path: Path, witnesses: int, beside: list[bytes], status: int) -> None:
    assert verify(tmp_path, conviction_by(witnesses), [pardon(WITNESSES[0]), *beside]).returncode == status


def test_a_confession_needs_no_witness(tmp_path: Path) -> None:
    file = evidence("convicted", [CONVICT], confession(CONVICT))
    assert verify(tmp_path, file, [pardon(WITNESSES[0]), pardon(CONVICT)]).returncode == 0


def test_an_invalid_file_outweighs_one_that_cannot_be_told(tmp_path: Path) -> None:
    (tmp_path / "framed").write_bytes(conviction_by(2))
    result = verify(tmp_path, conviction_by(3), [pardon(WITNESSES[0]), pardon(CONVICT)], "--json", "framed")
    answers = [json.loads(line) for line in result.stdout.splitlines()]
    assert result.returncode == 1
    assert [(one["valid"], one["cannot_tell"]) for one in answers] == [(False, False), (False, True)]
