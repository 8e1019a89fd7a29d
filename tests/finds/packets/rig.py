"""Plain tallyd routers in network namespaces, set up by `tally keygen`. Needs root, gcc, ip and nft."""
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

HERE = Path(__file__).resolve().parent
BIN = Path(os.environ.get("BIN", "build/bin")).resolve()
CONTROL = "--control" in sys.argv


def main(play):
    """Runs play(folder) in namespaces that end with it. It returns (holds, expected, seen)."""
    if os.environ.get("RIG_FOLDER") is None:
        folder = tempfile.mkdtemp(prefix="packets-")
        command = "unshare --net --mount --pid --fork --kill-child --mount-proc".split()
        status = subprocess.run(
            [*command, sys.executable, "-B", *sys.argv], env=os.environ | {"RIG_FOLDER": folder}
        ).returncode
        print("kept", folder) if os.environ.get("KEEP") else shutil.rmtree(folder, ignore_errors=True)
        sys.exit({0: 0, 11: 1}.get(status, 2))
    try:
        sh("mount -t tmpfs tmpfs /run; ip link set lo up")
        holds, expected, seen = play(Path(os.environ["RIG_FOLDER"]))
        print(f"expected: {expected}\nseen: {seen}", flush=True)
        os._exit(0 if holds else 11)
    except BaseException:
        traceback.print_exc()
        sys.stdout.flush()
        os._exit(2)


def sh(script, host=None, check=True):
    enter = ["nsenter", f"--net=/run/netns/{host}"] if host else []
    done = subprocess.run([*enter, "bash", "-ec", script], capture_output=True, text=True, timeout=170)
    assert done.returncode == 0 or not check, f"{script}\n{done.stdout}{done.stderr}"
    return done.stdout + done.stderr


def eventually(condition, what, seconds=40):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        try:
            if result := condition():
                return result
        except (OSError, ValueError):
            pass
        time.sleep(0.05)
    raise TimeoutError(what)


class Flow:
    def __init__(self, process):
        self.process = process

    def result(self):
        result = json.loads(self.process.communicate()[0])
        assert result["own_drops"] == 0, "the receiver's own socket overflowed"
        return result


