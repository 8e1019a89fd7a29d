"""Summaries that wait for a link excuse silence. A real router gains nothing by only saying that it is congested."""
from pathlib import Path

from labs import Lab, scenario_file, wait_until

WAY = "abcde"
PROMISED_S = 60


def test_a_dropper_that_says_congested_and_withholds_summaries_is_excluded_on_thin_idle_links(tmp_path: Path) -> None:
    topology = {"routers": [{"name": name} for name in WAY],
                "links": [{"ends": ends, "cost": 1, "delay_ms": 5, "capacity_mbps": 0.1} for ends in zip(WAY, WAY[1:])]}
    traffic = {"pps_per_router": 0, "streams": [{"name": "acme", "from": "a", "to": "e", "size": 64, "pps": 6}]}
    with Lab(scenario_file(tmp_path, topology=topology, traffic=traffic), tmp_path / "lab") as lab:
        def verdicts(router: str) -> list[dict[str, str]]:
            return list(lab.status(router)["exclusions"])

        lab.do({"attack": {"routers": ["c"], "action": "drop", "rate": 0.1, "from_first_packet": True,
                           "cover": "silence", "declare": True}})
        wait_until(lambda: all(any(one["verdict"] == "lossy" for one in verdicts(name)) for name in "abde"), PROMISED_S)
        assert "congested:c" in {one["id"] for one in verdicts("b")}
        assert all("c" in one["routers"] for name in "abde" for one in verdicts(name))
