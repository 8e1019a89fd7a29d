"""Open bugs of the live page and of report.html.

A busy machine can make a live page look worried for a moment. So these tests wait for the wrong picture, with `shows`,
and do not look only once.
"""
import contextlib
import os
import re
import shlex
import subprocess
import time

import pytest
from browser import chromium
from known_bug import known_bug
from labs import BIN, ROOT, Lab, events, routers_in, scenario_file, tally, wait_until

ATTACK = {"attack": {"routers": ["b"], "action": "drop", "rate": 0.2, "customer": "acme", "cover": "lie"}}
ONLY_ACME = {"pps_per_router": 0, "streams": [{"name": "acme", "customer": "acme", "from": "a", "to": "d", "pps": 200}]}
ALL = list("abcdef")
VIEWS_FETCHED = "return performance.getEntriesByType('resource').length"


@pytest.fixture(scope="module")
def page():
    with chromium() as page:
        yield page


def shows(condition, patience_s=20):
    try:
        wait_until(condition, patience_s)
    except AssertionError:
        return False
    return True


@contextlib.contextmanager
def watching(page, lab):
    command = [BIN / "tally", "web", "--port", "0", "--lab", lab.folder]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as server:
        try:
            page.open(re.search(r"http://\S+", server.stdout.readline())[0])
            yield server
        finally:
            server.kill()
            page.driver.get("about:blank")  # or it would go on asking whoever has that port next


def small_lab(folder):
    return Lab(scenario_file(folder, traffic=ONLY_ACME), folder / "lab")


def view_of(page):
    return page.driver.execute_script("return fetch('view.json').then(answer => answer.json())")


def holds(lab, router, verdict):
    return any(exclusion["id"].startswith(verdict) for exclusion in lab.status(router)["exclusions"])


def convict_b(page, lab):
    lab.do(ATTACK)
    wait_until(lambda: page.names(".node.convicted") == ["b"])
    wait_until(lambda: all(holds(lab, name, "convicted:b") for name in "acdef"))


def paths_through_the_culprit(page):
    """Whether the old path is one, and whether the new."""
    return page.each(".paths li", "e.querySelector('.culprit') != null")


def open_report(page, folder, **keys):
    # So short a run cannot show that harm has ended for good, which is status 1.
    run = tally("sim", "run", scenario_file(folder, traffic=ONLY_ACME, **keys), "--out", folder / "run", check=False)
    assert run.returncode in (0, 1), run.stderr
    page.open((folder / "run/report.html").as_uri())
    return folder / "run"


def test_a_router_that_is_convicted_twice_has_two_incidents(page, tmp_path):
    script = [{"at_s": 2, **ATTACK}, {"at_s": 10, "pardon": ["b"]}, {"at_s": 40, **ATTACK}]
    run = open_report(page, tmp_path, duration_s=60, events=script)
    assert [event["id"] for event in events(run, "a", "excluded")].count("convicted:b") == 2
    convictions = page.each(".verdict.convicted", "e.classList.contains('ended')")
    assert convictions
    with known_bug("second-conviction-rewrites-history"):
        assert sorted(convictions) == [False, True]


def test_the_timeline_has_every_fault_or_says_how_many_it_lacks(page, tmp_path):
    faults = [{"at_s": 1 + n, "pause": [ALL[n % 6]], "for_s": 0.1} for n in range(12)]
    open_report(page, tmp_path, duration_s=15, events=faults)
    lanes = len(page.each(".lane.fault", "1"))
    assert lanes > 0
    with known_bug("timeline-hides-lanes"):
        assert lanes == len(faults) or re.search(rf"{len(faults) - lanes} more|of {len(faults)}\b", page.text(".time"))


