"""What the plays of THIRD-LIST.md add to the rig: probes, a NOC, counters of leaks, and threads that hang."""

import contextlib
import ctypes
import itertools
import os
import re
import shutil
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from load_plays import PEAK, WIDE
from mesh import EDGES, USUAL, Mesh, run, stream, transfers
from second_rig import Play, add_wire

MEDIUM = [*USUAL, stream("crowd", "a", "z", 3000, 400, host=3, flows=16), stream("answers", "z", "a", 1000, 500),
          transfers("bulk", "a", "z", mbps=20, size=2_000_000)]
SEVERAL = ["a", "p2"]  # these carry packets on two threads at least
THIRD_PLAYS: dict[str, tuple[Play, int]] = {}
PROBED = ["a-p2", "p2-q2", "z-q2", "p3-q3", "q3-q4", "y-q2"]
PROBES = "@th,64,8 0x94 @th,96,8 0"
NOC = ["--mesh", "mesh.yaml", "--noc-key", "noc.key"]
DETACH, SEIZE, INTERRUPT, ANY_THREAD = 17, 0x4206, 0x4207, 0x40000000
ptrace = ctypes.CDLL(None).ptrace
ptrace.argtypes = [ctypes.c_long] * 4


def play(seconds: int) -> Callable[[Play], Play]:
    return lambda function: THIRD_PLAYS.setdefault(function.__name__, (function, seconds))[0]


def load(m: Mesh) -> list[dict[str, Any]]:
    return MEDIUM if m.is_light else PEAK


def name_paths(m: Mesh, description: dict[str, Any]) -> None:
    """Those that the rig gives each router, so that `tally diff` can find its files equal."""
    for router in description["routers"]:
        name = router["name"]
        router["settings"] = router.get("settings", {}) | {
            "state_dir": f"{m.disk(name)}/state", "evidence_dir": f"{m.disk(name)}/state/evidence",
            "events": f"{m.folder}/{name}.events", "control_socket": f"{m.folder}/{name}.sock"}


def build(m: Mesh, capacity: dict[str, int] = WIDE, **options: Any) -> None:
    """With probes, a NOC on a network of its own, and at each edge a default route that counts what leaks."""
    key = re.findall(r"[0-9a-f]{128}", m.ask(None, [], "key", "new", "noc.key")["out"])[0]

    def amend(description: dict[str, Any]) -> None:
        description["settings"]["noc_keys"] = {"desk": key}
        if len(os.sched_getaffinity(0)) <= 4:
            description["settings"]["threads"] = 2  # a control thread needs a spare core
        for link in description["links"]:
            link["probe"] = "-".join(link["ends"]) in PROBED
        for router in description["routers"]:
            router["settings"] = {"noc": f"172.20.{m.routers.index(router['name'])}.1:7477"}
            router["settings"] |= {"min_threads": 2} if router["name"] in SEVERAL else {}
        name_paths(m, description)

    def wire() -> None:
        for node in ("noc", "world"):
            m.empty_namespace(node)
        for n, router in enumerate(m.routers):
            add_wire(m, {router: ("noc", f"172.20.{n}.1/30"), "noc": (f"to-{router}", f"172.20.{n}.2/30")})
        for edge, n in EDGES.items():
            add_wire(m, {edge: ("uplink", f"172.21.{n}.1/30"), "world": (f"to-{edge}", f"172.21.{n}.2/30")})
            m.do(edge, "ip", "-batch", "-", text=f"""route del blackhole 10.0.0.0/8 metric 9999
                route del blackhole fd00::/16 metric 9999
                route add default via 172.21.{n}.2
                route add default via fe80::2 dev uplink\n""")
            m.do(edge, "nft", "-f", "-", text="""table inet leak { counter leak {}
                chain out { type filter hook postrouting priority 500
                    oifname uplink ip daddr 10.0.0.0/8 counter name leak drop
                    oifname uplink ip6 daddr fd00::/16 counter name leak drop
                }
            }\n""")

    m.amendments.append(amend)
    m.more_wiring.append(wire)
    m.build(capacity=capacity, real_disks=True, **options)
    shutil.copy(m.folder / "mesh/operator.pub", m.folder)
    m.note("threads", control={router: len(threads(m, router, "control")) for router in m.routers})


