"""Plain tallyd routers on any map, each in its own network namespace, with cables, customers, faults and a record of
it all. It judges nothing. Run from the project's root, as root."""
import contextlib
import ctypes
import hashlib
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path
import numpy
import yaml

HERE, ROOT = Path(__file__).resolve().parent, Path.cwd()
BIN = Path(os.environ.get("BIN", "build/bin")).resolve()
ROW = numpy.dtype([("sent", "f8"), ("delay", "f4"), ("got", "u1"), ("bad", "u1"), ("size", "u2")])
DELAY, CUT, LOSS, BPS, QUEUE, BYTES, VICTIMS, LATE = range(8)
libc = ctypes.CDLL(None)


def private():
    """Goes on in namespaces of its own, and returns a folder on tmpfs that ends with them."""
    if os.getpid() != 1:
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
    run("mount", "-t", "tmpfs", "run", "/run")
    return Path(tempfile.mkdtemp(dir="/run"))


def run(*command, text=None):
    done = subprocess.run(list(map(str, command)), input=text, text=True, capture_output=True)
    if done.returncode:
        raise RuntimeError(f"{command}: {done.stderr}")
    return done.stdout


def thread(work, *arguments):
    job = threading.Thread(target=work, args=arguments, daemon=True)
    job.start()
    return job


def links(text, ms=2, mbps=100):
    """'a-b b-c:20 c-d:10:35' gives links with a cost and a delay in ms."""
    rows = [word.split(":") for word in text.split()]
    return [
        dict(
            ends=row[0].split("-"),
            cost=int((row + [10])[1]),
            delay_ms=float(row[2]) if len(row) > 2 else ms,
            capacity_mbps=mbps,
        )
        for row in rows
    ]


