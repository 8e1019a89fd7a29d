#!/usr/bin/python3
"""Times `tally explain` at one router's socket in a healthy lab, again and again without a pause.

Each such answer is signed by most of the mesh. It exits with 1 if any was not complete.
"""
import argparse
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

TALLY = Path(os.environ.get("TALLYMESH_BIN", Path(__file__).parents[1] / "build" / "bin")) / "tally"


def ring(routers: int, reach: int) -> dict[str, Any]:
    """Each router is linked to so many on either side."""
    return {"routers": [{"name": f"r{at}"} for at in range(routers)],
            "links": [{"ends": [f"r{at}", f"r{(at + step) % routers}"], "cost": 1, "delay_ms": 2}
                      for at in range(routers) for step in range(1, reach + 1)]}


def explain(lab: Path, router: Path) -> tuple[float, dict[str, Any]]:
    began = time.monotonic()
    said = subprocess.run([TALLY, "explain", "--json", "--socket", router / "control.sock"], capture_output=True,
                          env=os.environ | {"TALLY_KEYS": str(lab)})
    return time.monotonic() - began, json.loads(said.stdout or "{}")


def report(lab: Path, router: Path, repeats: int) -> bool:
    times, replies = zip(*(explain(lab, router) for _ in range(repeats)))
    complete = sum(reply.get("complete", False) for reply in replies)
    print(f"{router.name}: {complete} of {repeats} complete; first {times[0]:.2f} s,",
          f"median {statistics.median(times):.2f} s, worst {max(times):.2f} s;",
          f"{min(len(reply.get('signed_by', [])) for reply in replies)} signers or more")
    return bool(complete == repeats)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("topology", nargs="?", type=Path, help="a topology file, in place of a ring")
    for name, default in {"routers": 100, "reach": 3, "f": 5, "pps": 1, "repeats": 12, "settle": 10}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    topology = str(options.topology.resolve()) if options.topology else ring(options.routers, options.reach)
    with tempfile.TemporaryDirectory() as folder:
        lab, file = Path(folder, "lab"), Path(folder, "scenario.json")
        file.write_text(json.dumps({"name": "one-socket", "duration_s": 5, "topology": topology,
                                    "protocol": {"max_compromised": options.f},
                                    "traffic": {"pps_per_router": options.pps}}))
        subprocess.run([TALLY, "lab", "up", file, "--dir", lab], check=True, stdout=subprocess.DEVNULL)
        try:
            time.sleep(options.settle)
            routers = sorted((lab / "routers").iterdir())
            results = [report(lab, routers[at * (len(routers) - 1) // 2], options.repeats) for at in range(3)]
        finally:
            subprocess.run([TALLY, "lab", "down", "--dir", lab], stdout=subprocess.DEVNULL)
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
