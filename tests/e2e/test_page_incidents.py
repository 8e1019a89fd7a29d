"""An incident belongs to one key of a router, on the page, in a report and in `tally explain`."""
import json
import re
import shlex
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from browser import Page
from labs import ROOT, Lab, events, tally, wait_until
from pages import ACME, ALL, ATTACK, convict_b, holds, open_report, page, small_lab, view_of, watching  # noqa: F401
from small_mesh import NAMES, SmallMesh, mesh  # noqa: F401


def paths_through_the_culprit(page: Page) -> Any:
    """Whether the old path is one, and whether the new."""
    return page.each(".paths li", "e.querySelector('.culprit') != null")


def which_have_ended(page: Page) -> Any:
    return page.each(".verdict.convicted", "e.classList.contains('ended')")


def convictions_in(answer: Any) -> list[Any]:
    return [one for one in answer["verdicts"] if one["verdict"] == "convicted"]


@pytest.mark.parametrize("second_victim", ["acme", "bolt"])
def test_a_router_that_is_convicted_twice_has_two_incidents(page: Page, tmp_path: Path, second_victim: str) -> None:
    again = {"attack": ATTACK["attack"] | {"customer": second_victim}}
    script = [{"at_s": 2, "for_s": 7, **ATTACK}, {"at_s": 10, "pardon": ["b"]}, {"at_s": 40, **again}]
    traffic = {"pps_per_router": 0, "streams": [ACME, ACME | {"name": "bolt", "customer": "bolt"}]}
    run = open_report(page, tmp_path, duration_s=60, events=script, traffic=traffic)
    page.keep("convicted-twice")
    assert [event["id"] for event in events(run, "a", "excluded")].count("convicted:b") == 2
    assert which_have_ended(page) == [False, True]
    assert float(re.findall(r"([\d.]+) slongest harm", page.text(".figure"))[0]) < 8
    assert max(map(float, re.findall(r"\+([\d.]+) s", page.text(".steps")))) < 8

    answer = json.loads(tally("explain", "--json", "--run", run).stdout)
    second, first = convictions_in(answer)
    assert {harm["customer"] for harm in first["harm"]} == {"acme"}
    assert {harm["customer"] for harm in second["harm"]} == {second_victim}
    assert max(harm["last_at"] for harm in first["harm"]) < first["until"]
    assert first["until"] < min(harm["first_at"] for harm in second["harm"])
    assert second["check"] and first["check"] != second["check"]
    accusations = [one for one in answer["verdicts"] if one["verdict"] == "accused"]
    assert accusations and all(one["until"] - one["from"] < 8 for one in accusations)


def test_the_open_page_follows_plain_routers_through_a_pardon_a_second_conviction_and_restarts(
        page: Page, mesh: SmallMesh) -> None:
    def dates() -> list[Any]:
        """Once all are heard, and `tally explain` gives the same."""
        seen: list[Any] = []

        def agree() -> bool:
            told = tally("explain", "--json", *mesh.sockets(*"abcdey"), check=False).stdout
            answers = [view_of(page), json.loads(told or '{"witnesses": 0}')]
            seen[:] = [[(one["from"], one["until"]) for one in convictions_in(answer)]
                       for answer in answers if answer["witnesses"] == 6]
            return len(seen) == 2 and seen[0] == seen[1]

        wait_until(agree)
        return list(seen[0])

    with watching(page, *mesh.sockets(*NAMES)):
        mesh.plant("x")
        mesh.await_blame("convicted:x", at="abcdey")
        wait_until(lambda: page.text("h1") == "x is convicted" and "tally evidence export" in page.text(".story code"))
        [(began, _)] = dates()
        tally("pardon", "x", "--keys", mesh.keys, *mesh.sockets("a"))
        mesh.install("x")
        wait_until(lambda: page.each("h1.well", "1") and which_have_ended(page) == [True])
        assert not page.names(".node.convicted")
        mesh.plant("x")
        mesh.await_blame("convicted:x", at="abcdey")
        wait_until(lambda: page.text("h1") == "x is convicted" and which_have_ended(page) == [False, True])
        page.keep("plain-convicted-twice")
        second, first = dates()
        assert began == first[0] < first[1] < second[0]
        for name in NAMES:
            mesh.install(name)
        assert dates() == [second, first]


