"""The live page and report.html in headless Chromium."""
import json
import re
import subprocess
import urllib.error
import urllib.request
from pathlib import Path

import pytest
from browser import chromium
from labs import BIN, ROOT, Lab, scenario_file, tally, wait_until
from selenium import webdriver

ATTACK = {"attack": {"routers": ["b"], "action": "drop", "rate": 0.2, "customer": "acme", "cover": "lie"}}


@pytest.fixture
def page():
    with chromium() as page:
        yield page


def report_of(folder, topology, stream, mode="sim", events=(), seconds=8):
    attack = {"routers": [{"stream": "acme", "hop": 2}], "action": "drop", "rate": 0.1, "customer": "acme", "cover": "none"}
    scenario = scenario_file(
        folder, topology=str(ROOT / f"examples/topologies/{topology}.yaml"), duration_s=seconds,
        traffic={"pps_per_router": 10, "streams": [{"name": "acme", "customer": "acme", "pps": 200} | stream]},
        events=[{"at_s": 1, "attack": attack}, *events])
    # So short a run cannot show that the harm has ended for good, which is status 1.
    assert tally(mode, "run", scenario, "--out", folder / "run", check=False).returncode in (0, 1)
    return (folder / "run/report.html").as_uri(), json.loads((folder / "run/run.json").read_text())["compromised"][0]


@pytest.mark.parametrize("mode", ["sim", "lab"])
def test_a_report_tells_the_whole_incident_and_fetches_nothing(page, tmp_path, mode):
    report, culprit = report_of(tmp_path, "abilene", {"from": "seattle", "to": "new-york"}, mode)
    page.open(report)
    page.keep(f"abilene-{mode}")
    assert page.text("h1") == f"{culprit} is convicted"
    assert len(page.names(".node")) == 11 and page.names(".node.convicted") == [culprit]
    assert "acme" in page.text(".hurt") and f"{culprit} signed" in page.text(".testimony")
    assert [culprit in path for path in page.each(".paths li", "e.textContent")] == [True, False]
    assert all(length > 100 for length in page.each(".map > svg .route, .delivered", "e.getTotalLength()"))
    assert page.text(".steps li").count("harmful packet") == 2
    assert subprocess.run(page.text(".story code"), shell=True, env={"PATH": f"{BIN}:/usr/bin"}).returncode == 0
    assert page.requests() == {report}


