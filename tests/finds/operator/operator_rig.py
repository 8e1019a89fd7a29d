"""Plain tallyd routers, each in a network namespace on one switch, and an operator's folder. Needs root.

Router number N has the address 192.0.2.N. An edge owns 10.N.0.0/16, and its host answers at 10.N.0.1.
Importing this moves the script into private namespaces, so nothing outlives it.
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
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

if not os.environ.get("OPERATOR_RIG"):
    os.environ["OPERATOR_RIG"] = "1"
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

BIN = Path(os.environ.get("BIN", "build/bin")).resolve()
ROOT = Path.cwd()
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
        time.sleep(0.05)


def require(seconds, condition, what):
    if not (result := within(seconds, condition)):
        raise RuntimeError(f"after {seconds} s, still waiting for {what}")
    return result


class Mesh:
    """`links` is like "a-b b-c:5", with costs."""

    is_restored = False

    def __init__(self, folder, links, edges="", protocol=None, **settings):
        self.folder, self.keys, self.processes, self.numbers, self.programs = folder, folder / "mesh", {}, {}, BIN
        paths = {
            "state_dir": "state",
            "events": "events.jsonl",
            "control_socket": "control.sock",
            "evidence_dir": "evidence",
        }
        self.plan = {"settings": paths | {"require_ntp": False} | settings, "routers": [], "links": []}
        self.plan |= {"protocol": protocol} if protocol else {}
        sh("mount -t tmpfs tmpfs /run; ip link set lo up; ip link add switch type bridge; ip link set switch up")
        words = [(word.split(":") + ["1"])[:2] for word in links.split()]
        for name in sorted({name for ends, _ in words for name in ends.split("-")}):
            self.add_router(name, name in edges.split())
        for ends, cost in words:
            self.add_link(*ends.split("-"), int(cost))

    def add_host(self, name):
        n = self.numbers[name] = len(self.numbers) + 1
        sh(
            f"""ip netns add {name}; ip link add port{n} type veth peer name eth0 netns {name}
               ip link set port{n} master switch up
               ip -n {name} address add 192.0.2.{n}/24 dev eth0; ip -n {name} address add 10.{n}.0.1 dev lo
               ip -n {name} link set eth0 up; ip -n {name} link set lo up"""
        )

    def add_router(self, name, is_edge=False):
        if name not in self.numbers:
            self.add_host(name)
        n = self.numbers[name]
        entry = {"name": name, "address": f"192.0.2.{n}", "settings": {"mark": f"/run/{name}.mark"}}
        self.plan["routers"].append(entry | ({"prefixes": [f"10.{n}.0.0/16"]} if is_edge else {}))

    def add_link(self, a, b, cost=1):
        self.plan["links"].append({"ends": [a, b], "cost": cost, "capacity_mbps": 100})

    def remove_router(self, name):
        self.plan["routers"].remove(self.entry(name))
        self.plan["links"] = [link for link in self.plan["links"] if name not in link["ends"]]

    def entry(self, name):
        return next(one for one in self.plan["routers"] if one["name"] == name)

    def names(self):
        return [one["name"] for one in self.plan["routers"]]

    # The operator

    def command(self, *words, at=()):
        return [str(self.programs / "tally"), *map(str, words), *(f"--socket={name}/control.sock" for name in at)]

    def tally(self, *words, at=(), check=True, quiet=False, env={}):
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
            say("$ tally", *words, *(["at", *at] if at else []), f"-> {done.returncode}{text}")
        if check and done.returncode:
            raise RuntimeError(f"tally {words[0]} failed")
        return done

    def write_plan(self):
        (self.folder / "mesh.yaml").write_text(json.dumps(self.plan, indent=1))

    def keygen(self, *words):
        self.write_plan()
        told = json.loads(self.tally("keygen", "mesh.yaml", "--out", "mesh", "--json", *words, quiet=True).stdout)
        say("$ tally keygen", *words, "->", str({key: value for key, value in told.items() if value})[:150])
        return told

    def copy(self, name, *files):
        (self.folder / name).mkdir(exist_ok=True)
        for file in (self.keys / "routers" / name).glob("[!.]*"):
            if not files or file.name in files:
                shutil.copy(file, self.folder / name)

    def hand_out(self, told):
        """Does what keygen has said. Returns the reloads that were refused."""
        refused = {}
        for name in told["new"] + told["changed"]:
            self.copy(name)
            if name not in self.processes:
                self.start(name)
            elif name in told["restart"]:
                self.restart(name)
            elif error := self.reload(name):
                refused[name] = error
        return refused

    def rotate(self, *words):
        """Steps 1 and 2 of docs/keys.md. False if the tool refuses a folder that comes from a backup, which would be
        sound."""
        if self.tally("key", "rotate", "--offline", "--keys", "mesh", *words, check=not self.is_restored).returncode:
            return False
        for name in self.processes:
            shutil.copy(self.keys / "operator.pub", self.folder / name)
            if error := self.reload(name):
                raise RuntimeError(f"{name} refuses the reload: {error}")
        return True

    def back_up(self):
        shutil.copytree(self.keys, self.folder / "backup")

    def restore(self, files=("router.cert", "tallyd.yaml", "router.key")):
        """docs/recovery.md, "An operator's folder from a backup"."""
        self.is_restored = True
        shutil.rmtree(self.keys)
        shutil.copytree(self.folder / "backup", self.keys)
        for name in self.names():
            (self.keys / "routers" / name).mkdir(exist_ok=True)
            for file in files:
                shutil.copy(self.folder / name / file, self.keys / "routers" / name)
        say("the operator's folder is restored from its backup, with each router's", ", ".join(files))

    # The routers

    def begin(self):
        self.hand_out(self.keygen())
        self.settle()

    def settle(self, seconds=40):
        def is_well(status):
            return status["state"] == "running" and all(one["state"] == "up" for one in status["neighbors"])

        require(
            seconds,
            lambda: all(is_well(self.status(name)) for name in self.processes),
            "every router to run with all links up",
        )

    def start(self, name, program="tallyd", env={}):
        with open(self.folder / name / "log", "a") as log:
            command = [
                "nsenter",
                f"--net=/run/netns/{name}",
                self.programs / program,
                "--config",
                self.folder / name / "tallyd.yaml",
            ]
            self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log, env=os.environ | env)
        require(15, lambda: self.status(name), f"{name} to start")

    def stop(self, name, how=signal.SIGTERM):
        process = self.processes.pop(name)
        process.send_signal(how)
        return process.wait()

    def restart(self, name, wipe=False, drain=True, **more):
        if drain:
            self.tally("drain", "--wait", "--timeout", "5s", at=[name], quiet=True, check=False)
        self.stop(name)
        if wipe:
            shutil.rmtree(self.folder / name / "state")
            Path(f"/run/{name}.mark").unlink(missing_ok=True)
        self.start(name, **more)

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

    def cut(self, a, b, is_cut=True):
        for here, there in ((a, b), (b, a)):
            rule = (
                f"table ip cut{there} {{ chain c {{ type filter hook prerouting priority -300; ip saddr"
                f" 192.0.2.{self.numbers[there]} drop; }}; }}"
            )
            subprocess.run(
                ["nsenter", f"--net=/run/netns/{here}", "nft", rule if is_cut else f"delete table ip cut{there}"],
                check=True,
            )

    def flap(self, a, b):
        """Cuts a link that carries traffic until it is `unstable`, for ten minutes. Returns the verdict's authors."""

        def is_up():
            return any(one["name"] == b and one["state"] == "up" for one in self.status(a)["neighbors"])

        def is_long(name):
            return any("again and again" in one["detail"] for one in self.status(name)["exclusions"])

        for _ in range(10):
            self.cut(a, b)
            require(5, lambda: not is_up(), "the link to fail")
            time.sleep(1)
            self.cut(a, b, False)
            require(15, is_up, "the link to come back")
            time.sleep(0.5)
            if is_long(a):
                time.sleep(5)
                return [
                    name
                    for name in (a, b)
                    if any(
                        b"again and again".hex() in one
                        for one in self.ask(name, "declarations", author=name)["records"]
                    )
                ]
        raise RuntimeError("the link did not become unstable")

    def await_review(self, name):
        """A router acts on orders once a second. This returns just after it has, by an order that changes nothing."""
        before = len(self.events(name, "ordered"))
        self.tally("avoid", self.names()[-1], "--undo", "--keys", "mesh", at=[name], quiet=True)
        require(5, lambda: len(self.events(name, "ordered")) > before, "an order to be logged")

    def convict(self, name, *pairs):
        """The router alters packets between these pairs of edges until all hold it convicted."""
        self.restart(name, env=self.attacker())
        self.settle()
        streams = [Stream(self, *pair) for pair in pairs]
        require(60, lambda: all(f"convicted:{name}" in self.verdicts(one) for one in self.processes), "the conviction")
        say(name, "has altered packets, and is convicted")
        return streams

    def socket(self, name):
        def make():
            with open(f"/run/netns/{name}") as namespace:
                assert ctypes.CDLL(None).setns(namespace.fileno(), 0x40000000) == 0
            return socket.socket(socket.AF_INET, socket.SOCK_DGRAM)

        with ThreadPoolExecutor(1) as thread:
            return thread.submit(make).result()

    def attacker(self, order="alter 0.2"):
        """The environment in which a plain tallyd harms packets of 1,000 bytes: see testbed/promises."""
        if not (self.folder / "shim.so").exists():
            sh(f"cc -O2 -shared -fPIC -o {self.folder}/shim.so {ROOT}/testbed/promises/promises/shim.c -ldl")
        (self.folder / "orders").write_text(order + "\n")
        return {"LD_PRELOAD": str(self.folder / "shim.so"), "SHIM_ORDERS": str(self.folder / "orders")}


