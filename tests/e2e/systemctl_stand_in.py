#!/usr/bin/python3
"""`systemctl enable --now|restart tallyd` for hosts that run no systemd: the installed unit's command, user,
capabilities and folders, but not its sandbox. And `systemctl restart frr`, by the script that its unit runs."""
import os
import select
import shutil
import signal
import subprocess
import sys
from pathlib import Path

if sys.argv[-1] == "frr":
    log = open("/root/frr.log", "a")
    sys.exit(subprocess.call(["/usr/lib/frr/frrinit.sh", "restart"], stdout=log, stderr=log))

lines = Path("/usr/lib/systemd/system/tallyd.service").read_text().splitlines()
unit = dict(line.split("=", 1) for line in lines if "=" in line and not line.startswith("#"))
pid_file = Path("/run/tallyd.pid")

if sys.argv[1] == "restart":
    old = os.pidfd_open(int(pid_file.read_text()))
    signal.pidfd_send_signal(old, signal.SIGTERM)
    select.select([old], [], [])

for key, parent in {"RuntimeDirectory": "/run", "StateDirectory": "/var/lib", "LogsDirectory": "/var/log"}.items():
    Path(parent, unit[key]).mkdir(exist_ok=True)
    shutil.chown(Path(parent, unit[key]), unit["User"], unit["Group"])

capabilities = "-all" + "".join(",+" + one.removeprefix("cap_") for one in unit["AmbientCapabilities"].lower().split())
limits = [f"--{kind}={capabilities}" for kind in ("inh-caps", "ambient-caps", "bounding-set")]
user = ["--reuid", unit["User"], "--regid", unit["Group"], "--clear-groups", "--no-new-privs"]
log = open("/root/tallyd.log", "a")
command = ["setpriv", *user, *limits, *unit["ExecStart"].split()]
pid_file.write_text(str(subprocess.Popen(command, cwd="/", stdout=log, stderr=log).pid))