class Mesh:
    def __init__(self, folder, links, edges, attackers=(), k=2, f=2, settings=None, seconds=300, start=True):
        self.folder, self.links, self.edges, self.attackers, self.seconds = (
            folder,
            links,
            list(edges),
            list(attackers),
            seconds,
        )
        self.protocol, self.settings = {"k": k, "max_compromised": f}, settings or {}
        self.routers = sorted({end for link in links for end in link["ends"]})
        self.way = {
            tuple(link["ends"][::step]): 2 * n + side
            for n, link in enumerate(links)
            for side, step in ((0, 1), (1, -1))
        }
        self.near = {r: [v for u, v in self.way if u == r] for r in self.routers}
        self.processes, self.lives, self.held, self.tails, self.events, self.streams = (
            {},
            {},
            {r: {} for r in self.routers},
            {},
            [],
            [],
        )
        self.lock, self.done, self.offsets, self.zero = (
            threading.RLock(),
            False,
            {r: [0] for r in self.routers},
            time.time(),
        )
        os.chdir(folder)
        self.record = open("record.jsonl", "w", buffering=1)
        jobs = [
            subprocess.Popen(["cc", "-O2", *words])
            for words in (
                ["-o", "wires", HERE / "wires.c"],
                ["-o", "customers", HERE / "customers.c", "-lm"],
                ["-shared", "-fPIC", "-o", "clock.so", HERE / "clock.c"],
                ["-shared", "-fPIC", "-o", "shim.so", ROOT / "testbed/promises/promises/shim.c"],
            )
        ]
        assert not any([job.wait() for job in jobs])
        self.wires = numpy.memmap("ways", "f8", "w+", shape=(len(self.way), 8))
        self.rates = numpy.memmap("rates", "f8", "w+", shape=(64, 2))
        self.clocks = {r: numpy.memmap(f"{r}.clock", "f8", "w+", shape=2) for r in self.routers}
        self.own_clocks, self.booted, self.boot_takes, self.preloads = False, {}, 5, {}
        self.wire()
        self.note(
            "mesh",
            routers=self.routers,
            links=links,
            edges=self.edges,
            attackers=self.attackers,
            k=k,
            f=f,
            settings=self.settings,
        )
        answer = self.keygen()
        assert answer["status"] == 0, answer
        for r in self.routers:
            os.makedirs(f"disks/{r}")
            run("mount", "-t", "tmpfs", "-o", "size=100m", "disk", f"disks/{r}")
            self.install(r)
        thread(self.follow)
        if start:
            self.boot()

    def boot(self):
        for r in self.routers:
            self.start(r)
        if not self.wait(lambda: len({e["by"] for e in self.said("epoch")}) == len(self.routers), 60):
            raise RuntimeError("the mesh did not come up: " + Path(f"{self.routers[0]}.log").read_text()[-900:])

    def note(self, what, **fields):
        with self.lock:
            self.record.write(json.dumps({"what": what, "t": time.time(), **fields}) + "\n")

    def say(self, text):
        print(f"{time.time() - self.zero:6.1f} {text}", flush=True)

    def wait(self, condition, seconds):
        end = time.time() + seconds
        while not (result := condition()) and time.time() < end:
            time.sleep(0.1)
        return result

    def inside(self, node, *command):
        return ["nsenter", f"--net=/run/netns/{node}", *map(str, command)]

    def net(self, edge):
        return f"10.{self.edges.index(edge) + 1}.0"

    def wire(self):
        self.cables = subprocess.Popen(
            ["./wires", "ways", str(len(self.links)), str(self.seconds + 200)], stdout=subprocess.PIPE
        )
        assert self.cables.stdout.readline()
        nodes = {node: ["link set lo up"] for node in self.routers + [f"h-{e}" for e in self.edges]}
        setup = [f"netns add {node}" for node in nodes]
        for (u, v), i in self.way.items():
            self.wires[i, DELAY] = (
                self.links[i // 2].get("back_ms" if i % 2 else "", self.links[i // 2]["delay_ms"]) / 1000
            )
            setup.append(f"link set w{i} address 02:00:00:00:00:{i:02x} netns {u}")
            nodes[u] += [
                f"address add 198.19.{i // 2}.{1 + i % 2}/30 dev w{i}",
                f"link set w{i} addrgenmode none",
                f"link set w{i} up",
                f"neighbour add 198.19.{i // 2}.{2 - i % 2} lladdr 02:00:00:00:00:{i ^ 1:02x} dev w{i}",
            ]
        for e in self.edges:
            setup.append(f"link add lan netns {e} type veth peer name lan netns h-{e}")
            nodes[e] += [
                f"address add {self.net(e)}.1/24 dev lan",
                "link set lan up",
                "route add blackhole 10.0.0.0/8 metric 9999",
            ]
            nodes[f"h-{e}"] += [f"address add {self.net(e)}.{h}/24 dev lan" for h in range(2, 40)] + [
                "link set lan up",
                f"route add default via {self.net(e)}.1",
            ]
        run("ip", "-batch", "-", text="\n".join(setup))
        for node, commands in nodes.items():
            run(
                *self.inside(node, "sh", "-c", "echo 1 > /proc/sys/net/ipv4/ip_forward; ip -batch -"),
                text="\n".join(commands),
            )

    def keygen(self, *options):
        routers = [{"name": r, "address": f"198.19.250.{n + 1}"} for n, r in enumerate(self.routers)]
        for r in routers:
            if r["name"] in self.edges:  # stream N is the customer cN
                net = self.net(r["name"])
                r.update(
                    prefixes=[f"{net}.0/16"],
                    settings={"customers": {f"c{n}": [f"{net}.{n + 3}/32"] for n in range(32)}},
                )
        links = [
            {
                **{key: link[key] for key in ("ends", "cost", "capacity_mbps") if link.get(key)},
                "addresses": [f"198.19.{n}.1", f"198.19.{n}.2"],
            }
            for n, link in enumerate(self.links)
            if not link.get("absent")
        ]
        settings = {"routes": ["10.0.0.0/8"], "metrics": "127.0.0.1:9475", "require_ntp": False, **self.settings}
        Path("mesh.yaml").write_text(
            yaml.safe_dump(
                json.loads(json.dumps(dict(protocol=self.protocol, settings=settings, routers=routers, links=links)))
            )
        )
        return self.ask([], "keygen", "mesh.yaml", "--out", "mesh", "--json", *options)

    def install(self, r):
        shutil.copytree(
            f"mesh/routers/{r}", f"etc/{r}", dirs_exist_ok=True, ignore=shutil.ignore_patterns("tallyd.yaml")
        )
        config = yaml.load(Path(f"mesh/routers/{r}/tallyd.yaml").read_text(), yaml.CSafeLoader)
        state = f"{self.folder}/disks/{r}/state"
        config.update(
            state_dir=state,
            evidence_dir=f"{state}/evidence",
            events=f"{self.folder}/{r}.events",
            control_socket=f"{self.folder}/{r}.sock",
        )
        Path(f"etc/{r}/tallyd.yaml").write_text(yaml.dump(config, Dumper=yaml.CSafeDumper))

    # Routers' events, dated by the true clock

    def follow(self):
        while not self.done:
            began = time.time()
            time.sleep(0.1)
            late = max(time.time() - began - 0.1, self.wires[:, LATE].max())
            self.wires[:, LATE] = 0
            if late > 0.06:
                self.note("stall", seconds=late)
            for r in list(self.tails):
                self.read_events(r)

    def read_events(self, r):
        with self.lock:
            file = self.tails[r]
            while line := file.readline():
                if not line.endswith(b"\n"):
                    file.seek(-len(line), 1)
                    break
                e, now = json.loads(line), time.time()
                e.update(
                    by=r,
                    life=self.lives[r],
                    t=min((e["t"] - o for o in self.offsets[r][-2:]), key=lambda t: abs(now - 0.05 - t)),
                )
                if e["event"] == "excluded":
                    self.held[r][e["id"]] = e["t"]
                elif e["event"] == "readmitted":
                    self.held[r].pop(e["id"], None)
                self.events.append(e)
                self.note("event", **e)

    def said(self, *kinds, by=None, since=0):
        return [e for e in self.events if e["event"] in kinds and by in (None, e["by"]) and e["t"] >= since]

    # Customers

    def stream(self, ingress, egress, pps, least=40, most=1372, flows=1, **more):
        """An attacker's victims are the streams with a size of 1000."""
        self.streams.append(
            dict(
                name=f"c{len(self.streams)}",
                ingress=ingress,
                egress=egress,
                pps=pps,
                least=least,
                most=most,
                flows=flows,
                **more,
            )
        )
        self.rates[len(self.streams) - 1, 0] = pps
        return len(self.streams) - 1

    def traffic(self):
        self.customers = subprocess.Popen(["./customers", str(self.seconds + 190)], stdin=subprocess.PIPE, text=True)
        for n, s in enumerate(self.streams):
            print(
                s["name"],
                f"h-{s['ingress']}",
                f"{self.net(s['ingress'])}.{n + 3}",
                f"h-{s['egress']}",
                f"{self.net(s['egress'])}.2",
                s["flows"],
                s["least"],
                s["most"],
                file=self.customers.stdin,
            )
        self.customers.stdin.close()
        self.zero = time.time()
        self.note("traffic", streams=self.streams)

    def packets(self, n, since=0, until=1e18):
        rows = numpy.fromfile(f"c{n}.packets", ROW, int(self.rates[n, 1]))
        return rows[(rows["sent"] >= since) & (rows["sent"] < until)]

    def loss(self, n, since, until):
        rows = self.packets(n, since, until)
        return int((rows["got"] == 0).sum()), len(rows)

    def tcp(self, ingress, egress, port):
        """Transfers of random sizes, one after another. The receiver answers with the checksum."""

        def enter(edge):
            assert libc.setns(os.open(f"/run/netns/h-{edge}", os.O_RDONLY), 0) == 0

        def read(sock):
            with contextlib.suppress(OSError), sock, sock.makefile("rb") as file:
                sock.sendall(hashlib.sha256(file.read()).digest())

        def serve():
            enter(egress)
            server = socket.create_server(("", port))
            while True:
                thread(read, server.accept()[0])

        def send():
            enter(ingress)
            while not self.done:
                time.sleep(random.uniform(0.2, 3))
                data, began = random.randbytes(int(random.paretovariate(1.2) * 20000) % 400000), time.time()
                try:
                    sock = socket.create_connection((f"{self.net(egress)}.2", port), 2, (f"{self.net(ingress)}.2", 0))
                except OSError:
                    continue
                try:
                    sock.settimeout(100)
                    sock.sendall(data)
                    sock.shutdown(socket.SHUT_WR)
                    result = {hashlib.sha256(data).digest(): "intact", b"": "closed"}.get(sock.recv(32), "damaged")
                except OSError as error:
                    result = str(error)
                sock.close()
                self.note(
                    "tcp", t=began, until=time.time(), ingress=ingress, egress=egress, bytes=len(data), result=result
                )

        thread(serve), thread(send)

    # Faults

    def start(self, r, disk="kept", reboot=False):
        preload = ["clock.so"] * self.own_clocks + ["shim.so"] * (r in self.attackers) + self.preloads.get(r, [])
        env = [
            f"LD_PRELOAD={':'.join(f'{self.folder}/{each}' for each in preload)}",
            f"CLOCK_FILE={self.folder}/{r}.clock",
            f"SHIM_ORDERS={self.folder}/{r}.orders",
        ]
        with self.lock:
            self.lives[r], self.held[r] = self.lives.get(r, 0) + 1, {}
            Path(f"{r}.events").write_text("")
            self.tails[r] = open(f"{r}.events", "rb")
        self.note("life", router=r, life=self.lives[r], disk=disk, reboot=reboot, clock=self.clocks[r][0])
        if reboot and self.boot_takes:  # the kernel's monotonic clock begins again at 0
            self.booted[r] = int(time.monotonic() - self.boot_takes)
        host = (
            ["unshare", "--time", f"--monotonic={-self.booted[r]}", f"--boottime={-self.booted[r]}"]
            if r in self.booted
            else []
        )
        with open(f"{r}.log", "a") as log:
            self.processes[r] = subprocess.Popen(
                self.inside(r, *host, "env", *env, BIN / "tallyd", "--config", f"etc/{r}/tallyd.yaml"),
                stdout=log,
                stderr=log,
            )

    def kill(self, r, how=signal.SIGKILL):
        process = self.processes.pop(r)
        unasked = process.poll()
        process.send_signal(how)
        try:
            status = process.wait(15)
        except subprocess.TimeoutExpired:
            process.kill(), process.wait()
            status = "hung"
        self.read_events(r)
        self.note("death", router=r, life=self.lives[r], signal=how.name, status=status, unasked=unasked is not None)

    def snapshot(self, r):
        shutil.rmtree(f"old/{r}", ignore_errors=True)
        self.processes[r].send_signal(signal.SIGSTOP)
        time.sleep(0.002)
        try:
            shutil.copytree(f"disks/{r}/state", f"old/{r}")
        finally:
            self.processes[r].send_signal(signal.SIGCONT)
        self.note("snapshot", router=r)

    def set_clock(self, r, error, synchronised):
        self.read_events(r) if r in self.tails else None
        self.offsets[r].append(error)
        self.clocks[r][:] = error, synchronised
        self.note("clock", router=r, error=error, synchronised=synchronised)

    @contextlib.contextmanager
    def fault(self, kind, routers=(), ways=(), **more):
        fields = dict(t=time.time(), kind=kind, routers=list(routers), ways=list(ways), **more)
        self.note("begins", **fields)
        try:
            yield
        finally:
            self.note("fault", until=time.time(), **fields)

    @contextlib.contextmanager
    def down(self, *routers, disk="kept", reboot=False, how=signal.SIGKILL, **more):
        """`disk` is kept, old, torn or empty. A reboot also loses the mark."""
        with self.fault("down", routers, disk=disk, reboot=reboot, signal=how.name, **more):
            for r in routers[1:] if how == signal.SIGKILL else ():
                self.processes[r].send_signal(signal.SIGSTOP)
            disks = {r: "kept" if disk == "old" and not os.path.exists(f"old/{r}") else disk for r in routers}
            for r in routers:
                self.kill(r, how)
                state = Path(f"disks/{r}/state")
                if reboot:
                    Path(f"{r}.sock.mark").unlink(missing_ok=True)
                if disks[r] in ("old", "empty"):
                    shutil.rmtree(state, ignore_errors=True)
                if disks[r] == "old":
                    shutil.copytree(f"old/{r}", state)
                for file in state.glob("store.db*") if disk == "torn" else []:
                    file.write_bytes(os.urandom(100) + file.read_bytes()[100:file.stat().st_size // 2])
            yield
            for r in routers:
                self.start(r, disks[r], reboot)

    @contextlib.contextmanager
    def paused(self, *routers):
        with self.fault("pause", routers):
            [self.processes[r].send_signal(signal.SIGSTOP) for r in routers]
            yield
            [self.processes[r].send_signal(signal.SIGCONT) for r in routers]

    @contextlib.contextmanager
    def cut(self, *ways, both=True):
        ways = [tuple(w) for w in ways] + [tuple(w[::-1]) for w in ways if both]
        rows = [self.way[w] for w in ways]
        with self.fault("cut", ways=ways, both=both):
            self.wires[rows, CUT] += 1
            yield
            self.wires[rows, CUT] -= 1

    def partition(self, *routers, both=True):
        return self.cut(*[(u, v) for u, v in self.way if u in routers and v not in routers], both=both)

    @contextlib.contextmanager
    def disk_full(self, r):
        with self.fault("disk_full", [r]):
            used = os.statvfs(f"disks/{r}")
            subprocess.run(["mount", "-o", f"remount,size={(used.f_blocks - used.f_bfree + 64) * 4096}", f"disks/{r}"])
            subprocess.run(["dd", "if=/dev/zero", f"of=disks/{r}/ballast", "bs=4096"], capture_output=True)
            yield
            os.unlink(f"disks/{r}/ballast")
            run("mount", "-o", "remount,size=100m", f"disks/{r}")

    def attack(self, r, action, rate=0):
        Path(f"{r}.new").write_text(f"{action} {rate}\n")
        os.rename(f"{r}.new", f"{r}.orders")
        self.note("attack", router=r, action=action, rate=rate)

    # The operator

    def ask(self, routers, *words, program="tally", patience=60, **more):
        env = {
            **os.environ,
            "PATH": "/usr/bin:/bin",
            "TALLY_KEYS": "mesh",
            **({"TALLY_SOCKET": ":".join(f"{r}.sock" for r in routers)} if routers else {}),
        }
        began = time.time()
        try:
            done = subprocess.run(
                [BIN / program, *map(str, words)],
                env=env,
                text=True,
                capture_output=True,
                timeout=patience,
                stdin=subprocess.DEVNULL,
            )
            answer = dict(status=done.returncode, out=done.stdout, err=done.stderr)
        except subprocess.TimeoutExpired:
            answer = dict(status="hung", out="", err="")
        with contextlib.suppress(ValueError):
            answer.update(json=json.loads(answer["out"]), out="")
        for row in answer.get("json", {}).get("status", []) if words[:2] == ("show", "status") else []:
            row.get("counters", {}).pop("control", None)
        self.note(
            "request",
            t=began,
            until=time.time(),
            routers=list(routers),
            program=program,
            words=list(map(str, words)),
            **answer,
            **more,
        )
        return answer


def hold(context, seconds):
    with context:
        time.sleep(seconds)


def find(play):
    """Runs play(folder, control), which returns (broken, expected, seen)."""
    folder = private()
    try:
        broken, expected, seen = play(folder, "--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        broken = None
    if os.environ.get("KEEP"):
        shutil.copy(folder / "record.jsonl", os.environ["KEEP"])
    print("the harness failed" if broken is None else f"expected: {expected}\nseen:     {seen}", flush=True)
    os._exit(2 if broken is None else int(bool(broken)))


def on_ntp(folder, links, edges, error=0, start=True, settings=None, **more):
    """A mesh with the default `require_ntp`, on hosts whose clocks are synchronised."""
    m = Mesh(folder, links, edges, start=False, settings={"require_ntp": True, **(settings or {})}, **more)
    m.own_clocks = True
    for r in m.routers:
        m.set_clock(r, error, 1)
    start and m.boot()
    return m


def reboot(m, *routers, error=0, off=2, disk="kept", how=signal.SIGKILL):
    """A host that boots with a wrong clock does not call it synchronised."""
    with m.down(*routers, reboot=True, disk=disk, how=how):
        time.sleep(off)
        for r in routers:
            m.set_clock(r, error, error == 0)
    return time.time()


def status(r):
    with contextlib.suppress(OSError, ValueError), socket.socket(socket.AF_UNIX) as connection:
        connection.settimeout(3)
        connection.connect(f"{r}.sock")
        connection.sendall(b'{"command": "status"}\n')
        return json.loads(connection.makefile().readline())
    return {}


def verdicts(r):
    return sorted(one["id"] for one in status(r).get("exclusions", []))


def is_up(u, v):
    return all(
        any(one["name"] == b and one["state"] == "up" for one in status(a).get("neighbors", []))
        for a, b in ((u, v), (v, u))
    )


def flap(m, u, v):
    """A bad cable: `unstable` for 10 minutes."""
    for _ in range(3):
        assert m.wait(lambda: is_up(u, v), 15)
        time.sleep(1)
        with m.cut((u, v)):
            assert m.wait(lambda: not is_up(u, v), 10)
            time.sleep(0.5)
    assert m.wait(lambda: is_up(u, v), 15)
