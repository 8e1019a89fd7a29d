"""Plain routers in namespaces of their own, with cables (wires.c) and counted UDP customers (customers.c)."""
import json
import os
import signal
import subprocess
import sys
import time
import traceback
from pathlib import Path
from typing import Any, Callable, NamedTuple, Sequence

import numpy
import yaml

HERE, BIN = Path(__file__).resolve().parent, Path(os.environ.get("BIN", "build/bin")).resolve()
ROW = numpy.dtype([("sent", "f8"), ("delay", "f4"), ("got", "u1"), ("bad", "u1"), ("size", "u2")])
DELAY, CUT, BPS, QUEUE, BYTES, LATE = range(6)  # the fields of wires.c's `struct way`


class Cable(NamedTuple):
    ends: Sequence[str]
    mbps: float = 100
    ms: float = 2
    cost: int = 10


def sh(command: str, node: str = "") -> str:
    done = subprocess.run(
        ["nsenter", f"--net=/run/netns/{node}"] * bool(node) + ["sh", "-ec", command], text=True, capture_output=True
    )
    if done.returncode:
        raise RuntimeError(f"{command}: {done.stderr}")
    return done.stdout


def within(seconds: float, condition: Callable[[], object]) -> bool:
    end = time.time() + seconds
    while not (result := condition()) and time.time() < end:
        time.sleep(0.3)
    return bool(result)