def test_the_map_follows_the_timeline_and_a_click_opens_a_verdict(page, tmp_path):
    crash = {"at_s": 5, "crash": ["chicago"]}
    report, culprit = report_of(tmp_path, "abilene", {"from": "seattle", "to": "new-york"}, events=[crash])
    page.open(report)
    assert page.names(".node.down") == ["chicago"] and page.each(".map > svg .mark.down", "1")
    page.click(".verdict.convicted > button")
    wait_until(lambda: not page.text(".story"))
    page.click(".node.convicted")
    wait_until(lambda: culprit in page.text(".story"))

    plot = page.driver.find_element("css selector", ".time .overlay")
    webdriver.ActionChains(page.driver).move_to_element_with_offset(plot, 5 - plot.size["width"] // 2, 0).perform()
    wait_until(lambda: not page.names(".node.convicted, .node.down"))


def test_a_move_from_before_any_damage_is_not_put_down_to_the_verdict(page, tmp_path):
    page.open(report_of(tmp_path, "abilene", {"from": "seattle", "to": "new-york"})[0])
    moves = [{"from": t, "routers": ["a", "hub", "b"], "new_route": ["a", "b"]} for t in (90, 100)]
    verdict = {"routers": ["hub"], "noticed": 100, "from": 102}
    assert page.driver.execute_script("return movesFor(...arguments)", {"moves": moves}, verdict) == moves[1:]
    unnoticed = {"routers": ["hub"], "claim": "convicted", "noticed": None, "from": 100}
    assert page.driver.execute_script("return movesFor(...arguments)", {"moves": moves}, unnoticed) == moves[1:]


def test_640_routers_collapse_into_sites_and_the_culprit_stands_out(page, tmp_path):
    report, culprit = report_of(tmp_path, "harrowgate", {"from": "san-e6", "to": "dtw-e7"}, seconds=3)
    page.open(report)
    page.keep("harrowgate")
    drawn = len(page.names(".node"))
    assert len(page.each(".node .site", "1")) == 40 and drawn < 50
    assert page.names(".node.convicted") == [culprit] and culprit in page.text(".label")
    page.click(".node[data-name=mia]")
    wait_until(lambda: len(page.names(".node")) == drawn + 16)


def test_the_search_finds_a_router_and_lists_its_links_with_their_load(page, tmp_path):
    tally("sim", "run", scenario_file(tmp_path), "--out", tmp_path / "run", check=False)
    status = json.loads((tmp_path / "run/routers/f/status.json").read_text())
    next(link for link in status["neighbors"] if link["name"] == "d")["load"] = 0.875
    (tmp_path / "run/routers/f/status.json").write_text(json.dumps(status))
    tally("report", tmp_path / "run")
    page.open((tmp_path / "run/report.html").as_uri())
    assert page.each("#loads tr", "e.textContent")[0] == "f → d87.5%" and "87.5% loaded" in page.text(".map > svg .loaded")
    search = page.driver.find_element("id", "search")
    search.send_keys("F")
    wait_until(lambda: page.each(".found", "e.parentNode.dataset.name") == ["f"])
    page.keep("search")
    assert sorted(page.each("#loads td:first-child", "e.textContent")) == ["a → f", "d → f", "f → a", "f → d"]
    search.send_keys("x")
    wait_until(lambda: page.text("#loads h2") == "Links of 0 routers" and not page.each(".found", "1"))


def test_routers_without_coordinates_are_spread_out_within_the_map(page, tmp_path):
    tally("sim", "run", scenario_file(tmp_path), "--out", tmp_path / "run", check=False)
    page.open((tmp_path / "run/report.html").as_uri())
    points = [complex(*point) for point in page.each(".node", "[e.getCTM().e, e.getCTM().f]")]
    [[width, height]] = page.each(".map", "[e.clientWidth, e.clientHeight]")
    assert all(0 < point.real < width and 0 < point.imag < height for point in points)
    assert min(abs(a - b) for i, a in enumerate(points) for b in points[:i]) > 60
    assert page.text("h1") == "Nothing is excluded" and not page.each(".land", "1")


@pytest.fixture
def served(tmp_path):
    with Lab(scenario_file(tmp_path), tmp_path / "lab") as lab:
        with subprocess.Popen([BIN / "tally", "web", "--port", "0", "--lab", lab.folder], stdout=subprocess.PIPE, text=True) as server:
            yield lab, server, re.search(r"http://\S+", server.stdout.readline())[0]
            server.terminate()


def test_the_live_page_shows_an_attack_a_crash_and_its_own_servers_end(page, served):
    lab, server, address = served
    page.open(address)
    assert page.text("h1") == "Nothing is excluded"
    lab.do(ATTACK)
    wait_until(lambda: page.text("h1") == "b is convicted" and "acme" in page.text(".hurt"))
    lab.do({"crash": ["f"]})
    wait_until(lambda: page.names(".node.down") == ["f"] and "No answer from f" in page.text(".warning"))
    page.keep("live")
    assert page.requests() == {address, address + "view.json"}
    server.terminate()
    wait_until(lambda: "stopped answering" in page.text(".warning"))


def test_the_server_is_read_only_and_for_this_machine_alone(served):
    def status_of(**request):
        try:
            return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(urllib.request.Request(address, **request)).status
        except urllib.error.HTTPError as error:
            return error.code

    address = served[2]
    assert address.startswith("http://127.0.0.1:")
    assert status_of() == 200
    assert status_of(method="POST", data=b"") >= 400
    assert status_of(headers={"Host": "rebound.example"}) == 403


def test_damaged_records_get_one_clear_line(tmp_path):
    tally("sim", "run", scenario_file(tmp_path), "--out", tmp_path / "run", check=False)
    Path(tmp_path / "run/topology.json").write_text('{"routers": [')
    result = tally("report", tmp_path / "run", check=False)
    assert result.returncode == 2 and "topology.json" in result.stderr and result.stderr.count("\n") == 1
