"""FRR's OSPF routers, each in a network namespace of its own. Needs root and Debian's frr."""
import contextlib
import secrets
import shutil
import subprocess
import tempfile
import time
from pathlib import Path


class Node:
    """A namespace: a host, or a router once start_frr has been called."""

    def __init__(self, cleanup, name):
        self.cleanup, self.name, self.namespace = cleanup, name, f"tallymesh-frr-{secrets.token_hex(4)}-{name}"
        self.interfaces, self.daemons = [], []
        subprocess.run(["ip", "netns", "add", self.namespace], check=True)
        cleanup.callback(subprocess.run, ["ip", "netns", "delete", self.namespace])
        self.folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        self.run("ip link set lo up")

    def run(self, line, *more):
        command = ["ip", "netns", "exec", self.namespace, *line.split(), *more]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout

    def spawn(self, *command, **options):
        process = subprocess.Popen(["ip", "netns", "exec", self.namespace, *map(str, command)], **options)
        self.cleanup.callback(process.wait)
        self.cleanup.callback(process.kill)
        return process

    def attach(self, interface, address, *ospf_settings):
        self.run(f"ip address add {address} dev {interface}")
        self.run(f"ip link set {interface} up")
        self.interfaces += [f"interface {interface}", " ip ospf area 0", *(f" ip ospf {s}" for s in ospf_settings)]

    def start_frr(self, router_id, bfd_ms=300):
        self.run("sysctl -qw net.ipv4.ip_forward=1 net.ipv4.conf.all.rp_filter=0")
        shutil.chown(self.folder, "frr", "frr")
        self.start_daemon("zebra", [])
        wait_until((self.folder / "zserv").exists)
        timers = [f"  {direction}-interval {bfd_ms}" for direction in ("receive", "transmit")]
        self.start_daemon("bfdd", ["bfd", " profile mesh", *timers], "--bfdctl", self.folder / "bfdctl")
        self.start_daemon("ospfd", [*self.interfaces, "router ospf", f" ospf router-id {router_id}"])

    def start_daemon(self, name, lines, *options):
        stem = self.folder / name
        stem.with_suffix(".conf").write_text("\n".join([*lines, ""]))
        files = ["-f", f"{stem}.conf", "-i", f"{stem}.pid", "-z", self.folder / "zserv", "--vty_socket", self.folder]
        quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        self.daemons.append(self.spawn(f"/usr/lib/frr/{name}", "-P", 0, *files, *options, **quiet))
        wait_until(stem.with_suffix(".vty").exists)

    def show(self, what):
        return self.run(f"vtysh --vty_socket {self.folder} -c", f"show {what}")


class Network(contextlib.ExitStack):
    def node(self, name):
        return Node(self, name)

    @staticmethod
    def cable(a, a_interface, b, b_interface):
        a.run(f"ip link add name {a_interface} type veth peer name {b_interface} netns {b.namespace}")


def wait_until(condition, seconds=90):
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError("FRR did not come up")
        time.sleep(0.1)
