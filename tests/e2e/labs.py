"""What the tests of `tally lab` share: a small network, and ways to look at a lab from outside."""
import json
import os
import socket
import subprocess
import time
from pathlib import Path

ROOT = Path(__file__).parents[2]
BIN = Path(os.environ.get("TALLYMESH_BIN", ROOT / "build" / "bin")).resolve()

# The stream runs a-b-c-d, and can go round by a-e-d or a-f-d. b also reaches e.
COSTS = {"ab": 1, "bc": 1, "cd": 1, "ae": 5, "ed": 5, "af": 6, "fd": 6, "be": 9}


def scenario_file(folder, **keys):
    scenario = {
        "name": "six", "duration_s": 5, "protocol": {"k": 2, "max_compromised": 1}, "network": {"clock_skew_ms": 50},
        "topology": {"routers": [{"name": name} for name in "abcdef"],
                     "links": [{"ends": list(ends), "cost": cost, "delay_ms": 2} for ends, cost in COSTS.items()]},
        "traffic": {"pps_per_router": 300, "customers": 5,
                    "streams": [{"name": "acme", "customer": "acme", "from": "a", "to": "d", "pps": 200}]},
        **keys}
    (folder / "scenario.json").write_text(json.dumps(scenario))
    return folder / "scenario.json"


def tally(*arguments, check=True):
    result = subprocess.run([BIN / "tally", *arguments], capture_output=True, text=True, timeout=300)
    assert not check or result.returncode == 0, result.stdout + result.stderr
    return result


def pardon_but_for(routers, *arguments):
    """A pardon that is handed over, and reaches all but just these routers, which are in words."""
    result = tally("pardon", *arguments, check=False)
    assert result.returncode == 3 and f"not confirmed at {routers}:" in result.stderr, result.stdout + result.stderr
    return result


def check_run(scenario, run):
    result = subprocess.run([ROOT / "scripts/check-run", scenario, run], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr


def rows(file, whole=False):
    text = file.read_text() if file.exists() else ""
    return json.loads(text) if whole else [json.loads(line) for line in text.split("\n")[:-1]]


def events(run, router, kind):
    return [row for row in rows(run / "routers" / router / "events.jsonl") if row["event"] == kind]


def wait_until(condition, patience_s=60):
    deadline = time.monotonic() + patience_s
    while True:
        try:
            if condition():
                return
        except OSError:  # a router that is restarting
            pass
        assert time.monotonic() < deadline, "the condition never held"
        time.sleep(0.05)


def routers_in(folder):
    """The live tallyd-lab processes that work in this folder, by router."""
    found = {}
    for process in Path("/proc").glob("[0-9]*"):
        try:
            words = (process / "cmdline").read_text().split("\0")
            if words[0].endswith("tallyd-lab") and words[1] == str(folder):
                found[words[3]] = {"state": (process / "stat").read_text().rsplit(")", 1)[1].split()[0]}
        except (OSError, UnicodeError, IndexError):
            pass
    return found


class Lab:
    def __init__(self, file, folder, *options):
        self.file, self.folder, self.options = file, folder, options

    def __enter__(self):
        tally("lab", "up", self.file, "--dir", self.folder, *self.options)
        return self

    def __exit__(self, *_):
        self.down()

    def down(self):
        tally("lab", "down", "--dir", self.folder)

    def do(self, event):
        tally("lab", "do", "--dir", self.folder, json.dumps(event))

    def status(self, router):
        folder = os.open(self.folder / "routers" / router, os.O_RDONLY)  # a socket's path must be short
        try:
            with socket.socket(socket.AF_UNIX) as line:
                line.settimeout(10)
                line.connect(f"/proc/self/fd/{folder}/control.sock")
                line.sendall(b'{"command": "status"}\n')
                return json.loads(line.makefile().readline())
        finally:
            os.close(folder)
