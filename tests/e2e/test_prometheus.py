"""The metrics and the alert rules, with a real Prometheus."""
import contextlib
import json
import re
import socket
import subprocess
import urllib.parse
import urllib.request

import pytest
from labs import ROOT, rows, scenario_file, tally, wait_until

RULES = ROOT / "packaging" / "alerts.yaml"


def fetch(address, path, patience_s=10):
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    return direct.open(f"http://{address}{path}", timeout=patience_s).read()


@pytest.fixture(scope="module")
def lab(tmp_path_factory):
    folder = tmp_path_factory.mktemp("metrics")
    tally("lab", "up", scenario_file(folder), "--dir", folder / "lab", "--metrics")
    yield folder / "lab"
    tally("lab", "down", "--dir", folder / "lab")


def let_b_drop(lab):
    attack = {"routers": ["b"], "action": "drop", "rate": 0.05, "customer": "acme", "cover": "none"}
    tally("lab", "do", "--dir", lab, json.dumps({"attack": attack}))


def alerts_at(prometheus):
    """Those that fire, and those that will if their cause lasts."""
    return json.loads(fetch(prometheus, "/api/v1/alerts"))["data"]["alerts"]


@contextlib.contextmanager
def prometheus_of(lab, tmp_path):
    """Its address."""
    scrape = {"job_name": "tallymesh", "file_sd_configs": [{"files": [str(lab / "targets.json")]}]}
    every_second = {"scrape_interval": "1s", "evaluation_interval": "1s"}
    config = tmp_path / "prometheus.yml"
    config.write_text(json.dumps({"global": every_second, "rule_files": [str(RULES)], "scrape_configs": [scrape]}))
    with socket.create_server(("127.0.0.1", 0)) as probe:
        address = "%s:%d" % probe.getsockname()
    options = [f"--config.file={config}", f"--storage.tsdb.path={tmp_path}/data", f"--web.listen-address={address}"]
    with subprocess.Popen(["prometheus", *options], stderr=subprocess.DEVNULL) as server:
        try:
            yield address
        finally:
            server.kill()


@pytest.fixture
def prometheus(lab, tmp_path):
    with prometheus_of(lab, tmp_path) as address:
        yield address


def test_the_alert_rules_pass_their_tests():
    subprocess.run(["promtool", "test", "rules", ROOT / "tests" / "data" / "alerts_test.yaml"], check=True)


def test_the_metrics_follow_the_conventions_and_hold_all_that_the_rules_use(lab):
    text = fetch(rows(lab / "targets.json", whole=True)[0]["targets"][0], "/metrics")
    subprocess.run(["promtool", "check", "metrics"], input=text, check=True)
    used = set(re.findall(r"tallymesh_\w+", RULES.read_text()))
    assert used <= set(re.findall(r"^# TYPE (\w+)", text.decode(), re.M))
    unsampled = used - set(re.findall(r"^\w+", text.decode(), re.M))
    assert unsampled <= {"tallymesh_congested", "tallymesh_convicted"}


def test_prometheus_scrapes_a_lab_and_the_alert_names_the_attacker(lab, prometheus):
    def api(path):
        return json.loads(fetch(prometheus, "/api/v1/" + path))["data"]

    def firing():
        return [alert["labels"] for alert in alerts_at(prometheus) if alert["state"] == "firing"]

    wait_until(lambda: len(api("query?query=tallymesh_responsive==1")["result"]) == 6)
    assert firing() == []
    let_b_drop(lab)
    wait_until(lambda: {"alertname": "TallymeshRouterConvicted", "culprit": "b", "severity": "critical"} in firing())


def test_the_dashboard_uses_only_metrics_that_exist_and_shows_that_conviction(lab, prometheus):
    def values(query, moment=""):
        query = query.replace("$instance", ".+").replace("$__rate_interval", "1m")
        path = "/api/v1/query?" + urllib.parse.urlencode({"query": query, "time": moment})
        return json.loads(fetch(prometheus, path))["data"]["result"]

    let_b_drop(lab)  # the test before may have been left out, or have failed before that
    text = (ROOT / "packaging" / "dashboard.json").read_text()
    for metric in set(re.findall(r"(?:tallymesh[_:]|process_)\w+", text)):
        wait_until(lambda: values(metric))
    panels = {panel["title"]: panel["targets"][0]["expr"] for panel in json.loads(text)["panels"]}
    for query in panels.values():
        wait_until(lambda: values(query) or query.endswith("> 0"))
    # A slow scrape leaves its router out, a router that has stalled names no verdict until it has caught up, and the
    # rules can be late. So the panel is read within four seconds in which none of that happened.
    steady = """count(count_over_time(tallymesh_excluded{verdict="convicted"}[4s])
                      == on (instance) (count_over_time(up[4s]) >= 4)) == 6
                and count_over_time(tallymesh:half_of_routers[4s]) >= 4"""
    moments = []
    wait_until(lambda: moments.extend(values(steady)) or moments)
    moment = moments[0]["value"][0] - 1  # a scrape that is under way may yet add to the last second
    shown = [one["metric"] for one in values(panels["Verdicts that most routers hold"], moment)]
    assert {"verdict": "convicted", "link": "b"} in shown
