"""A line of routers under `tally lab`, in namespaces of its own. It judges nothing."""
import json
import os
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable
from pathlib import Path

BIN = Path(os.environ.get("BIN", "build/bin")).resolve()


def tally(*words: str) -> str:
    done = subprocess.run([BIN / "tally", *words], text=True, capture_output=True, timeout=80)
    assert done.returncode == 0, f"{words}: {done.stdout}{done.stderr}"
    return done.stdout


def line(routers: str, seconds: int = 10, events: tuple = (), **protocol: object) -> str:
    """Writes a scenario with one stream from end to end, and returns its name."""
    links = [{"ends": ends, "cost": 1, "delay_ms": 1, "capacity_mbps": 100} for ends in zip(routers, routers[1:])]
    stream = {"name": "acme", "from": routers[0], "to": routers[-1], "pps": 500}
    Path("line.yaml").write_text(
        json.dumps(
            {
                "duration_s": seconds,
                "protocol": {"k": 1, "max_compromised": 2, "require_ntp": False, **protocol},
                "topology": {"routers": [{"name": name} for name in routers], "links": links},
                "traffic": {"pps_per_router": 0, "streams": [stream]},
                "events": events,
            }
        )
    )
    return "line.yaml"


def drop(router: str, cover: str, seconds: int) -> dict:
    return {"for_s": seconds, "attack": {"routers": [router], "action": "drop", "rate": 0.2, "cover": cover}}


def verdicts() -> list[str]:
    return sorted(row["id"] for row in json.loads(tally("show", "exclusions", "--json"))["exclusions"])


def wait(condition: Callable[[], object], seconds: float) -> bool:
    end = time.time() + seconds
    while not (result := condition()) and time.time() < end:
        time.sleep(0.5)
    return bool(result)


def find(play: Callable[[bool], tuple[bool, str, str]]) -> None:
    """Runs play(control), which returns (broken, expected, seen)."""
    if os.getpid() != 1:
        os.execvp(
            "unshare",
            [
                "unshare",
                "--net",
                "--mount",
                "--pid",
                "--fork",
                "--kill-child",
                "--mount-proc",
                sys.executable,
                "-B",
                *sys.argv,
            ],
        )
    try:
        subprocess.run("ip link set lo up && mount -t tmpfs run /run", shell=True, check=True)
        os.chdir(tempfile.mkdtemp(dir="/run"))
        broken, expected, seen = play("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(f"expected: {expected}\nseen:     {seen}")
    sys.exit(int(broken))
