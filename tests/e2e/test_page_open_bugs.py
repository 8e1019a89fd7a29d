"""What the page and a run's print still say wrongly."""
import re
import time
from pathlib import Path
from typing import Any

import pytest
from browser import Page
from known_bug import known_bug
from labs import Lab, scenario_file, tally, wait_until
from labs import events as logged
from pages import ATTACK, ONLY_ACME, convict_b, holds, lab, open_report, page, view_of, watching  # noqa: F401
from plain_mesh import ask
from small_mesh import NAMES, SmallMesh, mesh  # noqa: F401
from test_page_hearsay import all_but, telling
from test_page_operations import order, rows


def refresh(page: Page) -> Any:
    """Draws a view that was asked for after this call."""
    page.driver.refresh()
    wait_until(lambda: page.names(".node"))
    return view_of(page)


def await_silence(page: Page, router: str) -> None:
    wait_until(lambda: router in [one["router"] for one in view_of(page)["silent"]])


def test_a_router_behind_a_dead_one_is_not_called_down(page: Page, mesh: SmallMesh) -> None:
    with watching(page, *mesh.sockets("a")):
        mesh.kill("y")
        wait_until(lambda: "y" in page.names(".node.down") and mesh.status("a")["reachable_routers"] < 6)
        refresh(page)
        down = page.names(".node.down")
    assert mesh.processes["e"].poll() is None
    with known_bug("one-socket-says-down"):
        assert "e" not in down


def test_routers_that_stay_dead_after_a_restart_of_all_are_drawn(page: Page, mesh: SmallMesh) -> None:
    with watching(page, *mesh.sockets(*NAMES)):
        wait_until(lambda: len(page.names(".node")) == len(NAMES))
        for name in NAMES:
            mesh.kill(name)
        for name in all_but("ey"):
            mesh.start(name)
        wait_until(lambda: all(mesh.status(name)["links_up"] == 6 for name in all_but("ey")))
        refresh(page)
        wait_until(lambda: "5 of 7" in page.text("header"))
        drawn = sorted(page.names(".node"))
    with known_bug("dead-routers-vanish"):
        assert drawn == sorted(NAMES)


def test_a_cut_stays_in_the_history_when_one_of_its_ends_crashes_during_it(page: Page, tmp_path: Path) -> None:
    open_report(page, tmp_path, duration_s=30, events=[{"at_s": 5, "cut": [["a", "e"]], "for_s": 14},
                                                       {"at_s": 17, "crash": ["e"], "for_s": 6}])
    outages = rows(page, "down", ended=True)
    assert outages["e"].startswith("from 17.")
    with known_bug("cut-is-forgotten"):
        assert "a – e" in outages


def test_the_print_of_a_run_tells_both_convictions_of_a_pardoned_router(tmp_path: Path) -> None:
    events = [{"at_s": 2, **ATTACK}, {"at_s": 10, "pardon": ["b"]}]
    scenario = scenario_file(tmp_path, duration_s=40, traffic=ONLY_ACME, events=events)
    said = tally("sim", "run", scenario, "--out", tmp_path / "run", check=False).stdout
    assert [one["id"] for one in logged(tmp_path / "run", "a", "excluded")].count("convicted:b") == 2
    with known_bug("print-merges-two-keys"):
        assert said.count("convicted:b") == 2


def test_the_kept_view_still_has_the_victim_after_routers_stop_one_by_one(page: Page, lab: Lab) -> None:
    with watching(page, "--lab", lab.folder):
        convict_b(page, lab)
        wait_until(lambda: "acme" in page.text(".story .hurt"))
        for name in "abcdef":
            lab.do({"crash": [name]})
            await_silence(page, name)
        refresh(page)
        wait_until(lambda: page.text("h1") == "No router answers")
        assert page.names(".node.convicted") == ["b"]
        story = page.text(".story")
    with known_bug("last-survivor-forgets"):
        assert "acme" in story


def test_the_report_of_a_run_that_failed_is_not_green(page: Page, tmp_path: Path) -> None:
    open_report(page, tmp_path, expect={"total_loss": 0}, events=[{"at_s": 1, "partition": ["d"]}])
    assert "Check failed" in page.text(".warning")
    with known_bug("failed-run-is-green"):
        assert not page.each("h1.well", "1")


def test_all_times_on_the_page_are_in_one_zone(page: Page, mesh: SmallMesh, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("TZ", "UTC")
    page.driver.execute_cdp_cmd("Emulation.setTimezoneOverride", {"timezoneId": "Asia/Tokyo"})
    try:
        with watching(page, *mesh.sockets(*NAMES)):
            tally("drain", "d", *mesh.sockets("d"))
            wait_until(lambda: "d" in rows(page, "drained") and "as of" in page.text("#support"))
            hours = [int(re.findall(r"(\d\d):\d\d:\d\d", text)[0])
                     for text in (rows(page, "drained")["d"], page.text("#support"))]
    finally:
        page.driver.execute_cdp_cmd("Emulation.setTimezoneOverride", {"timezoneId": ""})
    with known_bug("two-time-zones"):
        assert (hours[0] - hours[1]) % 24 in (23, 0, 1)


def test_a_new_lab_in_the_same_folder_has_none_of_the_old_ones_verdicts(page: Page, lab: Lab) -> None:
    with watching(page, "--lab", lab.folder):
        convict_b(page, lab)
        lab.down()
        tally("lab", "up", lab.file, "--dir", lab.folder)
        assert not holds(lab, "a", "convicted")
        wait_until(lambda: view_of(page)["answering"] == 6)
        verdicts = [one["id"] for one in view_of(page)["verdicts"]]
    with known_bug("old-labs-verdicts"):
        assert "convicted:b" not in verdicts


def test_one_neighbour_cannot_date_a_routers_outage_back_by_days(page: Page, mesh: SmallMesh) -> None:
    start = time.time() - mesh.status("b")["uptime_s"]
    liar = telling(mesh, "a", "b", link_down=start - 3 * 86400, link_up=start + 10)
    with watching(page, *mesh.sockets(liar, *all_but("a"))):
        wait_until(lambda: view_of(page)["answering"] == len(NAMES))
        starts = [one["from"] for one in view_of(page)["troubles"] if one["routers"] == ["b"]]
    with known_bug("page-backdated-outage"):
        assert all(since > start - 86400 for since in starts)


def test_an_order_that_was_undone_is_not_drawn_on_a_liars_word(page: Page, mesh: SmallMesh) -> None:
    order(mesh, "avoid", "c", "--for", "2h")
    wait_until(lambda: all(mesh.status(name)["orders"] for name in NAMES))
    old = {"status": mesh.status("a")["orders"], "signed": ask(mesh.socket("a"), "signed")["orders"]}
    order(mesh, "avoid", "c", "--undo")
    wait_until(lambda: not any(mesh.status(name)["orders"] for name in NAMES))

    def lie(request: Any, reply: Any) -> None:
        if request["command"] in old:
            reply["orders"] = old[request["command"]]

    with watching(page, *mesh.sockets(mesh.liar("a", lie), "b")):
        wait_until(lambda: refresh(page)["answering"] == 2 and "2 of 2" in page.text("header"))
        avoided = page.names(".node.avoided")
    with known_bug("page-undone-order"):
        assert avoided == []
