"""Plain routers with a NOC and metrics, and a record of what was done to them, which answers must match."""
import contextlib
import json
import operator
import shutil
import signal
import socketserver
import ssl
import subprocess
import threading
from collections.abc import Callable
from pathlib import Path
from typing import Any

from labs import tally, wait_until
from plain_mesh import ask
from small_mesh import LINKS, NAMES, SmallMesh
from test_noc import PKCS8_OF_ED25519

Json = dict[str, Any]
# The mesh has a loopback address of its own, and the kernel gives out none of these ports.
FIRST_PORTS = {"noc": 21000, "metrics": 22000}


class KnownMesh(SmallMesh):
    """The seven of SmallMesh, and more that each hang off two of a, b, c and d. `desk` holds what a NOC has."""

    first_port = 23000

    def __init__(self, folder: Path, size: int) -> None:
        more = [f"r{n}" for n in range(size - len(NAMES))]
        self.names = [*NAMES, *more]
        self.links = [(ends[0], ends[1]) for ends in LINKS]
        self.links += [("abcd"[(n + side) % 4], name) for n, name in enumerate(more) for side in (0, 1)]
        self.paused: set[str] = set()
        self.catching_up: set[str] = set()
        self.convicts: set[str] = set()
        self.revoked: set[str] = set()
        self.generations = dict.fromkeys(self.names, 1)
        self.orders: set[str] = set()  # their reasons
        self.listeners: dict[str, dict[str, str]] = {}
        self.desk = folder / "desk"
        self.desk.mkdir()
        self.desk_key = tally("key", "new", self.desk / "noc.key").stdout.strip()
        super().__init__(folder, self.names, self.links)
        for file in (folder / "mesh.yaml", self.keys / "operator.pub"):
            shutil.copy(file, self.desk)

    def link_of(self, ends: tuple[str, str]) -> Json:
        return {"ends": list(ends), "probe": ends == ("a", "b")}

    def terms_of(self, name: str) -> Json:
        return {"prefixes": ["10.9.0.0/16"]} if name == "y" else {}

    def settings_of(self, name: str, address: str) -> Json:
        self.listeners[name] = {key: f"{address}:{port + self.names.index(name)}" for key, port in FIRST_PORTS.items()}
        return {**super().settings_of(name, address), **self.listeners[name],
                "noc_keys": {"desk": self.desk_key}, "tun": ""}

    @property
    def awake(self) -> set[str]:
        return set(self.processes) - self.paused

    def state_of(self, name: str) -> str:
        groups = {"unreachable": set(self.names) - self.awake, "revoked": self.revoked,
                  "catching_up": self.catching_up, "convicted": self.convicts}
        return next((state for state, group in groups.items() if name in group), "running")

    def working_links(self) -> set[frozenset[str]]:
        working = self.awake - self.revoked
        return {frozenset(ends) for ends in self.links if working.issuperset(ends)}

    def part_of(self, name: str) -> set[str]:
        part, links = {name}, self.working_links()
        while more := {end for ends in links if ends & part for end in ends} - part:
            part |= more
        return part

    def majority(self) -> set[str]:
        """The correct routers that are up to date, and joined to most of the mesh."""
        part = self.part_of("a")
        return {name for name in part if self.state_of(name) == "running" and 2 * len(part) > len(self.names)}

    def seen_and_wanted(self, name: str) -> tuple[list[Any], list[Any]]:
        status, part = self.status(name), self.part_of(name)
        seen = [status["state"], status["reachable_routers"], status["links_up"]]
        wanted = ["catching_up" if name in self.catching_up else "running", len(part),
                  sum(ends <= part for ends in self.working_links())]
        if self.majority() & part and name not in self.catching_up:
            seen += [self.blamed(name), {order["reason"] for order in status["orders"]}]
            wanted += [{f"convicted:{convict}" for convict in self.convicts}, self.orders]
        return seen, wanted

    def failures_of_working_links(self) -> int:
        working = self.working_links()
        return sum(int(link["failures"]) for name in self.awake for link in self.status(name)["neighbors"]
                   if {name, link["name"]} in working)

    def settle(self) -> None:
        for name in self.awake - self.revoked:
            self.await_settled(name)

    def await_settled(self, name: str) -> None:
        try:
            wait_until(lambda: operator.eq(*self.seen_and_wanted(name)))
        except AssertionError as error:
            raise AssertionError((name, *self.seen_and_wanted(name))) from error

    def pause(self, name: str) -> None:
        self.processes[name].send_signal(signal.SIGSTOP)
        self.paused.add(name)

    def mend(self) -> None:
        for name in self.paused:
            self.processes[name].send_signal(signal.SIGCONT)
        for name in set(self.names) - set(self.processes):
            self.start(name)
        self.paused, self.catching_up = set(), set()
        self.settle()

    def order(self, reason: str) -> None:
        """In place of the last."""
        self.settle()
        tally("avoid", "d", "--reason", reason, "--keys", self.keys, *self.sockets("a"))
        self.orders = {reason}

    def convict(self, name: str) -> None:
        self.plant(name)
        self.convicts.add(name)

    def pardon(self, name: str) -> None:
        tally("pardon", name, "--keys", self.keys, *self.sockets("a"))
        self.convicts.remove(name)
        self.revoked.add(name)
        self.generations[name] += 1

    def reinstall(self, name: str) -> None:
        self.install(name)
        self.revoked.remove(name)

    def lie(self, name: str, edit: Callable[[Json, Json], None]) -> tuple[Path, Path]:
        """A socket at which `name` lies, and a mesh file that leads a NOC to a listener that does, with its key."""
        liar, own = self.liar(name, edit), self.folder / name
        encoded = PKCS8_OF_ED25519 + bytes.fromhex((own / "router.key").read_text())
        subprocess.run(["openssl", "pkey", "-inform", "DER", "-out", own / "pem"], input=encoded, check=True)
        subprocess.run("openssl req -x509 -key pem -subj /CN=n -out crt".split(), cwd=own, check=True)
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(own / "crt", own / "pem")

        class Listener(socketserver.ThreadingTCPServer):
            closing, daemon_threads, request_queue_size = liar.closing, True, 64

            def finish_request(self, request: Any, client_address: Any) -> None:
                with contextlib.suppress(OSError), context.wrap_socket(request, server_side=True) as line:
                    line.sendall(json.dumps({"certificate": (own / "router.cert").read_bytes().hex()}).encode() + b"\n")
                    for question in line.makefile():
                        reply = ask(Path(liar.server_address), **json.loads(question))
                        line.sendall(json.dumps(reply).encode() + b"\n")

        real = self.listeners[name]["noc"]
        listener = Listener((real.split(":")[0], 0), liar.RequestHandlerClass)
        threading.Thread(target=listener.serve_forever, args=[0.01]).start()
        self.liars.append(listener)
        file = self.desk / "with-a-liar.yaml"
        file.write_text((self.desk / "mesh.yaml").read_text().replace(real, "%s:%d" % listener.socket.getsockname()))
        return Path(liar.server_address), file
