"""Shapes the suite for `pytest -n N --dist loadgroup`, which hands out single cases in the order given here."""
import pytest

# Parts of the names of the longest cases, longest first. They start first, so that no worker ends long after the rest.
LONGEST = ["one-customer", "test_pardons.py"]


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
