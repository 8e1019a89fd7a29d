"""The README's known issues, the journal and the tests that are expected to fail all name the same bugs."""
import re
from pathlib import Path

ROOT = Path(__file__).parents[2]
PAGES = {page.stem.removeprefix("bug-"): page.read_text() for page in (ROOT / "journal").glob("bug-*.md")}
CLASS_OF_STATE = {
    "fixed": "fixed",
    "impossible": "impossible",
    "tried and failed": "tried and failed",
    "not reached": "not reached",
    "partly fixed; the rest is impossible": "impossible",
    "partly fixed; the rest was tried and failed": "tried and failed",
    "partly fixed; the rest was not reached": "not reached",
}


def marked():
    sources = (path for path in (ROOT / "tests").rglob("*") if path.suffix in (".cc", ".h", ".py") and path.stem != "known_bug")
    bugs = {bug for path in sources for bug in re.findall(r'known_bug\(\s*"([\w-]+)"', path.read_text())}
    lines = (ROOT / "tests/sim/expected-failures.txt").read_text().splitlines()
    return bugs | {line.split()[1] for line in lines if line and not line.startswith("#")}


def linked_in(text):
    return set(re.findall(r"bug-([\w-]+)\.md", text))


def test_the_known_issues_are_the_bugs_whose_tests_are_expected_to_fail():
    section = (ROOT / "README.md").read_text().split("\n## Known issues\n")[1].split("\n## ")[0]
    assert linked_in(section) == marked()


def test_each_of_them_has_a_page_that_says_what_is_left():
    assert {bug for bug, text in PAGES.items() if "**Known issue:**" in text} == marked()


def test_the_journal_lists_every_bug():
    assert linked_in((ROOT / "journal/README.md").read_text()) == PAGES.keys()


def test_the_journals_table_classes_and_counts_the_bugs_as_their_pages_do():
    states = {bug: re.search(r"\*\*State:\*\* ([^.\n]*)", text)[1] for bug, text in PAGES.items()}
    assert {bug: state for bug, state in states.items() if state not in CLASS_OF_STATE} == {}
    table = (ROOT / "journal/README.md").read_text()
    for name in set(CLASS_OF_STATE.values()):
        count, partly, pages = re.search(rf"^\| {name} \| (\d+) \| (\d*) \| (.*)$", table, re.M).groups()
        bugs = {bug for bug, state in states.items() if CLASS_OF_STATE[state] == name}
        assert linked_in(pages) == bugs
        assert int(count) == len(bugs)
        assert int(partly or 0) == sum(states[bug].startswith("partly") for bug in bugs)
