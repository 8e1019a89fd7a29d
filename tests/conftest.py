"""Shapes the suite for `pytest -n N --dist loadgroup`, which hands out single cases in the order given here."""
import pytest

pytest.register_assert_rewrite("true_answers")

# Parts of the names of the longest cases, longest first. They start first, so that no worker ends long after the rest.
LONGEST = [
    "test_every_answer_is_true",
    "test_long_flows", "test_calm_after_storm", "[one-customer-", "[honest-storm-", "[colluding-rewrite-", "[rolling-",
    "[healing-", "[split-", "[only-way-", "[room-to-spare-",
    "seal_different_sets", "longer_than_a_crossing", "test_no_more_arrives",
    "test_too_many_prefixes", "test_dissector.py",
    "test_liars_that_come_first", "test_lab_hosts.py", "test_guide.py", "test_lab.py",
    "test_640_routers", "test_commands.py", "test_stale_routes.py", "test_congested.py", "test_pardons.py",
]


@pytest.fixture(params=["host", "container"])
def either_reboot(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> None:
    """Runs a test with both kinds of reboot of testbed/machine."""
    monkeypatch.setattr("machine.Machine.is_container", request.param == "container")


def shares_a_fixture(item: pytest.Function) -> bool:
    """With the other cases of its file. Such a fixture is costly, and they may depend on their order in using it."""
    return any(fixtures[-1].scope in ("class", "module") for fixtures in item._fixtureinfo.name2fixturedefs.values())


def rank(item: pytest.Function) -> int:
    name = item.path.name if shares_a_fixture(item) else item.nodeid
    return next((place for place, part in enumerate(LONGEST) if part in name), len(LONGEST))


@pytest.hookimpl(tryfirst=True)  # xdist reads the groups in the same hook
def pytest_collection_modifyitems(items: list[pytest.Function]) -> None:
    for item in filter(shares_a_fixture, items):
        item.add_marker(pytest.mark.xdist_group(item.path.stem))
    items.sort(key=rank)
