"""Plain tallyd routers, set up by `tally keygen`, each on a host of its own and joined by 1,500-byte cables."""
import json
import os
import select
import signal
import socket
import subprocess
import sys
import threading
from pathlib import Path

import pytest
import yaml
from namespaces import Host, eventually

ROOT = Path(__file__).parents[2]
BIN = Path(os.environ.get("TALLYMESH_BIN", ROOT / "build" / "bin")).resolve()
THREADS = int(os.environ.get("TALLYMESH_THREADS", 0))  # if set, every router uses so many, whatever its load
MARK = "/run/lock/tallyd.mark"
OWN_METRIC = 4_270_000_000  # of tallyd's routes

sys.path.insert(0, str(ROOT / "testbed" / "machine"))
from machine import Machine


def ask(path, command, **arguments):
    folder = os.open(path.parent, os.O_PATH)  # the whole path may not fit a socket's address
    try:
        with socket.socket(socket.AF_UNIX) as connection:
            connection.settimeout(10)
            connection.connect(f"/proc/self/fd/{folder}/{path.name}")
            connection.sendall(json.dumps({"command": command, **arguments}).encode() + b"\n")
            return json.loads(connection.makefile().readline())
    finally:
        os.close(folder)


def resume_if_all_wait(sockets, machines):
    """The operator's word to the first router, if all have met and wait for it. It is due only if the mesh is new, or
    every host has rebooted: otherwise a restart has lost a history, and the test fails."""
    statuses = (ask(path, "status") for path in sockets)
    if all(one.get("needs_resume_for_history") and not one["waits_for"] for one in statuses):
        if kept := [path.parent.name for path, machine in zip(sockets, machines) if machine.has_history]:
            pytest.fail(f"all routers wait for `tally resume`, but the hosts of {kept} have not rebooted")
        assert ask(sockets[0], "resume", routers=len(sockets)) == {}
        for machine in machines:
            machine.has_history = True


class RoutersHost(Host):
    """What is started on it runs by the clocks of its `machine`."""

    def __init__(self):
        super().__init__()
        self.run("mount -t tmpfs tmpfs /run/lock")  # of its own, for its mark
        self.machine = Machine(Path(f"/proc/{self.holder.pid}/root{MARK}"))

    def start(self, *command, **options):
        return super().start(*self.machine.command(*command), **options)


class Router:
    """Router N announces 10.N.0.0/16 and 2001:db8:N::/48, and its host answers at the first address of each."""

    def __init__(self, name, number, folder):
        self.name, self.folder, self.host, self.process = name, folder, RoutersHost(), None
        self.address, self.address6 = f"10.{number}.0.1", f"2001:db8:{number}::1"
        self.prefixes = [f"10.{number}.0.0/16", f"2001:db8:{number}::/48"]
        self.host.run(f"ip address add {self.address} dev lo; ip address add {self.address6} dev lo nodad")
        self.machine = self.host.machine
        self.config, self.state = folder / "tallyd.yaml", folder / "state"

    def start(self, as_service=False):
        service = [ROOT / "tests/e2e/descriptor_store.py", self.folder / "pid"] if as_service else []
        with open(self.folder / "log", "a") as log:
            self.process = self.host.start(*service, BIN / "tallyd", "--config", self.config, stderr=log)
        eventually(self.status, f"{self.name} to answer")

    def kill(self):
        self.process.kill()
        self.process.wait()

    def crash_service(self):
        """Returns once the next tallyd answers."""
        old = os.pidfd_open(int((self.folder / "pid").read_text()))
        signal.pidfd_send_signal(old, signal.SIGKILL)
        select.select([old], [], [])
        os.close(old)
        eventually(self.status, f"{self.name} to start again")

    def pause(self):
        self.process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, self.process.pid, os.WSTOPPED)

    def resume(self):
        self.process.send_signal(signal.SIGCONT)

    def ask(self, command, **arguments):
        return ask(self.folder / "control.sock", command, **arguments)

    def status(self, full=False):
        return self.ask("status", full=full)

    def excluded(self):
        return [exclusion["id"] for exclusion in self.status()["exclusions"]]

    def routes_follow_map(self) -> bool:
        """They may lag it by 20 ms. A verdict may leave a router out of reach for good."""
        status = self.status()
        return status["reachable_routers"] >= status["joined_routers"] or bool(status["exclusions"])

    def route_to(self, other):
        return self.ask("route_of", source=self.address, destination=other.address)["routers"]

    def egress_for(self, address):
        source = self.address6 if ":" in address else self.address
        return (self.ask("route_of", source=source, destination=address)["routers"] or [None])[-1]

    def events(self, *kinds):
        file = self.folder / yaml.safe_load(self.config.read_text())["events"]
        lines = Path(f"/proc/{self.host.holder.pid}/root{file}").read_text().split("\n")[:-1]  # as its host sees it
        return [event for event in map(json.loads, lines) if event["event"] in kinds]