class LoopbackMesh(Mesh):
    """For many routers, which carry no traffic: they share one namespace, at 127.0.2.N."""

    def add_host(self, name):
        self.numbers[name] = len(self.numbers) + 1
        sh(f"mkdir -p /run/netns; ln -s /proc/1/ns/net /run/netns/{name}")

    def add_router(self, name, is_edge=False):
        super().add_router(name)
        self.entry(name)["address"] = f"127.0.2.{self.numbers[name]}"


class Stream:
    """Numbered datagrams between two edges' hosts. It stops by itself."""

    def __init__(self, mesh, source, destination, pps=200, size=1000, seconds=200):
        self.out, self.into = mesh.socket(source), mesh.socket(destination)
        self.out.bind((f"10.{mesh.numbers[source]}.0.1", 0))
        self.into.bind((f"10.{mesh.numbers[destination]}.0.1", 0))
        self.into.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        self.into.setblocking(False)
        self.sent, self.arrived, self.wrong, self.size, self.pps, self.end = (
            [],
            set(),
            0,
            size,
            pps,
            time.time() + seconds,
        )
        threading.Thread(target=self.run, daemon=True).start()

    def run(self):
        def payload(number):
            return (b"%8d" % number * self.size)[: self.size]

        while time.time() < self.end:
            time.sleep(1 / self.pps)
            try:
                self.out.sendto(payload(len(self.sent)), self.into.getsockname())
            except OSError:
                pass
            self.sent.append(time.time())
            try:
                while data := self.into.recv(2000):
                    self.wrong += data != payload(int(data[:8])) or int(data[:8]) in self.arrived
                    self.arrived.add(int(data[:8]))
            except BlockingIOError:
                pass

    def lost(self, since, until=None):
        """Lost and sent."""
        numbers = [n for n, at in enumerate(list(self.sent)) if since <= at < (until or time.time() - 0.5)]
        return sum(n not in self.arrived for n in numbers), len(numbers)


def main(play):
    """`play(folder)` returns the expected and the seen value."""
    folder = Path(tempfile.mkdtemp(prefix="operator-"))
    os.chdir(folder)
    try:
        expected, seen = play(folder)
        status = int(expected != seen)
        print(f"expected: {expected}\nseen:     {seen}", flush=True)
    except Exception:
        traceback.print_exc()
        status = 2
    if not os.environ.get("KEEP"):
        shutil.rmtree(folder, ignore_errors=True)
    os._exit(status)  # the routers end with this process, which is the first of their namespace
