"""What the tests of the page share: a browser, `tally web`, and a small lab with one victim."""
import contextlib
import re
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from browser import Page, chromium
from labs import BIN, Lab, scenario_file, tally, wait_until

ATTACK = {"attack": {"routers": ["b"], "action": "drop", "rate": 0.2, "customer": "acme", "cover": "lie"}}
ACME = {"name": "acme", "customer": "acme", "from": "a", "to": "d", "pps": 200}
ONLY_ACME = {"pps_per_router": 0, "streams": [ACME]}
ALL = list("abcdef")


@pytest.fixture(scope="module")
def page() -> Iterator[Page]:
    with chromium() as page:
        yield page


@contextlib.contextmanager
def watching(page: Page, *target: str | Path) -> Iterator[subprocess.Popen[str]]:
    with subprocess.Popen([BIN / "tally", "web", "--port", "0", *target], stdout=subprocess.PIPE, text=True) as server:
        try:
            assert server.stdout
            page.open(re.findall(r"http://\S+", server.stdout.readline())[0])
            yield server
        finally:
            server.kill()
            page.driver.get("about:blank")  # or it would go on asking whoever has that port next


def small_lab(folder: Path) -> Lab:
    return Lab(scenario_file(folder, traffic=ONLY_ACME), folder / "lab")


@pytest.fixture
def lab(tmp_path: Path) -> Iterator[Lab]:
    with small_lab(tmp_path) as lab:
        yield lab


def view_of(page: Page) -> Any:
    return page.driver.execute_script("return fetch('view.json').then(answer => answer.json())")


def holds(lab: Lab, router: str, verdict: str) -> bool:
    return any(exclusion["id"].startswith(verdict) for exclusion in lab.status(router)["exclusions"])


def convict_b(page: Page, lab: Lab) -> None:
    lab.do(ATTACK)
    wait_until(lambda: page.names(".node.convicted") == ["b"])
    wait_until(lambda: all(holds(lab, name, "convicted:b") for name in "acdef"))


def open_report(page: Page, folder: Path, **keys: Any) -> Path:
    # So short a run cannot show that harm has ended for good, which is status 1.
    scenario = scenario_file(folder, **{"traffic": ONLY_ACME, **keys})
    run = tally("sim", "run", scenario, "--out", folder / "run", check=False)
    assert run.returncode in (0, 1), run.stderr
    page.open((folder / "run/report.html").as_uri())
    return folder / "run"
