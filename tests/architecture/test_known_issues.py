"""The known issues, the journal and the tests that are expected to fail all name the same bugs."""
import re
from pathlib import Path

ROOT = Path(__file__).parents[2]
PAGES = {page.stem: page.read_text() for page in (ROOT / "journal/bugs").glob("*.md") if page.stem != "README"}
REMAINDERS = {"impossible": "is impossible", "tried and failed": "was tried and failed", "not reached": "was not reached"}
OPEN_STATES = {*REMAINDERS, *(f"partly fixed; the rest {how}" for how in REMAINDERS.values())}
TOO_LARGE_FOR_THE_SUITE = {"continent-loses"}  # it takes some 600 cores to show


def marked():
    sources = (path for path in (ROOT / "tests").rglob("*") if path.suffix in (".cc", ".h", ".py") and path.stem != "known_bug")
    bugs = {bug for path in sources for bug in re.findall(r'known_bug\(\s*"([\w-]+)"', path.read_text())}
    bugs |= {script.name for script in (ROOT / "tests/finds").glob("*/*") if script.is_file() and not script.suffix}
    lines = (ROOT / "tests/sim/expected-failures.txt").read_text().splitlines()
    bugs |= TOO_LARGE_FOR_THE_SUITE
    return bugs | {line.split()[1] for line in lines if line and not line.startswith("#")}


def test_the_known_issues_are_the_bugs_whose_tests_are_expected_to_fail():
    text = (ROOT / "README.md").read_text().partition("\n## Known issues\n")[2]
    listed = re.findall(r"^- \[([\w-]+)\]\(journal/bugs/\1\.md\)", text, re.M)
    assert sorted(listed) == sorted(marked())
    assert set(re.findall(r"journal/bugs/([\w-]+)\.md", text)) - {"README"} == marked()


def test_each_of_them_has_a_page_that_says_what_is_left():
    assert {bug for bug, text in PAGES.items() if "**Known issue:**" in text} == marked()


def test_each_page_gives_its_class_and_no_open_bug_is_called_fixed():
    states = {bug: re.search(r"\*\*State:\*\* ([^.\n]*)", text)[1] for bug, text in PAGES.items()}
    assert {bug: state for bug, state in states.items() if state not in OPEN_STATES | {"fixed"}} == {}
    assert {bug for bug in marked() if states[bug] == "fixed"} == set()


def test_every_count_that_tolerates_failures_names_a_known_issue() -> None:
    counts = 0
    for path in (ROOT / "tests").glob("*/**/*.cc"):
        for bug in re.findall(r'fails_no_more_often_than\(\s*"?([\w-]*)', path.read_text()):
            counts += 1
            assert "**Known issue:**" in PAGES.get(bug, ""), path
    for path in (ROOT / "tests").glob("*/**/*.py"):
        for function in path.read_text().split("\ndef "):
            if re.search(r"\ballowance\(", function):
                counts += 1
                assert re.search(r'known_bug\(\s*"', function), path
    assert counts > 0
