"""Each script below this folder shows one open bug on real routers, and is named after it.

Run one by hand as root, from the project's root. It exits with 0 if the promise holds, 1 if the bug shows, and 2 if the
script itself failed; or with 77 if this host cannot show it.
With --control it leaves the trigger out. A fix replaces it by a test on the project's own rigs.
"""
import os
import subprocess
from pathlib import Path

import pytest
from known_bug import known_bug

ROOT = Path(__file__).parents[2]
SCRIPTS = sorted(path for path in Path(__file__).parent.glob("*/*") if path.is_file() and not path.suffix)
CANNOT_SHOW = 77
TRIES = 4  # some bugs need a race, so a run in which one does not show proves nothing


def play(script: Path) -> int:
    environment = os.environ | {"BIN": os.environ.get("TALLYMESH_BIN", "build/bin"), "PYTHONDONTWRITEBYTECODE": "1"}
    return subprocess.run(["timeout", "--kill-after=10", "300", script], cwd=ROOT, env=environment,
                          stdin=subprocess.DEVNULL, start_new_session=True).returncode


@pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")
@pytest.mark.parametrize("script", SCRIPTS, ids=lambda script: script.name)
def test_the_promise_holds(script):
    statuses = []
    while len(statuses) < TRIES and 1 not in statuses:
        statuses.append(play(script))
    if CANNOT_SHOW in statuses:
        pytest.skip("this host cannot show the bug")
    assert {0, 1} & set(statuses), "the script itself has failed every time"
    with known_bug(script.name):
        assert 1 not in statuses
