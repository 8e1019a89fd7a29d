"""`TallymeshConvictionDisputed`, with more accusations than the metrics name."""
import json
import subprocess
from pathlib import Path

from known_bug import known_bug
from labs import ROOT

MOST_NAMED = 64


def is_disputed(folder: Path, held_by_all: int) -> bool:
    """While c holds one accusation more, which sorts last."""
    series = {}
    for name, count in {"a": held_by_all, "b": held_by_all, "c": held_by_all + 1}.items():
        series[f'up{{job="tallymesh", instance="{name}"}}'] = 1
        series[f'tallymesh_exclusions{{verdict="accused", instance="{name}"}}'] = count
        for n in range(min(count, MOST_NAMED)):
            series[f'tallymesh_excluded{{verdict="accused", link="p:q{n:02}", instance="{name}"}}'] = 1
    firing = 'count(ALERTS{alertname="TallymeshConvictionDisputed", alertstate="firing"})'
    test = {"interval": "1m",
            "input_series": [{"series": name, "values": f"{value}x5"} for name, value in series.items()],
            "promql_expr_test": [{"expr": firing, "eval_time": "4m", "exp_samples": [{"labels": "{}", "value": 1}]}]}
    rules = [str(ROOT / "packaging/alerts.yaml")]
    (folder / "test.yaml").write_text(json.dumps({"rule_files": rules, "tests": [test]}))
    return subprocess.run(["promtool", "test", "rules", folder / "test.yaml"]).returncode == 0


def test_an_accusation_that_one_router_holds_is_a_dispute_beside_any_number_of_others(tmp_path: Path) -> None:
    assert is_disputed(tmp_path, MOST_NAMED - 1)
    with known_bug("second-accusation-pages-nobody"):
        assert is_disputed(tmp_path, MOST_NAMED)
