"""The dashboard's figures are 0 only where that is known."""
import json
import subprocess
from pathlib import Path

import pytest
from labs import ROOT

NONE_AT = 'tallymesh_exclusions{{verdict="convicted", instance="{}"}}'.format


@pytest.mark.parametrize("title, series, shown", [
    ("Convicted", {NONE_AT("a"): 0, NONE_AT("b"): 0}, [0]),
    ("Convicted", {NONE_AT("a"): 0}, []),
    ("Convicted", {NONE_AT("a"): 0, NONE_AT("b"): 0, 'tallymesh_convicted{culprit="x", instance="c"}': 1}, []),
    ("Convicted", {f'tallymesh_excluded{{verdict="convicted", link="x", instance="{name}"}}': 1 for name in "ab"}, [1]),
    ("Links' ends that are down", {'tallymesh_link_up{instance="a"}': 1}, [0]),
    ("Links' ends that are down", {}, [])])
def test_a_figure_is_zero_only_if_routers_say_so(
        tmp_path: Path, title: str, series: dict[str, int], shown: list[int]) -> None:
    panels = json.loads((ROOT / "packaging/dashboard.json").read_text())["panels"]
    [query] = [panel["targets"][0]["expr"] for panel in panels if panel["title"] == title]
    scraped = {f'up{{job="tallymesh", instance="{name}"}}': 1 for name in "abc"}
    test = {"interval": "1m",
            "input_series": [{"series": name, "values": f"{value}x2"} for name, value in (scraped | series).items()],
            "promql_expr_test": [{"expr": query, "eval_time": "1m",
                                  "exp_samples": [{"labels": "{}", "value": one} for one in shown]}]}
    rules = [str(ROOT / "packaging/alerts.yaml")]
    (tmp_path / "test.yaml").write_text(json.dumps({"rule_files": rules, "tests": [test]}))
    subprocess.run(["promtool", "test", "rules", tmp_path / "test.yaml"], check=True)