def test_a_reports_search_finds_a_prefix_if_it_offers_to(page, tmp_path):
    open_report(page, tmp_path)
    search = page.driver.find_element("id", "search")
    search.send_keys("10.0.5.0/24")
    wait_until(lambda: page.text("#loads h2").startswith("Links of"))
    with known_bug("report-search-finds-no-prefix"):
        assert "prefix" not in search.get_dom_attribute("placeholder") or page.text("#loads h2") == "Links of f"


class TestAPardonedVerdict:
    @pytest.fixture(scope="class", autouse=True)
    def lab(self, page, tmp_path_factory):
        """The ended conviction is open, and acme is back on its first path."""
        with small_lab(tmp_path_factory.mktemp("pardoned")) as lab, watching(page, lab):
            convict_b(page, lab)
            wait_until(lambda: paths_through_the_culprit(page) == [True, False])
            lab.do({"pardon": ["b"]})
            wait_until(lambda: page.each(".verdict.convicted.ended", "1"))
            wait_until(lambda: lab.status("b")["counters"]["packets_forwarded"] > 400)
            page.click(".verdict.convicted.ended > button")
            wait_until(lambda: page.text(".verdict.convicted.ended .story"))
            yield lab

    def test_shows_the_detour_that_traffic_took(self, page):
        with known_bug("new-path-is-the-old"):
            assert not shows(lambda: paths_through_the_culprit(page) == [True, True], 60)

    def test_offers_no_command_that_fails(self, page, lab, tmp_path):
        environment = os.environ | {"PATH": f"{BIN}:/usr/bin", "TALLY_LAB": str(lab.folder)}

        def complaint():
            return subprocess.run(page.text(".story code"), shell=True, cwd=tmp_path, env=environment,
                                  capture_output=True, text=True).stderr

        with known_bug("pardoned-verdict-offers-export"):
            assert not shows(lambda: "is in force" in complaint())


class TestAMeshThatIsRestarted:
    @pytest.fixture(scope="class")
    def seen(self, page, tmp_path_factory):
        """b is convicted. Then all routers crash, and start again, and so does `tally web`."""

        def dates():
            return {verdict["id"]: verdict["from"] for verdict in view_of(page)["verdicts"]}

        with small_lab(tmp_path_factory.mktemp("restarted")) as lab:
            with watching(page, lab):
                convict_b(page, lab)
                seen = {"before": dates()}
            sealed = len(events(lab.folder, "a", "epoch"))
            wait_until(lambda: len(events(lab.folder, "a", "epoch")) > sealed + 4)  # past the verdict's epoch
            crashed = time.monotonic()
            lab.do({"crash": ALL, "for_s": 0.1})
            wait_until(lambda: all(lab.status(name)["uptime_s"] < time.monotonic() - crashed for name in ALL))
            with watching(page, lab):
                wait_until(lambda: page.names(".node.convicted") == ["b"])
                seen["after"] = dates()
                lab.do({"crash": ALL})
                wait_until(lambda: page.text("h1") == "No router answers")
                seen["unanswered"] = page.text("main")
        return seen

    def test_keeps_the_dates_of_its_verdicts(self, seen):
        before, after = seen["before"]["convicted:b"], seen["after"]["convicted:b"]
        with known_bug("restart-redates-verdicts"):
            assert after == pytest.approx(before, abs=0.001)

    def test_is_not_said_to_exclude_nothing_while_no_router_answers(self, seen):
        with known_bug("nobody-answers-nothing-excluded"):
            assert not re.search("No router, link or segment is excluded|Nothing has happened", seen["unanswered"])


@pytest.fixture
def lab(tmp_path):
    with small_lab(tmp_path) as lab:
        yield lab


def test_a_page_whose_server_has_died_does_not_go_on_as_if_live(page, lab):
    with watching(page, lab) as server:
        wait_until(lambda: page.each("h1.well", "1"))
        server.kill()
        wait_until(lambda: "stopped answering" in page.text(".warning"))
        with known_bug("dead-page-is-green"):
            assert not page.each("h1.well", "1") and " · live · " not in page.text("header")