class Mesh:
    """Cable n has the addresses 198.19.n.1 and .2. Cables of one pair are circuits.
    Router i (from 1) is certified for 10.i.0.0/16, and its customer h-NAME has 10.i.0.2.
    With `veth`, cables are plain veth pairs, which cost less, and have no delay, rate or cut."""

    def __init__(self, *cables: tuple[Any, ...], settings: dict[str, Any] | None = None, veth: bool = False) -> None:
        self.cables, self.settings, self.zero = [Cable(*one) for one in cables], settings or {}, time.time()
        self.routers = sorted({r for cable in self.cables for r in cable.ends})
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.environments: dict[str, dict[str, str]] = {}
        sh(f"cc -O2 -o wires {HERE}/wires.c; cc -O2 -o customers {HERE}/customers.c -lm")
        self.wires = numpy.memmap("ways", "f8", "w+", shape=(len(cables), 2, 6))
        self.rates = numpy.memmap("rates", "f8", "w+", shape=(64, 2))
        if veth:
            sh("; ".join(f"ip link add w{2 * n} type veth peer w{2 * n + 1}" for n in range(len(cables))))
        else:
            self.carrier = subprocess.Popen(["./wires", "ways", str(len(cables)), "900"], stdout=subprocess.PIPE)
            assert self.carrier.stdout and self.carrier.stdout.readline()
        for i, r in enumerate(self.routers, 1):
            sh(f"ip netns add {r}; ip netns add h-{r}; ip link add lan netns {r} type veth peer lan netns h-{r}")
            for node, host in ((r, 1), (f"h-{r}", 2)):
                sh(f"ip link set lo up; ip addr add 10.{i}.0.{host}/24 dev lan; ip link set lan up", node)
            sh("sysctl -qw net.ipv4.ip_forward=1", r)
            sh(f"ip route add default via 10.{i}.0.1", f"h-{r}")
        for n, (ends, mbps, ms, _) in enumerate(self.cables):
            self.wires[n, :, DELAY], self.wires[n, :, BPS], self.wires[n, :, QUEUE] = ms / 1000, mbps * 1.1e6, 0.1
            for side, r in enumerate(ends):
                sh(f"ip link set w{2 * n + side} netns {r}")
                sh(f"ip addr add 198.19.{n}.{side + 1}/30 dev w{2 * n + side}; ip link set w{2 * n + side} up", r)

    def keygen(self, used: list[int] | None = None, edit: Callable[[dict[str, Any]], Any] = lambda file: None) -> None:
        circuits: dict[Sequence[str], list[dict[str, Any]]] = {}
        for n in range(len(self.cables)) if used is None else used:
            circuit = {"addresses": [f"198.19.{n}.1", f"198.19.{n}.2"], "capacity_mbps": self.cables[n].mbps}
            circuits.setdefault(self.cables[n].ends, []).append(circuit)
        links, routers = [], []
        for ends, each in circuits.items():
            all_of_pair = [cable for cable in self.cables if cable.ends == ends]
            way = {"circuits": each} if len(all_of_pair) > 1 else each[0]
            links.append({"ends": list(ends), "cost": all_of_pair[0].cost, **way})
        for i, r in enumerate(self.routers, 1):
            own = {"state_dir": f"/run/w/{r}", "evidence_dir": f"/run/w/{r}/ev", "events": f"/run/w/{r}.events"}
            own["control_socket"] = f"/run/w/{r}.sock"
            routers.append({"name": r, "address": f"198.19.250.{i}", "prefixes": [f"10.{i}.0.0/16"], "settings": own})
        settings = {"require_ntp": False, "routes": ["10.0.0.0/8"]} | self.settings
        file = {"settings": settings, "routers": routers, "links": links}
        edit(file)
        Path("mesh.yaml").write_text(yaml.safe_dump(file))
        sh(f"{BIN}/tally keygen mesh.yaml --out mesh")

    def start(self, r: str) -> None:
        self.processes[r] = subprocess.Popen(
            ["nsenter", f"--net=/run/netns/{r}", BIN / "tallyd", "--config", f"mesh/routers/{r}/tallyd.yaml"],
            stderr=open(f"{r}.log", "a"),
            env=os.environ | self.environments.get(r, {}),
        )

    def stop(self, r: str, how: int = signal.SIGTERM) -> None:
        self.processes[r].send_signal(how)
        self.processes[r].wait()

    def boot(self) -> None:
        for r in self.routers:
            self.start(r)
        assert within(30, lambda: self.ask(self.routers[:1], "resume").returncode == 0), "the mesh did not come up"
        assert within(30, self.runs), "the mesh does not run"

    def runs(self) -> bool:
        def states(what: str) -> set[str]:
            return {row["state"] for row in json.loads(self.ask(self.routers, f"show {what} --json").stdout)[what]}

        return states("status") == {"running"} and states("neighbors") == {"up"}

    def reload(self, r: str) -> None:
        sh(f"{BIN}/tallyd --check --reload --config mesh/routers/{r}/tallyd.yaml", r)

    def ask(self, routers: Sequence[str], words: str) -> subprocess.CompletedProcess[str]:
        sockets = [f"--socket={r}.sock" for r in routers]
        return subprocess.run([BIN / "tally", *words.split(), *sockets], text=True, capture_output=True)

    def tally(self, r: str, words: str) -> str:
        done = self.ask([r], words)
        assert done.returncode in (0, 3), done.stderr
        return done.stdout

    def verdicts(self, r: str) -> list[dict[str, Any]]:
        """The events in which this router took a `lossy` or `unstable` verdict."""
        rows = map(json.loads, Path(f"{r}.events").read_text().split("\n")[:-1])
        return [e for e in rows if e["event"] == "excluded" and e["verdict"] in ("lossy", "unstable")]

    def cut(self, n: int, seconds: float) -> None:
        self.wires[n, :, CUT] = 1
        time.sleep(seconds)
        self.wires[n, :, CUT] = 0

    def link(self, r: str, to: str) -> dict[str, Any]:
        return next(row for row in json.loads(self.tally(r, "show neighbors --json"))["neighbors"] if row["name"] == to)

    def said(self, r: str, *kinds: str, since: float = 0) -> list[str]:
        rows = [json.loads(line) for line in Path(f"{r}.events").read_text().split("\n")[:-1]]
        return [
            f"{e['t'] - (since or self.zero):.2f} {r} {e['event']} {e.get('id', '')} {e.get('detail', '')}"
            for e in rows
            if e["event"] in kinds and e["t"] >= since
        ]

    def traffic(self, *streams: tuple[Sequence[str], float]) -> None:
        """Each is ("ab", packets a second), of 1,200 bytes: 100 a second are about 1 Mbit/s."""
        net = {r: f"10.{i}.0.2" for i, r in enumerate(self.routers, 1)}
        for n, ((u, v), pps) in enumerate(streams):
            self.rates[n, 0] = pps
            sh(f"ip addr add {net[u][:-1]}{n + 3}/24 dev lan", f"h-{u}")
        Path("streams").write_text(
            "".join(
                f"c{n} h-{u} {net[u][:-1]}{n + 3} h-{v} {net[v]} 8 1200 1200\n" for n, ((u, v), _) in enumerate(streams)
            )
        )
        self.customers = subprocess.Popen(["./customers", "900"], stdin=open("streams"))
        time.sleep(0.3)

    def packets(self, n: int, since: float, until: float = 0) -> Any:
        rows = numpy.fromfile(f"c{n}.packets", ROW, int(self.rates[n, 1]))
        return rows[(rows["sent"] >= since) & (rows["sent"] < (until or time.time() - 1))]

    def loss(self, n: int, since: float, until: float = 0) -> float:
        return float((self.packets(n, since, until)["got"] == 0).mean())

    def harm(self, n: int, since: float, until: float = 0) -> str:
        rows = self.packets(n, since, until)
        return f"lost {(rows['got'] == 0).sum()} of {len(rows)}"


def find(play: Callable[[bool], bool]) -> None:
    """play(control) says whether the bug showed."""
    if os.getpid() != 1:
        unshare = "unshare --net --mount --pid --fork --kill-child --mount-proc".split()
        os.execvp("unshare", [*unshare, sys.executable, "-B", *sys.argv])
    try:
        sh("mount -t tmpfs run /run; mkdir /run/w")
        os.chdir("/run/w")
        status = int(play("--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        status = 2
    sys.stdout.flush()
    os._exit(status)
