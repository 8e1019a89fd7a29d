"""Test hosts: nameless network namespaces, which vanish with the processes in them."""
import ctypes
import os
import shutil
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

CLONE_NEWNET = 0x40000000
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces and TUN devices need root")
needs_strace = pytest.mark.skipif(
    not shutil.which("strace") or subprocess.run(["strace", "-D", "-o", os.devnull, "true"], capture_output=True).returncode != 0,
    reason="strace is missing, or may not trace",
)


def eventually(condition, what, timeout=30):
    """The first true result of `condition`. An OSError counts as "not yet"."""
    deadline, last = time.monotonic() + timeout, None
    while time.monotonic() < deadline:
        try:
            if last := condition():
                return last
        except OSError as error:
            last = error
        time.sleep(0.02)
    pytest.fail(f"after {timeout} s, still waiting for {what} (last: {last!r})")


class Host:
    def __init__(self, own_processes=False):
        # The holder ends when its pipe closes, so even a killed test leaves no namespace behind.
        processes = ["--pid", "--kill-child"] if own_processes else []
        command = ["unshare", "--net", "--mount", "--uts", *processes, "sh", "-c", "echo && exec cat"]
        self.holder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert self.holder.stdout.readline(), "cannot make a network namespace"
        self.children = [self.holder]
        self.enter = ["nsenter", f"--target={self.holder.pid}", "--net", "--mount", "--uts"]
        self.enter += [f"--pid=/proc/{self.holder.pid}/ns/pid_for_children"] if own_processes else []
        self.run("ip link set lo up && sysctl -qw net.ipv6.conf.default.accept_dad=0")

    def run(self, script, check=True, timeout=60):
        command = [*self.enter, "bash", "-ec", script]
        result = subprocess.run(command, capture_output=True, text=True, timeout=timeout)
        assert result.returncode == 0 or not check, f"{script}\n{result.stdout}{result.stderr}"
        return result.stdout + result.stderr

    def lengthen(self, chain, rules):
        """Appends so many rules that match nothing, 500 at a time. In one go, the kernel would hold a core for 0.4 s
        for 30,000, and any other test's router that waited for that core would lose its links."""
        assert rules % 500 == 0
        part = f"yes 'add rule {chain} udp sport 1 counter' | head -500 | nft -f -"
        self.run(f"for _ in $(seq {rules // 500}); do {part}; done")

    def start(self, *command, **options):
        self.children.append(subprocess.Popen([*self.enter, "setpriv", "--pdeathsig=KILL", *command], **options))
        return self.children[-1]

    def socket(self, *arguments):
        def make():
            with open(f"/proc/{self.holder.pid}/ns/net") as namespace:
                assert ctypes.CDLL(None).setns(namespace.fileno(), CLONE_NEWNET) == 0
            return socket.socket(*arguments)

        with ThreadPoolExecutor(1) as thread:  # setns moves only the thread that calls it
            return thread.submit(make).result()

    def cable(self, device, addresses, other, other_device, other_addresses):
        peer = f"peer name {other_device} mtu 1500 netns {other.holder.pid}"
        self.run(f"ip link add {device} mtu 1500 type veth {peer}")
        for host, name, assigned in ((self, device, addresses), (other, other_device, other_addresses)):
            host.run("".join(f"ip address add {a} dev {name}; " for a in assigned) + f"ip link set {name} up")

    def close(self):
        for child in reversed(self.children):
            child.kill()
            child.wait()
