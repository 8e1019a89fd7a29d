"""A NOC takes no dead key for its router's, as long as any router that it hears can tell of the pardon."""
import contextlib
import json
import select
import socket
import socketserver
import threading
from collections.abc import Iterator
from pathlib import Path

import pytest
from key_folders import sign_at_once
from labs import tally, wait_until
from plain_mesh import ask
from small_mesh import SmallMesh
from test_confirmations import hand_out
from test_rotation import other_copy

NAMES = "abcd"


class ListeningMesh(SmallMesh):  # type: ignore[misc]
    def __init__(self, folder: Path) -> None:
        noc_key = tally("key", "new", folder / "noc.key").stdout.strip()
        super().__init__(folder, NAMES, ["ab", "bc", "ca", "da", "db"], noc_keys={"desk": noc_key})

    def settings_of(self, name: str, address: str) -> dict[str, str]:
        return {**super().settings_of(name, address), "noc": f"{address}:{7477 + NAMES.index(name)}"}

    def pardon(self, name: str, keys: Path) -> None:
        file = Path(json.loads(tally("keygen", "--replace", name, "--out", keys, "--json").stdout)["pardon"])
        assert ask(self.socket("a"), "pardon", pardon=file.read_bytes().hex()) == {}

    def silent(self, mesh_file: str) -> dict[str, str]:
        said = tally("show", "status", "--json", "--mesh", self.folder / mesh_file, check=False)
        return {one["router"]: one["why"] for one in json.loads(said.stdout)["silent"]}


@pytest.fixture
def mesh(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[ListeningMesh]:
    monkeypatch.setenv("TALLY_KEYS", str(tmp_path / "mesh"))
    with contextlib.closing(ListeningMesh(tmp_path)) as made:
        yield made


@contextlib.contextmanager
def dropping_at_first(listener: str) -> Iterator[str]:
    """An address that leads to this one, but for the first connection."""
    host, port = listener.split(":")
    has_dropped = threading.Event()

    class Relay(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            if not has_dropped.is_set():
                has_dropped.set()
                return
            with contextlib.suppress(OSError), socket.create_connection((host, int(port))) as far:
                while data := (source := select.select([far, self.request], [], [])[0][0]).recv(65536):
                    (self.request if source is far else far).sendall(data)

    with socketserver.ThreadingTCPServer((host, 0), Relay) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield f"{host}:{server.server_address[1]}"
        finally:
            server.shutdown()


def test_a_router_is_not_heard_before_it_has_told_its_pardons(mesh: ListeningMesh) -> None:
    mesh.pardon("d", mesh.keys)
    plan = json.loads((mesh.folder / "mesh.yaml").read_text())
    with contextlib.ExitStack() as relays:
        for router in plan["routers"]:
            router["settings"]["noc"] = relays.enter_context(dropping_at_first(router["settings"]["noc"]))
        (mesh.folder / "relayed.yaml").write_text(json.dumps(plan))
        assert list(mesh.silent("relayed.yaml")) == ["d"]


def test_a_disowned_pardon_that_routers_still_hold_hides_no_true_one(mesh: ListeningMesh) -> None:
    mesh.pardon("c", other_copy(mesh))
    wait_until(lambda: all(ask(mesh.socket(name), "credentials")["pardons"] for name in "abd"))
    tally("key", "rotate", "--disown", "--despite-partition", *mesh.sockets(*"abd"))
    hand_out(mesh, NAMES)
    sign_at_once(mesh.keys)
    mesh.pardon("d", mesh.keys)
    assert "a pardon has killed" in mesh.silent("mesh.yaml").get("d", "")
