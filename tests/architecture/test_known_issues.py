"""The known issues and the limits, the journal and the tests that are expected to fail all name the same bugs."""
import re
from pathlib import Path

ROOT = Path(__file__).parents[2]
FILES = [page for page in (ROOT / "journal/bugs").rglob("*.md") if page.stem != "README"]
PAGES = {page.stem: page.read_text() for page in FILES}
REMAINDERS = {"impossible": "is impossible", "tried and failed": "was tried and failed", "not reached": "was not reached"}
OPEN_STATES = {*REMAINDERS, *(f"partly fixed; the rest {how}" for how in REMAINDERS.values())}
LIMIT_STATES = {"impossible", "no fault", "partly fixed; the rest is impossible", "partly fixed; the rest is no fault"}
TOO_LARGE_FOR_THE_SUITE = {"continent-loses"}  # it takes some 600 cores to show
# The open bugs that the suite does not show, each with the reason. Keep it short.
UNTESTED: dict[str, str] = {
    "newer-frr-sees-the-discard-routes": "it takes FRR 10.2 or later, which Debian 12 lacks",
    "newest-frr-forgets-the-meshs-routes": "it takes FRR 10.7, which Debian 12 lacks",
    "slow-hosts-collapse": "it takes 448 routers and 16 quiet cores",
    "proof-loop": "it takes a build with other options, and has not been repeated",
    "crash-is-lossy": "the simulated runs that were made to show it did not",
    "long-answer-passes-off": "no rig has f liars that relay queries, in a mesh whose quorum is over 2f + 1",
    "whatif-far-off": "it is a rate over many drains of a lab on quiet cores, which `bench/whatif.py` measures",
    "egress-sheds-at-peak": "it takes peak load on ten quiet cores, where row 62 of `promise-check` looks for it",
    "holds-have-no-bound": "it is a time on real threads, which belongs in a benchmark",
    "failover-slower": "it is a time on real routers, which row 98 of `promise-check` measures on quiet cores",
    "way-back-blocks-ipv6": "it takes the programs of 0.3.0, which the suite does not build",
    "harrowgate-control-share": "it takes all 640 routers, which are a benchmark",
}


def marked():
    sources = (path for path in (ROOT / "tests").rglob("*") if path.suffix in (".cc", ".h", ".py") and path.stem != "known_bug")
    bugs = {bug for path in sources for bug in re.findall(r'known_bug\(\s*"([\w-]+)"', path.read_text())}
    bugs |= {script.name for script in (ROOT / "tests/finds").glob("*/*") if script.is_file() and not script.suffix}
    lines = (ROOT / "tests/sim/expected-failures.txt").read_text().splitlines()
    bugs |= TOO_LARGE_FOR_THE_SUITE | set(UNTESTED)
    return bugs | {line.split()[1] for line in lines if line and not line.startswith("#")}


def pages_with(label):
    return {bug for bug, text in PAGES.items() if f"**{label}**" in text}


def section(path, heading):
    return (ROOT / path).read_text().partition(f"\n## {heading}\n")[2].partition("\n## ")[0]


STATES = {bug: re.search(r"\*\*State:\*\* ([^.\n]*)", text)[1] for bug, text in PAGES.items()}
ISSUES, LIMITS = pages_with("Known issue:"), pages_with("Limit:")


def test_each_bug_whose_test_is_expected_to_fail_has_a_page_that_calls_it_a_known_issue_or_else_a_limit():
    assert sorted([*ISSUES, *LIMITS]) == sorted(marked())


def test_the_readme_lists_each_known_issue_and_each_limit_once_and_nothing_else():
    parts = section("README.md", "Known issues").split("<summary>What no fix can change</summary>")
    for text, bugs in zip(parts, (ISSUES, LIMITS), strict=True):
        assert sorted(re.findall(r"^- \[[^]]+\]\(journal/bugs/open/([\w-]+)\.md\)$", text, re.M)) == sorted(bugs)
        assert set(re.findall(r"journal/bugs/(?:\w+/)?([\w-]+)\.md", text)) - {"README"} == bugs


def test_the_manual_has_one_whole_row_for_each_limit_and_no_other():
    text = section("docs/reference/limits.md", "What no fix can change")
    rows = re.findall(r"^\| \[[^|]+\]\(\.\./\.\./journal/bugs/open/([\w-]+)\.md\)[^|]*\| [^|]+ \| [^|]+ \|$", text, re.M)
    assert sorted(rows) == sorted(LIMITS)
    assert set(re.findall(r"journal/bugs/(?:\w+/)?([\w-]+)\.md", text)) == LIMITS


def test_a_limit_is_impossible_or_no_fault_and_a_second_reader_has_checked_that():
    assert {bug: STATES[bug] for bug in LIMITS if STATES[bug] not in LIMIT_STATES} == {}
    assert LIMITS - pages_with("The argument, checked.") == set()


def test_each_page_gives_its_class_and_no_open_bug_is_called_fixed():
    assert {bug: state for bug, state in STATES.items() if state not in OPEN_STATES | LIMIT_STATES | {"fixed"}} == {}
    assert {bug: STATES[bug] for bug in ISSUES if STATES[bug] not in OPEN_STATES} == {}


def test_each_page_lies_in_the_folder_of_its_state() -> None:
    assert len(FILES) == len(PAGES)
    assert [page for page in FILES if page.parent.name != ("fixed" if STATES[page.stem] == "fixed" else "open")] == []


def test_a_bug_that_is_not_fixed_has_a_test_or_names_the_bug_that_has():
    for bug in {bug for bug, state in STATES.items() if state != "fixed"} - marked():
        heir = re.search(r"\*\*State:\*\*.* What is left is \[([\w-]+)\]\(\1\.md\)", PAGES[bug])
        assert heir and heir[1] in marked(), bug


def test_every_count_that_tolerates_failures_names_a_known_issue() -> None:
    counts = 0
    for path in (ROOT / "tests").glob("*/**/*.cc"):
        for bug in re.findall(r'fails_no_more_often_than\(\s*"?([\w-]*)', path.read_text()):
            counts += 1
            assert bug in ISSUES, path
    for path in (ROOT / "tests").glob("*/**/*.py"):
        for function in path.read_text().split("\ndef "):
            if re.search(r"\ballowance\(", function):
                counts += 1
                assert re.search(r'known_bug\(\s*"', function), path
    assert counts > 0