class Mesh:
    """Edge N has 10.N.0.0/16 and 2001:db8:N::/48. At router a, the wires to b are `to-b`, `to-b2` and so on."""

    def __init__(self, folder, edges, **settings):
        self.folder, self.edges, self.number, self.processes, self.wires, self.port = folder, edges, {}, {}, 0, 9000
        self.programs = {}
        settings = {
            "state_dir": "state",
            "events": "events.jsonl",
            "control_socket": "control.sock",
            "evidence_dir": "evidence",
            "require_ntp": False,
        } | settings
        self.file = {"settings": settings, "routers": [], "links": []}
        self.build("flow")

    def build(self, name):
        if not (self.folder / name).exists():
            sh(f"gcc -O2 -pthread -o {self.folder / name} {HERE / name}.c")
        return self.folder / name

    def router(self, name):
        return self.file["routers"][self.number[name] - 1]

    def wire(self, a, b, suffix="", mtu=1500, ipv6=False, delay_ms=None):
        self.wires += 1
        addresses = [f"fd00:{self.wires}::{end}" if ipv6 else f"198.18.{self.wires}.{end}" for end in (1, 2)]
        for name, address in zip((a, b), addresses):
            if name in self.number:
                continue
            n = self.number[name] = len(self.number) + 1
            sh(f"ip netns add {name}")
            sh(
                (
                    "ip link set lo up; sysctl -qw net.ipv6.conf.default.accept_dad=0 net.ipv4.ip_forward=1"
                    f" net.ipv6.conf.all.forwarding=1;ip address add 10.{n}.0.1 dev lo; ip address add 2001:db8:{n}::1"
                    " dev lo nodad"
                ),
                name,
            )
            entry = {
                "name": name,
                "address": f"[{address}]:7475" if ipv6 else address,
                "settings": {"mark": f"/run/{name}.mark"},
            }
            self.file["routers"].append(
                entry | ({"prefixes": [f"10.{n}.0.0/16", f"2001:db8:{n}::/48"]} if name in self.edges else {})
            )
        near, far = f"to-{b}{suffix}", f"to-{a}{suffix}"
        if delay_ms is None:
            sh(f"ip link add {near} mtu {mtu} netns {a} type veth peer name {far} mtu {mtu} netns {b}")
        else:
            cable = subprocess.Popen(
                [self.build("cable"), a, near, b, far, *str(delay_ms).split()], stdout=subprocess.PIPE
            )
            assert cable.stdout.readline()
        for name, device, address in ((a, near, addresses[0]), (b, far, addresses[1])):
            sh(f"ip address add {address}/{64 if ipv6 else 24} dev {device}; ip link set {device} mtu {mtu} up", name)
        return addresses

    def link(self, a, b, circuits=None, wire={}, **terms):
        """`circuits` is a list of capacities, or of (capacity, options of its wire)."""
        if circuits:
            circuits = [one if isinstance(one, tuple) else (one, wire) for one in circuits]
            terms["circuits"] = [
                {"addresses": self.wire(a, b, str(i + 1) if i else "", **options), "capacity_mbps": mbps}
                for i, (mbps, options) in enumerate(circuits)
            ]
        else:
            terms["addresses"] = self.wire(a, b, **wire)
        self.file["links"].append({"ends": [a, b]} | terms)
        return self.file["links"][-1]

    def chain(self, names, **terms):
        return [self.link(a, b, **terms) for a, b in zip(names, names[1:])]

    def keygen(self):
        (self.folder / "mesh.yaml").write_text(json.dumps(self.file, indent=1))
        return sh(f"{BIN}/tally keygen {self.folder}/mesh.yaml --out {self.folder}/mesh")

    def home(self, name):
        return self.folder / "mesh" / "routers" / name

    def run(self, name):
        command = [
            "nsenter",
            f"--net=/run/netns/{name}",
            self.programs.get(name, BIN / "tallyd"),
            "--config",
            self.home(name) / "tallyd.yaml",
        ]
        self.processes[name] = subprocess.Popen(command, stderr=open(self.home(name) / "log", "a"))

    def start(self):
        self.keygen()
        for name in self.number:
            self.run(name)
        self.converge()

    def converge(self, seconds=60):
        wanted = {"state": "running", "links_up": len(self.file["links"])}
        for name in self.number:
            eventually(lambda: wanted.items() <= self.ask(name, "status").items(), f"{name} to see every link", seconds)

    def signal(self, name, number):
        self.processes[name].send_signal(number)
        if number in (signal.SIGKILL, signal.SIGTERM):
            self.processes[name].wait()

    def ask(self, name, command, **arguments):
        folder = os.open(self.home(name), os.O_PATH)
        try:
            with socket.socket(socket.AF_UNIX) as connection:
                connection.settimeout(10)
                connection.connect(f"/proc/self/fd/{folder}/control.sock")
                connection.sendall(json.dumps({"command": command, **arguments}).encode() + b"\n")
                return json.loads(connection.makefile().readline())
        finally:
            os.close(folder)

    def tally(self, name, words):
        return sh(
            f"cd {self.home(name)}; TALLY_KEYS={self.folder}/mesh TALLY_SOCKET=control.sock {BIN}/tally {words}",
            check=False,
        )

    def address(self, name, ipv6=False):
        return f"2001:db8:{self.number[name]}::1" if ipv6 else f"10.{self.number[name]}.0.1"

    def route(self, a, b):
        return self.ask(a, "route_of", source=self.address(a), destination=self.address(b))["routers"]

    def flow(self, a, b, pps, seconds, size, most=None, flows=1, tos=0, ipv6=False):
        self.port += 1
        arguments = [
            a,
            b,
            self.address(a, ipv6),
            self.address(b, ipv6),
            self.port,
            pps,
            seconds,
            size,
            most or size,
            flows,
            tos,
        ]
        return Flow(subprocess.Popen([self.folder / "flow", *map(str, arguments)], stdout=subprocess.PIPE))

    def events(self, name, *kinds):
        lines = (self.home(name) / "events.jsonl").read_text().split("\n")[:-1]
        return [event for event in map(json.loads, lines) if not kinds or event["event"] in kinds]

    def verdicts(self, name):
        return [one["id"] for one in self.ask(name, "status")["exclusions"]]

    def died(self):
        return {name: one.returncode for name, one in self.processes.items() if one.poll() not in (None, 0, -9)}
