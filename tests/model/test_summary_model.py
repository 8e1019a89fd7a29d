"""Spin finds no way for correct routers' summaries to contradict each other, and finds one when any guard is removed."""
import pytest
from test_epoch_model import assert_holds, search

GUARDS = ["NEW_INNER", "NEW_DOWNSTREAM", "OPEN_UPSTREAM", "OPEN_INNER", "SHORT_AHEAD", "SHORT_BEHIND", "NO_MARGIN",
          "REDATED", "REOPENED", "BELIEVE_REPEAT", "SEND_UNCOUNTED", "NEVER_BLIND", "KEEP_COUNTS", "TAKE_TWICE", "NO_HASH",
          "KEEP_CLOSED", "KEEP_EARLY", "COUNT_EARLY", "OWN_DATE", "BY_STAMP"]


@pytest.mark.parametrize("size", [("ROUTERS=3", "PACKETS=2"), ("ROUTERS=4", "PACKETS=1")])
def test_no_more_arrives_than_was_sent_whatever_the_clocks_restarts_and_links_do(tmp_path, size):
    assert_holds(search(tmp_path, *size, model="summaries.pml"))


@pytest.mark.parametrize("weakening", GUARDS)
def test_correct_routers_contradict_each_other_without_a_guard(tmp_path, weakening):
    assert "assertion violated" in search(tmp_path, weakening, model="summaries.pml")
