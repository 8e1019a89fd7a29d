"""What the benchmarks of real processes share: running a lab, and reading its records."""
import json
import os
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
EXAMPLES = ROOT / "examples"
TALLY = Path(os.environ.get("TALLYMESH_BIN", ROOT / "build" / "bin")) / "tally"
HEALED_S = 3  # after a crashed router's restart, by when its links have stopped failing because of it


def run_lab(scenario, folder, *options):
    """A broken promise (status 1) still leaves records to report on."""
    status = subprocess.run([TALLY, "lab", "run", scenario, "--out", folder, *options], stdout=sys.stderr).returncode
    if status > 1:
        sys.exit(status)
    return Run(Path(folder))


class Run:
    def __init__(self, folder):
        self.folder = folder
        self.info = self.document("run.json")
        self.report = self.document("report.json")
        self.faults = self.rows("faults.jsonl")

    def document(self, name):
        return json.loads((self.folder / name).read_text())

    def rows(self, name):
        return [json.loads(line) for line in (self.folder / name).read_text().splitlines()]

    def false_link_failures(self):
        """Links that a correct router took down during the scenario, although neither end had crashed or attacked."""
        start = self.info["started_at"]
        found = []
        for router in set(self.info["routers"]) - set(self.info["compromised"]):
            for event in self.rows(f"routers/{router}/events.jsonl"):
                if event["event"] == "link_down" and start <= event["t"] <= start + self.info["duration_s"]:
                    found += [] if self.explains(event) else [event]
        return found

    def explains(self, event):
        return any(set(fault["routers"]) & set(event["routers"])
                   and fault["t"] <= event["t"] <= (fault["until"] or event["t"]) + HEALED_S for fault in self.faults)
