#!/usr/bin/python3
"""descriptor_store.py PID_FILE COMMAND...: stands in for systemd's store of descriptors, as sd_notify(3) describes it.

Runs the command, and again whenever it ends, with what it stored. The store goes when this process does.
"""
import os
import select
import socket
import sys
from pathlib import Path

pid_file, *command = sys.argv[1:]
os.dup2(0, 3)  # so that nothing else takes the number that is passed on
notices = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
notices.bind(f"\0notify-{os.getpid()}")
os.environ["NOTIFY_SOCKET"] = f"@notify-{os.getpid()}"
stored = []

while True:
    if (pid := os.fork()) == 0:
        for descriptor in stored:
            os.dup2(descriptor, 3)
            os.environ.update(LISTEN_PID=str(os.getpid()), LISTEN_FDS="1")
        os.execvp("setpriv", ["setpriv", "--pdeathsig=KILL", *command])
    Path(pid_file).write_text(str(pid))
    ended = os.pidfd_open(pid)
    while notices in select.select([notices, ended], [], [])[0]:
        text, descriptors, *_ = socket.recv_fds(notices, 4096, 1)
        if b"FDSTOREREMOVE=1" in text.split() and stored:
            os.close(stored.pop())
        if b"FDSTORE=1" in text.split() and not stored:
            stored = descriptors
            os.set_inheritable(stored[0], False)
    os.waitpid(pid, 0)
    os.close(ended)
