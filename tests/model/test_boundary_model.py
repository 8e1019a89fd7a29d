"""Spin finds no way for queues between the planes to make correct routers contradict each other, and finds one when any
rule is broken."""
import pytest
from test_epoch_model import assert_holds, search

BUGS = {
    "lookup.pml": ["ACK_FIRST", "OVERTAKE", "LOG_LAST", "LOST_FIRST", "HELD_FIRST", "RING_DROPS"],
    "boundary.pml": ["OWN_CLOCK", "ONE_WORKER", "NEWS_FIRST", "INNER_OWN_CLOCK", "CLOSED_OVERTAKES", "SEND_IN_ANY",
                     "RECEIVED_IN_ANY", "DATED_BY_CONTROL"],
}


@pytest.mark.parametrize("model", BUGS)
def test_no_delay_between_the_planes_makes_correct_routers_contradict_each_other(tmp_path, model):
    assert_holds(search(tmp_path, model=model))


@pytest.mark.parametrize("model, bug", [(model, bug) for model, bugs in BUGS.items() for bug in bugs])
def test_they_do_if_a_rule_of_the_boundary_is_broken(tmp_path, model, bug):
    assert "assertion violated" in search(tmp_path, bug, model=model)
