"""A healthy mesh gives complete answers, although most of its signers are over a second away."""
from pathlib import Path

from labs import Lab, scenario_file, tally, wait_until

NEAR = ["ab", "bc", "ca", "xy", "yz", "zw", "wx"]


def test_an_answer_waits_for_the_routers_beyond_a_satellite_link(tmp_path: Path) -> None:
    links = [{"ends": list(ends), "cost": 1, "delay_ms": 2 if ends in NEAR else 600} for ends in [*NEAR, "ax"]]
    topology = {"routers": [{"name": name} for name in "abcwxyz"], "links": links}
    with Lab(scenario_file(tmp_path, topology=topology, traffic={"pps_per_router": 0}), tmp_path / "lab") as lab:
        wait_until(lambda: all(lab.status(name)["state"] == "running" for name in "abcwxyz"))
        for name in "bz":  # neither side is a quorum
            for words in (["explain"], ["show", "links"]):
                tally(*words, "--socket", lab.folder / "routers" / name / "control.sock")