class Mesh:
    """`links` is like {"a-b": 1}, with costs. Those in `over_ipv6` get IPv6 addresses."""

    def __init__(self, folder, links, over_ipv6=(), **settings):
        self.folder, self.routers, self.other_hosts = folder, {}, []
        paths = {"state_dir": "state", "events": "events.jsonl", "control_socket": "control.sock"}
        defaults = {"evidence_dir": "evidence", "routes": ["10.0.0.0/8", "2001:db8::/32"], "log_level": "debug"}
        defaults |= {"mark": MARK}
        defaults |= {"threads": THREADS, "min_threads": THREADS} if THREADS else {}
        self.description = {"settings": paths | defaults | settings, "routers": [], "links": []}
        for ends, cost in links.items():
            self.link(*ends.split("-"), cost, ends in over_ipv6)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        ended = {r.name: r.process.returncode for r in self if r.process and r.process.poll() not in (None, 0, -9)}
        for host in self.other_hosts + [router.host for router in self]:
            host.close()
        assert not ended, f"routers crashed; their logs are in {self.folder}"

    def __getitem__(self, name):
        return self.routers[name]

    def __iter__(self):
        return iter(self.routers.values())

    def entry(self, name):
        return next(entry for entry in self.description["routers"] if entry["name"] == name)

    def link(self, a, b, cost, ipv6=False):
        n = len(self.description["links"]) + 1
        addresses = [f"fd00:{n}::{end}" if ipv6 else f"198.18.{n}.{end}" for end in (1, 2)]
        for name, address in zip((a, b), addresses):
            if name not in self.routers:
                router = self.routers[name] = Router(name, len(self.routers) + 1, self.folder / "routers" / name)
                self.description["routers"].append({"name": name, "address": address, "prefixes": router.prefixes})
        near, far = ([f"{address}/{64 if ipv6 else 24}"] for address in addresses)
        self[a].host.cable(f"to-{b}", near, self[b].host, f"to-{a}", far)
        self.description["links"].append({"ends": [a, b], "addresses": addresses, "cost": cost})

    def keygen(self, *arguments):
        file = self.folder / "mesh.yaml"
        file.write_text(yaml.safe_dump(self.description))
        command = [BIN / "tally", "keygen", "--out", self.folder, *(arguments or [file])]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout

    def start(self):
        self.keygen()
        for router in self:
            router.start()
        self.converge()

    def converge(self):
        for router in self:
            wanted = {"state": "running", "links_up": len(self.description["links"])}
            eventually(lambda: self.resume_if_all_wait() or wanted.items() <= router.status().items(), f"{router.name} to see every link", 60)
        for router in self:
            eventually(router.routes_follow_map, f"{router.name} to have a route to every router")

    def resume_if_all_wait(self):
        resume_if_all_wait([router.folder / "control.sock" for router in self], [router.machine for router in self])


class Stream:
    """Numbered datagrams from one router's host to another's, a thousand a second, while the `with` block runs."""

    def __init__(self, source, destination):
        self.out, self.into = (r.host.socket(socket.AF_INET, socket.SOCK_DGRAM) for r in (source, destination))
        self.out.bind((source.address, 0))
        self.into.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        self.into.bind((destination.address, 0))
        self.into.setblocking(False)
        self.sent, self.arrived, self.done = 0, [], threading.Event()
        self.thread = threading.Thread(target=self.send, daemon=True)

    @staticmethod
    def payload(number):
        return b"%8d" % number * 50

    def send(self):
        while not self.done.wait(0.001):
            try:
                self.out.sendto(self.payload(self.sent), self.into.getsockname())
            except OSError:  # the source's router is not running
                pass
            self.sent += 1
            self.collect()

    def collect(self):
        try:
            while True:
                self.arrived.append(self.into.recv(2000))
        except BlockingIOError:
            return self.arrived

    def flows(self, packets=300):
        """Waits for that many more packets to arrive."""
        goal = len(self.arrived) + packets
        eventually(lambda: len(self.arrived) >= goal, "the stream to flow")

    def assert_nothing_lost(self):
        eventually(lambda: len(self.collect()) >= self.sent, f"all {self.sent} packets", 5)
        assert sorted(self.arrived) == [self.payload(number) for number in range(self.sent)]

    def __enter__(self):
        self.thread.start()
        self.flows()
        return self

    def __exit__(self, *_):
        self.done.set()
        self.thread.join()


class Anycast:
    """Several routers' hosts answer for the same prefixes, so a test can see at which one a real packet comes out."""

    def __init__(self, routers, *prefixes):
        self.sockets = {}
        for router in routers:
            router.host.run("; ".join(f"ip route add local {prefix} dev lo" for prefix in prefixes))
            listener = router.host.socket(socket.AF_INET6, socket.SOCK_DGRAM)
            listener.bind(("::", 9000))
            self.sockets[listener] = router.name

    def reached(self, source, address):
        """The router at which one packet of a new flow came out, or None."""
        family, own = (socket.AF_INET6, source.address6) if ":" in address else (socket.AF_INET, source.address)
        with source.host.socket(family, socket.SOCK_DGRAM) as out:
            out.bind((own, 0))
            mark = os.urandom(8)
            try:
                out.sendto(mark, (address, 9000))
            except OSError:  # the kernel has no route
                return None
        while ready := select.select(self.sockets, [], [], 0.3)[0]:
            if ready[0].recv(100) == mark:
                return self.sockets[ready[0]]
        return None

    def expect(self, source, addresses, name):
        for address in addresses:
            eventually(lambda: self.reached(source, address) == name, f"{address} to come out at {name}")
