"""Spin finds no store wrongly taken for whole, and no history that lacks a verdict, until a guard is removed."""

from pathlib import Path

import pytest
from test_epoch_model import assert_holds, search

GUARDS = {
    "mark.pml": ["MARK_LATE", "NO_RUN", "SAME_RUN", "MARK_ALWAYS", "NO_CLOCK", "MARK_FIRST", "NO_MESH"],
    "absence.pml": ["SHORT_STOP", "CUTS", "HEAD_COUNT", "ANY_MESH", "NO_REFUSALS"],
    "history.pml": ["MAJORITY", "NO_WAIT", "BARE_WORD"],
}


@pytest.mark.parametrize("model", GUARDS)
def test_no_router_speaks_for_the_mesh_without_what_was_confirmed(tmp_path: Path, model: str) -> None:
    assert_holds(search(tmp_path, model=model))


@pytest.mark.parametrize(("model", "weakening"), [(model, one) for model, guards in GUARDS.items() for one in guards])
def test_a_router_does_so_without_a_guard(tmp_path: Path, model: str, weakening: str) -> None:
    assert "assertion violated" in search(tmp_path, weakening, model=model)


@pytest.mark.parametrize("model", ["history.pml", "absence.pml"])
def test_every_router_can_gain_a_history(tmp_path: Path, model: str) -> None:
    assert "assertion violated" in search(tmp_path, "NEVER", model=model)
