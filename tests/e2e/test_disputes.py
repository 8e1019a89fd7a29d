"""`TallymeshConvictionDisputed`, with more accusations than the metrics name."""
import json
import subprocess
from pathlib import Path

from labs import ROOT

MOST_NAMED = 64


def is_disputed(folder: Path, held_by_all: int, more_at_c: int = 1) -> bool:
    """While c holds more accusations, which sort last."""
    series = {}
    for name, count in {"a": held_by_all, "b": held_by_all, "c": held_by_all + more_at_c}.items():
        series[f'up{{job="tallymesh", instance="{name}"}}'] = 1
        series[f'tallymesh_exclusions{{verdict="accused", instance="{name}"}}'] = count
        series[f'tallymesh_unlisted_accusations_digest{{instance="{name}"}}'] = 1001 * max(count - MOST_NAMED, 0)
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
    for held_by_all in (MOST_NAMED - 1, MOST_NAMED, MOST_NAMED + 5):
        assert is_disputed(tmp_path, held_by_all)
        assert not is_disputed(tmp_path, held_by_all, more_at_c=0)