class TestAPardonedVerdict:
    @pytest.fixture(scope="class", autouse=True)
    def story(self, page: Page, tmp_path_factory: pytest.TempPathFactory) -> Iterator[None]:
        """The ended conviction is open, and acme is back on its first path."""
        with small_lab(tmp_path_factory.mktemp("pardoned")) as lab, watching(page, "--lab", lab.folder):
            convict_b(page, lab)
            wait_until(lambda: paths_through_the_culprit(page) == [True, False])
            lab.do({"pardon": ["b"]})
            wait_until(lambda: page.each(".verdict.convicted.ended", "1"))
            wait_until(lambda: [harm for harm in lab.status("a")["harm"] if "b" in harm["new_route"]])
            page.driver.refresh()
            wait_until(lambda: page.each(".verdict.convicted.ended > button", "e.click() ?? 1"))
            wait_until(lambda: page.text(".verdict.convicted.ended .story"))
            page.keep("pardoned")
            yield

    def test_shows_the_detour_that_traffic_took(self, page: Page) -> None:
        wait_until(lambda: re.fullmatch("Old patha → b → c → d New patha → [ef] → d", page.text(".paths li")))

    def test_says_so_and_draws_no_path_for_the_present(self, page: Page) -> None:
        assert page.text(".verdict.convicted .badge") == "pardoned" and "b is pardoned" in page.text(".steps")
        assert page.text(".moment").startswith("Now") and not any(page.each("svg .route", "e.getAttribute('d')"))
        assert "was convicted b" in page.text(".lane.convicted")

    def test_offers_no_command_that_fails(self, page: Page) -> None:
        wait_until(lambda: page.each(".story .testimony li:first-child, .story code", "e.tagName") == ["LI"])


class TestAMeshThatIsRestarted:
    @pytest.fixture(scope="class")
    def seen(self, page: Page, tmp_path_factory: pytest.TempPathFactory) -> dict[str, Any]:
        """b is convicted. Then all routers crash, and start again, and so does `tally web`."""
        seen: dict[str, Any] = {}

        def note_date(when: str) -> bool:
            view = view_of(page)
            seen[when] = [verdict["from"] for verdict in convictions_in(view)
                          if verdict["holders"] == view["witnesses"] == 5]
            return bool(seen[when])

        with small_lab(tmp_path_factory.mktemp("restarted")) as lab:
            with watching(page, "--lab", lab.folder):
                convict_b(page, lab)
                wait_until(lambda: note_date("before"))
            sealed = len(events(lab.folder, "a", "epoch"))
            wait_until(lambda: len(events(lab.folder, "a", "epoch")) > sealed + 4)  # past the verdict's epoch
            crashed = time.monotonic()
            lab.do({"crash": ALL, "for_s": 0.1})
            wait_until(lambda: all(lab.status(name)["uptime_s"] < time.monotonic() - crashed for name in ALL))
            with watching(page, "--lab", lab.folder):
                wait_until(lambda: note_date("after"))
                wait_until(lambda: page.text("h1") == "b is convicted")
                page.keep("restarted")
                seen["timeline"] = page.text(".time")
                lab.do({"crash": ALL})
                wait_until(lambda: page.text("h1") == "No router answers")
                page.keep("nobody-answers")
                assert page.each("header, main", "e.tagName") == ["HEADER", "MAIN"]
                seen["unanswered"] = page.text("main")
        return seen

    def test_keeps_the_dates_of_its_verdicts(self, seen: dict[str, Any]) -> None:
        assert seen["after"] == pytest.approx(seen["before"], abs=0.001)

    def test_is_said_to_have_forgotten_its_failures_and_moves(self, seen: dict[str, Any]) -> None:
        assert re.search("Failures and moves before .* may be missing", seen["timeline"])

    def test_is_not_said_to_exclude_nothing_while_no_router_answers(self, seen: dict[str, Any]) -> None:
        assert not re.search("No router, link or segment is excluded|Nothing has happened", seen["unanswered"])


def test_the_attack_that_the_labs_guide_suggests_ends_in_a_conviction(tmp_path: Path) -> None:
    explore = (ROOT / "docs/operate/lab.md").read_text().partition("## Explore")[2]
    lines = re.findall(r"^    tally lab (.*)", explore, re.MULTILINE)
    up, attack = (shlex.split(line, comments=True) for line in lines[:2])
    with Lab(ROOT / up[1], tmp_path / "lab", *up[2:]) as lab:
        tally("lab", *attack, "--dir", lab.folder)
        wait_until(lambda: holds(lab, "seattle", "convicted"))