def leaks(m: Mesh, tag: str = "leaks") -> None:
    for edge in EDGES:
        text = m.do(edge, "nft", "list", "counter", "inet", "leak", "leak")
        m.note(tag, router=edge, packets=int(re.findall(r"packets (\d+)", text)[0]))


def threads(m: Mesh, router: str, which: str) -> list[int]:
    pid = m.processes[router].pid
    if which == "worker":
        return [pid]
    found = []
    for task in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(OSError):
            found += [int(task.name)] if (task / "comm").read_text().strip() == "control" else []
    return sorted(found)[:1]


@contextlib.contextmanager
def stopped(thread: int) -> Iterator[None]:
    assert ptrace(SEIZE, thread, 0, 0) == ptrace(INTERRUPT, thread, 0, 0) == 0
    os.waitpid(thread, ANY_THREAD)
    try:
        yield
    finally:
        ptrace(DETACH, thread, 0, 0)


@contextlib.contextmanager
def hung(m: Mesh, router: str, which: str = "control", kind: str = "pause") -> Iterator[None]:
    """Only that thread stands still. Programs without a control thread have their one thread stopped."""
    with m.fault(kind, [router], thread=which), stopped((threads(m, router, which) or threads(m, router, "worker"))[0]):
        yield


@contextlib.contextmanager
def repeating(*jobs: Callable[[], object], pause: float = 1) -> Iterator[None]:
    done = threading.Event()

    def repeat(job: Callable[[], object]) -> None:
        while not done.wait(pause):
            job()

    with ThreadPoolExecutor(len(jobs)) as pool:
        running = [pool.submit(repeat, job) for job in jobs]
        try:
            yield
        finally:
            done.set()
    for each in running:
        each.result()


@contextlib.contextmanager
def program(m: Mesh, node: str, *command: object) -> Iterator[None]:
    with open(m.folder / "programs.log", "a") as log:
        process = subprocess.Popen(m.inside(node, *command), cwd=m.folder, stdout=log, stderr=log)
    try:
        yield
    finally:
        m.note("program", words=[str(word)[:60] for word in command], status=process.poll())
        process.kill()
        process.wait()


def noc(m: Mesh, tag: str, line: str, **more: Any) -> None:
    m.ask(tag, [], *line.split(), "--json", *NOC, node="noc", **more)


@contextlib.contextmanager
def desk(m: Mesh) -> Iterator[None]:
    """A NOC that keeps tracing, forecasting and comparing, and reads the page with and without its login."""
    run(*"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -subj /CN=noc -addext".split(),
        "subjectAltName=IP:172.20.0.2", "-keyout", m.folder / "web.key", "-out", m.folder / "web.pem")
    (m.folder / "users").write_text("anna:" + run("openssl", "passwd", "-6", "sesame"))
    [port] = re.findall(r"10\.1\.0\.2:(\d+)", m.do("ha", "ss", "-uan"))
    logins: list[list[str]] = [[], ["-u", "anna:wrong"], ["-u", "bo:sesame"]]
    strangers = itertools.cycle(itertools.product(["view.json", "evidence?id=convicted:p1", ""], logins))

    def get(tag: str, path: str, login: list[str]) -> None:
        m.ask(tag, [], "-sm20", "--cacert", "web.pem", "-w", "\n%{http_code}", *login,
              f"https://172.20.0.2:7476/{path}", program="curl", node="noc")

    with program(m, "noc", m.programs / "tally", "web", *NOC,
                 *"--bind 0.0.0.0 --tls-cert web.pem --tls-key web.key --users users".split()):
        time.sleep(1)
        with repeating(lambda: noc(m, "trace", f"trace 10.1.0.2 10.3.0.2 --udp {port}:5000"),
                       lambda: noc(m, "whatif", "whatif --lose y"), lambda: noc(m, "diff", "diff mesh.yaml"),
                       lambda: get("page", "view.json", ["-u", "anna:sesame"]),
                       lambda: get("stranger", *next(strangers)), pause=1.5):
            yield


def probe_cases(m: Mesh) -> None:
    for link in PROBED:
        for u, v in (link.split("-"), link.split("-")[::-1]):
            m.ask("probes", [u, v], "evidence", "export", u, v, "--out", "cases", link=[u, v])
            m.ask("case", [], "--key", "operator.pub", "--json", f"cases/probes_{u}_{v}.evidence",
                  program="tally-verify", link=[u, v])
