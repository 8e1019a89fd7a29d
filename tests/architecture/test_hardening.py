"""Every program that is shipped has the defences of cmake/hardening.cmake."""
import os
import re
import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
BIN = Path(os.environ.get("TALLYMESH_BIN", ROOT / "build" / "bin"))
SHIPPED = " ".join(re.findall(r"install\(TARGETS (.*) DEST", (ROOT / "packaging/CMakeLists.txt").read_text())).split()
SIGNS = {
    "stack protector": r"UND __stack_chk_fail@",
    "fortified calls": r"UND __\w+_chk@",
    "position independence": r"Flags:.* PIE",
    "read-only relocations": r"GNU_RELRO",
    "immediate binding": r"Flags:.* NOW",
    "a stack that cannot be run": r"GNU_STACK .* RW ",
}


@pytest.mark.parametrize("program", SHIPPED)
def test_a_shipped_program_is_hardened(program: str) -> None:
    listing = ["readelf", "-W", "--segments", "--dynamic", "--dyn-syms", str(BIN / program)]
    shown = subprocess.check_output(listing, text=True)
    assert [defence for defence, sign in SIGNS.items() if not re.search(sign, shown)] == []


def test_the_router_is_among_them() -> None:
    assert "tallyd" in SHIPPED
