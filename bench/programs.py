"""Runs the programs of bench/native."""
import re
import subprocess
import sys
from pathlib import Path

import runs


def program(name):
    path = runs.TALLY.parent.parent / "bench" / f"bench_{name}"
    if not path.exists():
        sys.exit(f"{path} is not built; install scripts/packages-test.txt and run scripts/build")
    return path


def output(name, *options):
    ran = subprocess.run([program(name), *map(str, options)], capture_output=True, text=True)
    if ran.returncode:
        sys.exit(ran.stdout + ran.stderr)
    return ran.stdout


def processor():
    return re.search(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())[1]
