"""On the page, green, "live", "nothing" and "alive" need knowledge, and a list that is cut says so."""
import json
import signal
from pathlib import Path

import pytest
from browser import Page
from labs import Lab, routers_in, tally, wait_until
from pages import ALL, convict_b, holds, lab, open_report, page, view_of, watching  # noqa: F401
from small_mesh import SmallMesh, mesh  # noqa: F401


def test_the_timeline_says_how_many_faults_it_lacks(page: Page, tmp_path: Path) -> None:
    faults = [{"at_s": 1 + n, "pause": [ALL[n % 6]], "for_s": 0.1} for n in range(12)]
    open_report(page, tmp_path, duration_s=15, events=faults)
    assert f"{len(page.each('.lane.fault', '1'))} of 12 faults" in page.text(".time")


def test_a_page_with_more_verdicts_than_it_lists_says_so_and_draws_them(page: Page, tmp_path: Path) -> None:
    run = open_report(page, tmp_path)
    subjects = [["a", "b"]] * 209 + [["e", "d"]]
    verdicts = [{"id": f"unstable:{n}", "verdict": "unstable", "routers": ends, "epoch": n}
                for n, ends in enumerate(subjects)]
    for file in run.glob("routers/*/status.json"):
        file.write_text(json.dumps(json.loads(file.read_text()) | {"exclusions": verdicts}))
    tally("report", run)
    page.open((run / "report.html").as_uri())
    page.keep("many-verdicts")
    assert len(page.each(".verdict", "1")) == 200 and "8 of 210 verdicts" in page.text(".time")
    assert "10 more verdicts" in page.text("h1") and "10 more verdicts" in page.text("aside")
    assert len(page.each(".map > svg .mark.unstable", "1")) == 2


def test_a_reports_search_finds_a_prefix(page: Page, tmp_path: Path) -> None:
    open_report(page, tmp_path)
    page.driver.find_element("id", "search").send_keys("10.0.5.0/24")
    wait_until(lambda: page.text("#loads h2") == "Links of f")


def test_the_search_finds_the_last_of_many_prefixes_also_in_a_new_certificate(page: Page, mesh: SmallMesh) -> None:
    file = mesh.folder / "mesh.yaml"
    with watching(page, *mesh.sockets(*"acd")):
        for count in (12, 13):
            described = json.loads(file.read_text())
            prefixes = described["routers"][1]["prefixes"] = [f"10.{100 + n}.0.0/16" for n in range(count)]
            file.write_text(json.dumps(described))
            tally("keygen", file, "--out", mesh.keys)
            mesh.kill("b")
            (mesh.folder / "b/router.cert").write_bytes((mesh.keys / "routers/b/router.cert").read_bytes())
            mesh.start("b")
            page.each("#search", f"(e.value = '{prefixes[-1]}', e.dispatchEvent(new Event('input')))")
            wait_until(lambda: page.text("#loads h2") == "Links of b")


def test_a_router_that_was_silent_when_the_page_started_is_heard_later(
        page: Page, lab: Lab, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("TALLY_KEYS", str(lab.folder))
    monkeypatch.chdir(lab.folder / "routers")
    with watching(page, *(f"--socket={name}/control.sock" for name in ["../late", *"bcdef"])):
        (lab.folder / "late").symlink_to("routers/a")
        convict_b(page, lab)
        wait_until(lambda: "acme" in page.text(".hurt"))


@pytest.mark.parametrize("fate", [signal.SIGKILL, signal.SIGSTOP])
def test_a_page_whose_server_has_died_or_hangs_does_not_go_on_as_if_live(page: Page, lab: Lab, fate: int) -> None:
    with watching(page, "--lab", lab.folder) as server:
        wait_until(lambda: page.each("h1.well", "1"))
        server.send_signal(fate)
        wait_until(lambda: "stopped answering" in page.text(".warning"), 25)  # a request is given up after 30 s
        page.keep("stale")
        assert not page.each("h1.well", "1") and " · live · " not in page.text("header")
        assert "routers answer" not in page.text("header") and "is excluded" not in page.text("#app")
        if fate == signal.SIGSTOP:
            server.send_signal(signal.SIGCONT)
            wait_until(lambda: page.each("h1.well", "1"))


@pytest.mark.parametrize("part", ["aef", "af"])
def test_a_mesh_that_is_cut_in_two_is_not_green(page: Page, lab: Lab, part: str) -> None:
    with watching(page, "--lab", lab.folder):
        lab.do({"partition": list(part)})
        wait_until(lambda: page.text("h1.down") == "The mesh is split"
                   and f"joins {len(part)} of" in page.text(".warning"))
        page.keep("split-" + part)


def test_a_router_is_drawn_as_down_at_the_time_of_a_past_crash(page: Page, lab: Lab) -> None:
    with watching(page, "--lab", lab.folder):
        lab.do({"crash": ["f"], "for_s": 8})
        wait_until(lambda: "f" not in routers_in(lab.folder))
        wait_until(lambda: lab.status("f")["state"] == "running" and not page.names(".node.down"))

        def was_down() -> bool:
            view = view_of(page)
            outages = [spell for spell in view["troubles"] if spell["routers"][1:] == ["f"] and spell["until"]]
            longest = max(outages, key=lambda spell: spell["until"] - spell["from"], default={"from": 0, "until": 0})
            then = (longest["from"] + longest["until"]) / 2
            share = (then - view["start"]) / (view["end"] - view["start"])
            at = f"e.getBoundingClientRect().left + {share} * e.getBoundingClientRect().width"
            move = f"new MouseEvent('mousemove', {{bubbles: true, clientX: {at}}})"
            page.each(".time .overlay", f"e.dispatchEvent({move})")
            return bool(page.names(".node.down") == ["f"])

        wait_until(was_down)


def test_a_dead_router_is_drawn_as_down_although_one_of_its_links_is_unstable(page: Page, lab: Lab) -> None:
    def is_unstable_or_cut_again() -> bool:
        if holds(lab, "a", "unstable:a:b") or holds(lab, "a", "unstable:b:a"):
            return True
        link = next(link for link in lab.status("a")["neighbors"] if link["name"] == "b")
        if link["state"] == "up":
            lab.do({"cut": [["a", "b"]], "for_s": 2})
        return False

    with watching(page, "--lab", lab.folder):
        wait_until(is_unstable_or_cut_again, 120)
        lab.do({"crash": ["b"]})
        page.driver.find_element("id", "search").send_keys("b")
        drawn = ".node.down[data-name=b], #loads td.unstable"
        wait_until(lambda: {"b: down", "down, unstable"} <= set(page.each(drawn, "e.textContent")))
        page.keep("dead-and-unstable")
