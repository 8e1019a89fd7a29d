"""How a router starts: what `tallyd --check` foresees, what systemd is told, and in a container."""
import os
import socket
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from namespaces import needs_root
from plain_mesh import BIN, Mesh
from test_egress_host import settle

pytestmark = needs_root


@pytest.fixture
def pair(tmp_path: Path) -> Iterator[Mesh]:
    with Mesh(tmp_path, {"a-b": 1}, metrics="127.0.0.1:9475", underlay_devices=[]) as mesh:
        mesh.keygen()
        yield mesh


def assert_check_fails_as_the_start_does(pair: Mesh, named: str) -> None:
    a = pair["a"]
    for flag in ("--check", ""):
        said = a.host.run(f"timeout 20 {BIN}/tallyd {flag} --config {a.config} || echo status $?")
        assert "status 3" in said and named in said and "is valid" not in said


@pytest.mark.parametrize("obstacle, named", [
    ("touch state", "state"),
    ("mkdir state; mount -t tmpfs -o ro tmpfs state", "state"),
    ("mkdir -p state/store.db", "state"),
    ("mkdir events.jsonl", "events.jsonl"),
    ("touch control.sock", "control.sock"),
    ("ip link add tally0 type veth", "tally0"),
    ("mount -t tmpfs tmpfs /dev/net", "/dev/net/tun"),
])
def test_the_check_fails_on_a_file_or_device_that_the_start_cannot_have(pair: Mesh, obstacle: str, named: str) -> None:
    pair["a"].host.run(f"cd {pair['a'].folder}; {obstacle}")
    assert_check_fails_as_the_start_does(pair, named)


@pytest.mark.parametrize("kind, port", [(socket.SOCK_DGRAM, 7475), (socket.SOCK_STREAM, 9475)])
def test_the_check_fails_on_a_port_that_another_program_has(pair: Mesh, kind: int, port: int) -> None:
    a = pair["a"]
    with a.host.socket(socket.AF_INET, kind) as other:
        other.bind(("127.0.0.1", port))
        assert_check_fails_as_the_start_does(pair, f":{port}")
    a.start()
    assert "is valid" in a.host.run(f"{BIN}/tallyd --check --config {a.config}")


def test_systemd_hears_when_the_router_is_ready_and_then_that_it_lives(pair: Mesh) -> None:
    a = pair["a"]
    with a.host.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as systemd:
        systemd.bind("\0notices")
        systemd.settimeout(30)
        environment = os.environ | {"NOTIFY_SOCKET": "@notices", "WATCHDOG_USEC": "1000000"}
        a.process = a.host.start(BIN / "tallyd", "--config", a.config, env=environment)
        while systemd.recv(100) != b"READY=1":
            pass
        assert a.status() and "10.0.0.0/8" in a.host.run("ip route show dev tally0")
        assert [systemd.recv(100) for _ in range(3)] == [b"WATCHDOG=1"] * 3


def test_a_router_forwards_as_root_of_a_user_namespace(pair: Mesh) -> None:
    a, b = pair
    if subprocess.run("unshare -Urn ip tuntap add t mode tun", shell=True).returncode != 0:
        pytest.skip("a user namespace cannot have a TUN device here")
    addresses = f"ip address add 198.18.1.1/24 dev to-b; ip address add {a.address} dev lo"
    script = f"echo; read _; {addresses}; ip link set lo up; ip link set to-b up; exec {BIN}/tallyd -c {a.config}"
    a.process = a.host.start("unshare", "-Urn", "sh", "-c", script, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    a.process.stdout.readline()
    a.host.run(f"ip link set to-b netns {a.process.pid}")
    a.process.stdin.close()
    b.start()
    settle(a, b)
