"""Plain tallyd routers, each in a network namespace on one switch, and an operator's folder. Needs root.

Router number N has the address 192.0.2.N. An edge owns 10.N.0.0/16, and its host answers at 10.N.0.1.
The operator's laptop is on the same switch, and is a NOC. Importing this moves the script into private namespaces.
"""
import ctypes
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
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

if not os.environ.get("OPERATOR_RIG"):
    os.environ["OPERATOR_RIG"] = "1"
    UNSHARE = "unshare --net --mount --pid --fork --kill-child --mount-proc".split()
    os.execvp("unshare", [*UNSHARE, sys.executable, "-B", *sys.argv])

for variable in [one for one in os.environ if one.startswith("TALLY_")]:
    del os.environ[variable]
BIN = Path(os.environ.get("BIN", "build/bin")).resolve()
CONTROL = "--control" in sys.argv
BEGAN = time.time()


def say(*words):
    print(f"[{time.time() - BEGAN:5.1f}]", *words, flush=True)


def sh(script):
    subprocess.run(["sh", "-ec", script], check=True)


def within(seconds, condition):
    """The first true result, or None."""
    end = time.time() + seconds
    while True:
        try:
            if result := condition():
                return result
        except (OSError, ValueError):
            pass
        if time.time() > end:
            return None
        time.sleep(0.1)


def require(seconds, condition, what):
    if not (result := within(seconds, condition)):
        raise RuntimeError(f"after {seconds} s, still waiting for {what}")
    return result