def test_a_mesh_that_is_cut_in_two_is_not_green(page, lab):
    with watching(page, lab):
        lab.do({"partition": ["a", "e", "f"]})
        wait_until(lambda: len(page.each(".map > svg .mark.down", "1")) >= 4)
        with known_bug("split-mesh-is-green"):
            assert not shows(lambda: page.each("h1.well, .warning", "e.tagName") == ["H1"])


def test_a_router_is_drawn_as_down_at_the_time_of_a_past_crash(page, lab):
    with watching(page, lab):
        lab.do({"crash": ["f"], "for_s": 8})
        wait_until(lambda: "f" not in routers_in(lab.folder))
        wait_until(lambda: lab.status("f")["state"] == "running" and not page.names(".node.down"))

        def point():
            view = view_of(page)
            outages = [spell for spell in view["troubles"] if "f" in spell["routers"] and spell["until"]]
            longest = max(outages, key=lambda spell: spell["until"] - spell["from"], default={"from": 0, "until": 0})
            then = (longest["from"] + longest["until"]) / 2
            share = (then - view["start"]) / (view["end"] - view["start"])
            at = f"e.getBoundingClientRect().left + {share} * e.getBoundingClientRect().width"
            move = f"new MouseEvent('mousemove', {{bubbles: true, clientX: {at}}})"
            page.each(".time .overlay", f"e.dispatchEvent({move})")

        wait_until(lambda: point() or len(page.each(".map > svg .mark.down", "1")) >= 2)
        with known_bug("past-crash-shown-alive"):
            assert not shows(lambda: "f" not in page.names(".node.down"))


def test_a_dead_router_is_drawn_as_down_although_one_of_its_links_is_unstable(page, lab):
    def is_up():
        return next(link for link in lab.status("a")["neighbors"] if link["name"] == "b")["state"] == "up"

    def is_unstable():
        return any(one["id"] in ("unstable:a:b", "unstable:b:a") for one in lab.status("a")["exclusions"])

    def is_down_on_the_map():
        view = view_of(page)
        links = [sorted(spell["routers"]) for spell in view["troubles"] if spell["from"] == view["end"]]
        return ["b", "c"] in links and ["b", "e"] in links

    with watching(page, lab):
        for _ in range(20):
            if is_unstable():
                break
            failures = len(events(lab.folder, "a", "link_down"))
            lab.do({"cut": [["a", "b"]], "for_s": 2})
            shows(lambda: len(events(lab.folder, "a", "link_down")) > failures, 5)
            wait_until(lambda: is_up() or is_unstable())
        lab.do({"crash": ["b"]})
        wait_until(lambda: "No answer from b" in page.text(".warning") and page.each(".map > svg .mark.unstable", "1"))
        wait_until(lambda: len(page.each(".map > svg .mark.down", "1")) >= 3)
        wait_until(is_down_on_the_map)
        asked = page.driver.execute_script(VIEWS_FETCHED)
        wait_until(lambda: page.driver.execute_script(VIEWS_FETCHED) > asked + 1)
        with known_bug("unstable-keeps-a-dead-router-alive"):
            assert not shows(lambda: "b" not in page.names(".node.down"))


def test_the_attack_that_the_labs_guide_suggests_ends_in_a_conviction(tmp_path):
    explore = (ROOT / "docs/lab.md").read_text().partition("## Explore")[2]
    lines = re.findall(r"^    tally lab (.*)", explore, re.MULTILINE)
    up, attack = (shlex.split(line, comments=True) for line in lines[:2])
    with Lab(ROOT / up[1], tmp_path / "lab", *up[2:]) as lab:
        tally("lab", *attack, "--dir", lab.folder)
        wait_until(lambda: holds(lab, "seattle", ("accused", "convicted")))
        with known_bug("explore-convicts-nobody"):
            assert shows(lambda: holds(lab, "seattle", "convicted"), 5)
