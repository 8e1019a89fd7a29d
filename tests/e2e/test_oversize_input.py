"""Each input gets ten times its limit of docs/reference/limits.md, under a cap on memory, while traffic flows."""
import contextlib
import os
import socket
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from namespaces import eventually, needs_root
from plain_mesh import BIN, Mesh, Router, Stream

pytestmark = needs_root
KIB, MIB = 2**10, 2**20
LARGEST_FILE = 256 * MIB
CAPS = ["prlimit", f"--data={2048 * MIB}", "--cpu=60"]  # less than most of the files


def start_capped(router: Router) -> None:
    with open(router.folder / "log", "a") as log:
        router.process = router.host.start(*CAPS, BIN / "tallyd", "--config", router.config, stderr=log)
    eventually(router.status, f"{router.name} to answer")


def peak_memory(router: Router) -> int:
    return int(Path(f"/proc/{router.process.pid}/status").read_text().split("VmHWM:")[1].split()[0]) * KIB


@contextlib.contextmanager
def swollen(file: Path, size: int) -> Iterator[None]:
    """With zeros, which take no room on the disk."""
    file.touch()
    before = file.stat().st_size
    os.truncate(file, size)
    try:
        yield
    finally:
        if file.exists() and file.stat().st_size >= size:
            os.truncate(file, before)


def answer_to(connection: socket.socket, address: str | tuple[str, int], request: bytes) -> bytes:
    """Empty if the other end only hangs up. It must do so before it would give up on a slow client."""
    with connection:
        connection.settimeout(8)
        connection.connect(address)
        with contextlib.suppress(ConnectionError):
            connection.sendall(request)
        with contextlib.suppress(ConnectionError):
            return connection.recv(4096)
    return b""


@pytest.fixture(scope="module")
def mesh(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Mesh]:
    with Mesh(tmp_path_factory.mktemp("mesh"), {"a-b": 1}, metrics="127.0.0.1:9475", dead_time_ms=2000) as made:
        made.keygen()
        for router in made:
            start_capped(router)
        made.converge()
        yield made


@pytest.fixture
def a(mesh: Mesh) -> Iterator[Router]:
    """It must forward throughout, and hardly grow."""
    router = mesh["a"]
    before = peak_memory(router)
    with Stream(router, mesh["b"]) as stream:
        yield router
        stream.flows()
    assert router.events("link_down", "excluded") == []
    assert peak_memory(router) - before < 64 * MIB


def test_a_request_on_the_control_socket(a: Router, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(a.folder)
    for padding, is_answered in ((MIB - 100, True), (10 * MIB, False)):
        request = b'{"command": "status", "x": "%s"}\n' % (b"x" * padding)
        answer = answer_to(socket.socket(socket.AF_UNIX), "control.sock", request)
        assert (answer != b"" and not answer.startswith(b'{"error"')) == is_answered
    assert b"too deeply" in answer_to(socket.socket(socket.AF_UNIX), "control.sock", b"[" * 160 + b"]" * 160 + b"\n")


def scrape(router: Router, port: int, page: str, padding: int) -> bytes:
    headers = "".join(f"X{n}: {'x' * 990}\r\n" for n in range(padding // KIB))
    request = f"GET {page} HTTP/1.1\r\nHost: 127.0.0.1:{port}\r\n{headers}\r\n".encode()
    return answer_to(router.host.socket(socket.AF_INET, socket.SOCK_STREAM), ("127.0.0.1", port), request)


def test_a_request_for_metrics(a: Router) -> None:
    assert b" 200 " not in scrape(a, 9475, "/metrics", 80 * KIB)
    assert b" 200 " in scrape(a, 9475, "/metrics", 7 * KIB)


def test_a_request_for_the_page(a: Router) -> None:
    server = a.host.start(*CAPS, BIN / "tally", "web", "--socket", a.folder / "control.sock", stdout=subprocess.PIPE)
    server.stdout.readline()
    assert b" 200 " not in scrape(a, 7476, "/", 160 * KIB)
    assert b" 200 " in scrape(a, 7476, "/", 15 * KIB)
    server.kill()


def test_a_datagram_from_a_neighbours_address(a: Router, mesh: Mesh) -> None:
    def rejects() -> int:
        return sum(a.status()["counters"].get("rejects", {}).values())

    before = rejects()
    with mesh["b"].host.socket(socket.AF_INET, socket.SOCK_DGRAM) as out:
        out.sendto(bytes(10 * 1472), ("198.18.1.1", 7475))
    eventually(lambda: rejects() > before, "it to be counted")


@pytest.mark.parametrize("name, limit", [
    ("tallyd.yaml", LARGEST_FILE),
    ("router.cert", LARGEST_FILE),
    ("router.key", LARGEST_FILE),
    ("operator.pub", LARGEST_FILE),
])
def test_a_file_at_a_reload(a: Router, name: str, limit: int) -> None:
    with swollen(a.folder / name, 10 * limit):
        assert f"{name}: this file is larger than the limit of {limit // MIB} MiB" in a.ask("reload")["error"]
    assert a.ask("reload") == {}


def test_settings_as_long_as_the_routes_to_140_full_edges_are_read(mesh: Mesh) -> None:
    file = mesh["a"].folder / "long.yaml"
    file.write_text(mesh["a"].config.read_text() + f"# {'x' * (KIB - 3)}\n" * (17 * KIB))
    assert "is valid" in mesh["b"].host.run(f"{BIN}/tallyd --check --config {file}")


@pytest.mark.parametrize("words", ["tallyd --check --config", "tally keygen", "tally order", "tally topology check"])
def test_a_file_without_end(words: str, tmp_path: Path) -> None:
    program, *arguments = words.split()
    done = subprocess.run([*CAPS, BIN / program, *arguments, "/dev/zero"], cwd=tmp_path, capture_output=True, text=True)
    assert done.returncode == 2 and "larger than the limit" in done.stderr, done.stderr


def test_a_router_starts_and_forwards_without_the_files_beside_its_ledger(tmp_path: Path) -> None:
    with Mesh(tmp_path, {"a-b": 1}, learn_routes=True) as pair, contextlib.ExitStack() as files:
        a, b = pair
        pair.keygen()
        a.state.mkdir()
        for name in ("wires", "learned_routes", "verdict_events", "customers.names", "customers-1.counts", "commits",
                     "mesh"):
            files.enter_context(swollen(a.state / name, 10 * LARGEST_FILE))
        files.enter_context(swollen(a.folder / "events.jsonl", 10 * LARGEST_FILE))
        start_capped(a)
        b.start()
        pair.converge()
        with Stream(a, b):
            assert peak_memory(a) - peak_memory(b) < 64 * MIB
