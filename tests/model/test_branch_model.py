"""Spin finds no way for an author's old disk to end a verdict unseen, and finds one without any part of the rule."""
from pathlib import Path

import pytest
from test_epoch_model import assert_holds, search


def test_a_version_replaces_only_what_its_author_has_seen(tmp_path: Path) -> None:
    assert_holds(search(tmp_path, model="branches.pml"))


@pytest.mark.parametrize("weakening",
                         ["ONE_BRANCH", "LIFT_BY_DATE", "STALE_TAG", "BY_CHANCE", "NO_REDECLARE", "FORGETFUL=2"])
def test_a_verdict_is_lost_under_a_weaker_rule(tmp_path: Path, weakening: str) -> None:
    assert "assertion violated" in search(tmp_path, weakening, model="branches.pml")
