"""Spin finds no fault in the epoch rule, and finds one as soon as any part of the rule is taken away."""
import re
import subprocess
from pathlib import Path

import pytest

MODELS = Path(__file__).parents[2] / "model"


def search(folder, *switches, model="epochs.pml"):
    def run(*command):
        return subprocess.run(command, cwd=folder, check=True, capture_output=True, text=True).stdout

    (folder / model).write_text((MODELS / model).read_text())
    run("spin", *(f"-D{switch}" for switch in switches), "-a", model)
    run("gcc", "-O2", "-w", "-DSAFETY", "-o", "pan", "pan.c")
    return run("./pan", "-m4000000")


def assert_holds(report):
    assert "errors: 0" in report
    assert "Search not completed" not in report and "max search depth too small" not in report
    unreached = re.findall(r"\.pml:\d+, state \d+, (.*)", report)
    assert set(unreached) <= {'"-end-"'}, "a step that never happens proves nothing"


def test_connected_routers_never_seal_different_sets(tmp_path):
    assert_holds(search(tmp_path))


def test_nor_do_they_if_the_wait_is_longer_than_a_crossing(tmp_path):
    assert_holds(search(tmp_path, "WAIT=4"))


def test_every_router_seals_when_there_is_no_attacker_and_no_fault(tmp_path):
    assert_holds(search(tmp_path, "PEACE"))


@pytest.mark.parametrize("weakening", ["NO_SKIP", "NO_QUIET", "WAIT=2", "HIGHEST_ONLY", "SKIP_ON_CHANGE"])
def test_routers_seal_different_sets_under_a_weaker_rule(tmp_path, weakening):
    assert re.search(r"assertion violated.*was_cut", search(tmp_path, weakening))


def test_epochs_are_skipped_if_authors_name_them_too_late(tmp_path):
    assert "assertion violated" in search(tmp_path, "PEACE", "NO_LEAD")


def test_the_records_of_a_deferred_source_need_not_spoil_an_epoch(tmp_path):
    assert_holds(search(tmp_path, model="deferral.pml"))


@pytest.mark.parametrize("weakening", ["NOT_DEFERRED", "NO_WORST_CASE", "ANY_NUMBER F=0", "ALL_COUNT", "JUDGES_JUDGED",
                                       "JUDGED_COUNT", "ANY_JUDGE", "HOLD_FREELY"])
def test_a_looser_rule_of_deferral_splits_an_epoch(tmp_path, weakening):
    assert "assertion violated" in search(tmp_path, *weakening.split(), model="deferral.pml")
