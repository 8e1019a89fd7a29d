"""From 65 routers on, the tools compare digests, and hear out only a panel."""
import json

from labs import Lab, scenario_file, tally, wait_until


def test_the_tools_tell_of_an_attack_among_66_routers(tmp_path):
    file = scenario_file(tmp_path, network={"batch_ms": 20})
    plan = json.loads(file.read_text())
    plan["traffic"]["pps_per_router"] = 1
    plan["topology"]["routers"] += [{"name": f"stub{n}", "customers": False} for n in range(60)]
    plan["topology"]["links"] += [{"ends": ["acdef"[n % 5], f"stub{n}"], "cost": 1, "delay_ms": 1} for n in range(60)]
    file.write_text(json.dumps(plan))
    with Lab(file, tmp_path / "lab") as lab:
        def ask(*words):
            return json.loads(tally(*words, "--json", "--lab", lab.folder, check=False).stdout or "{}")

        def conviction():
            told = [one for one in ask("explain", "b").get("verdicts", []) if one["id"] == "convicted:b"]
            return told and told[0]["holders"] == 65 and told[0]["harm"] and not told[0]["doubtful"]

        lab.do({"attack": {"routers": ["b"], "action": "drop", "rate": 0.2, "customer": "acme", "cover": "none"}})
        wait_until(conviction)
        assert {one["spread"] for one in ask("explain", "b")["verdicts"]} == {None}
        assert "after the first" not in " ".join(tally("explain", "b", "--lab", lab.folder, check=False).stdout.split())
        wait_until(lambda: len(ask("show", "links").get("links", [])) == 68)
        wait_until(lambda: sum(row.get("excluded", 0) > 0 for row in ask("show", "status").get("status", [])) == 65)
        wait_until(lambda: {"router": "b", "state": "convicted"} in ask("show", "status").get("status", []))