class Mesh:
    """`links` is like "a-b b-c:5", with costs."""

    def __init__(self, folder, links, edges="", protocol=None, mbps=100, **settings):
        self.folder, self.keys, self.processes, self.numbers, self.mbps = folder, folder / "mesh", {}, {}, mbps
        sh(
            """ip link set lo up; ip link add switch type bridge; ip link set switch up
              ip address add 192.0.2.254/24 dev switch"""
        )
        desk = self.tally("key", "new", "noc.key", quiet=True).stdout.strip()
        paths = {
            "state_dir": "state",
            "events": "events.jsonl",
            "control_socket": "control.sock",
            "evidence_dir": "state/evidence",
        }
        common = {"require_ntp": False, "noc": "0.0.0.0:7477", "noc_keys": {"desk": desk}}
        self.plan = {"settings": paths | common | settings, "routers": [], "links": []}
        self.plan |= {"protocol": protocol} if protocol else {}
        words = [(word.split(":") + ["1"])[:2] for word in links.split()]
        for name in sorted({name for ends, _ in words for name in ends.split("-")}):
            self.add_router(name, name in edges.split())
        for ends, cost in words:
            self.add_link(*ends.split("-"), int(cost))

    def add_host(self, name):
        n = self.numbers[name]
        sh(
            f"""ip netns add {name}; ip link add port{n} type veth peer name eth0 netns {name}
               ip link set port{n} master switch up; ip -n {name} address add 192.0.2.{n}/24 dev eth0
               ip -n {name} address add 10.{n}.0.1 dev lo; ip -n {name} link set eth0 up; ip -n {name} link set lo up
               ip netns exec {name} sysctl -qw net.ipv4.ip_forward=1"""
        )

    def add_router(self, name, is_edge=False):
        n = self.numbers.setdefault(name, len(self.numbers) + 1)
        entry = {"name": name, "address": f"192.0.2.{n}", "settings": {"mark": f"/run/{name}.mark"}}
        self.plan["routers"].append(entry | ({"prefixes": [f"10.{n}.0.0/16"]} if is_edge else {}))

    def add_link(self, a, b, cost=1):
        self.plan["links"].append({"ends": [a, b], "cost": cost, "capacity_mbps": self.mbps})

    def remove_router(self, name):
        self.plan["routers"].remove(self.entry(name))
        self.plan["links"] = [link for link in self.plan["links"] if name not in link["ends"]]

    def entry(self, name):
        return next(one for one in self.plan["routers"] if one["name"] == name)

    def names(self):
        return [one["name"] for one in self.plan["routers"]]

    # The operator

    def command(self, *words, at=()):
        where = ["--mesh", "mesh.yaml"] if at == "noc" else [f"--socket={name}/control.sock" for name in at]
        return [str(BIN / "tally"), *map(str, words), *where]

    def tally(self, *words, at=(), check=True, quiet=False, env={}):
        """`at` is a list of routers, whose sockets are used, or "noc"."""
        done = subprocess.run(
            self.command(*words, at=at),
            cwd=self.folder,
            text=True,
            capture_output=True,
            timeout=90,
            stdin=subprocess.DEVNULL,
            env=os.environ | env,
        )
        if not quiet or (check and done.returncode):
            text = "".join("\n          " + line for line in (done.stdout + done.stderr).splitlines())
            say(
                "$ tally",
                *words,
                *(["at", *([at] if at == "noc" else at)] if at else []),
                f"-> {done.returncode}{text}",
            )
        if check and done.returncode:
            raise RuntimeError(f"tally {words[0]} failed")
        return done

    def show(self, *words, **more):
        return self.tally(*words, check=False, **more)

    def write_plan(self):
        (self.folder / "mesh.yaml").write_text(json.dumps(self.plan, indent=1))

    def keygen(self, *words):
        self.write_plan()
        told = json.loads(self.tally("keygen", "mesh.yaml", "--out", "mesh", "--json", *words, quiet=True).stdout)
        say("$ tally keygen", *words, "->", str({key: value for key, value in told.items() if value})[:300])
        return told

    def copy(self, name, *files):
        (self.folder / name).mkdir(exist_ok=True)
        for file in (self.keys / "routers" / name).glob("[!.]*"):
            if not files or file.name in files:
                shutil.copy(file, self.folder / name)

    def hand_out(self, told, but=()):
        """Does what keygen has said. Returns the reloads that were refused."""
        refused = {}
        for name in told["new"] + told["changed"]:
            if name in but:
                continue
            self.copy(name)
            if name not in self.processes:
                self.start(name)
            elif name in told["restart"]:
                self.restart(name)
            elif error := self.reload(name):
                refused[name] = error
                say(name, "refuses the reload:", error)
        require(30, lambda: all(map(self.status, self.processes)), "the routers to start")
        return refused

    # The routers

    def begin(self):
        self.hand_out(self.keygen())
        require(30, self.has_all_links, "all links")
        self.tally("resume", at=self.names()[:1], quiet=True)
        self.settle()

    def has_all_links(self):
        return all(
            one["state"] == "up"
            for name in self.processes
            for one in self.status(name)["neighbors"]
            if one["name"] in self.processes
        )

    def settle(self, seconds=40):
        require(
            seconds,
            lambda: self.has_all_links() and all(self.status(name)["state"] == "running" for name in self.processes),
            "every router to run with all links up",
        )

    def start(self, name):
        if not Path(f"/run/netns/{name}").exists():
            self.add_host(name)
        with open(self.folder / name / "log", "a") as log:
            command = [
                "nsenter",
                f"--net=/run/netns/{name}",
                BIN / "tallyd",
                "--config",
                self.folder / name / "tallyd.yaml",
            ]
            self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log)

    def stop(self, name, how=signal.SIGTERM):
        process = self.processes.pop(name)
        process.send_signal(how)
        return process.wait()

    def restart(self, name):
        self.stop(name)
        self.start(name)

    def ask(self, name, command, **arguments):
        with socket.socket(socket.AF_UNIX) as connection:
            connection.settimeout(10)
            connection.connect(f"{name}/control.sock")
            connection.sendall(json.dumps({"command": command, **arguments}).encode() + b"\n")
            return json.loads(connection.makefile().readline())

    def reload(self, name):
        return self.ask(name, "reload").get("error")

    def status(self, name, **more):
        return self.ask(name, "status", **more)

    def verdicts(self, name):
        return sorted(one["id"] for one in self.status(name)["exclusions"] if one["verdict"] != "congested")

    def events(self, name, *kinds):
        lines = (self.folder / name / "events.jsonl").read_text().split("\n")[:-1]
        return [event for event in map(json.loads, lines) if event["event"] in kinds]

    def at(self, name, script):
        return subprocess.run(
            ["nsenter", f"--net=/run/netns/{name}", "sh", "-ec", script], text=True, capture_output=True
        ).stdout

    def socket(self, name):
        def make():
            with open(f"/run/netns/{name}") as namespace:
                assert ctypes.CDLL(None).setns(namespace.fileno(), 0x40000000) == 0
            return socket.socket(socket.AF_INET, socket.SOCK_DGRAM)

        with ThreadPoolExecutor(1) as thread:
            return thread.submit(make).result()


def main(play):
    """`play(folder)` returns whether the bug showed, and what was seen."""
    sh("mount -t tmpfs tmpfs /run")
    folder = Path(tempfile.mkdtemp(dir="/run"))
    os.chdir(folder)
    try:
        shows, seen = play(folder) or (False, "")
        status = int(bool(shows))
        print(("BUG: " if shows else "held: ") + seen, flush=True)
    except Exception:
        traceback.print_exc()
        print("the script itself failed", flush=True)
        status = 2
    sys.stderr.flush()
    os._exit(status)  # the routers end with this process, which is the first of their namespace
