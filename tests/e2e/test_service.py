"""How a router starts: what `tallyd --check` foresees, what systemd is told, and in a container."""
import contextlib
import os
import shutil
import socket
import sqlite3
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from namespaces import eventually, needs_root, needs_strace
from plain_mesh import BIN, ROOT, Mesh, Router, Stream
from test_egress_host import settle

pytestmark = needs_root


@pytest.fixture
def pair(tmp_path: Path) -> Iterator[Mesh]:
    with Mesh(tmp_path, {"a-b": 1}, metrics="127.0.0.1:9475", underlay_devices=[]) as mesh:
        mesh.keygen()
        yield mesh


def assert_check_fails_as_the_start_does(pair: Mesh, named: str, under: str = "") -> None:
    a = pair["a"]
    for flag in ("--check", ""):
        said = a.host.run(f"timeout 20 {under} {BIN}/tallyd {flag} --config {a.config} || echo status $?")
        assert "status 3" in said and named in said and "is valid" not in said


@pytest.mark.parametrize("obstacle, named", [
    ("touch state", "state"),
    ("mkdir state; mount -t tmpfs -o ro tmpfs state", "state"),
    ("mkdir -p state/store.db", "state"),
    ("mkdir events.jsonl", "events.jsonl"),
    ("touch control.sock", "control.sock"),
    ("ip link add tally0 type veth", "tally0"),
    ("ip tuntap add tally0 mode tun multi_queue", "tally0"),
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


def test_the_check_fails_on_a_tun_device_only_while_another_program_holds_it(pair: Mesh) -> None:
    a = pair["a"]
    a.host.run("ip tuntap add tally0 mode tun")
    assert "is valid" in a.host.run(f"{BIN}/tallyd --check --config {a.config}")
    attach = "fcntl.ioctl(os.open('/dev/net/tun', os.O_RDWR), 0x400454ca, struct.pack('16sH22x', b'tally0', 0x1001))"
    other = a.host.start("python3", "-uc", f"import fcntl, os, struct; {attach}; print(); input()",
                         stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert other.stdout.readline()
    assert_check_fails_as_the_start_does(pair, "tally0")


def leave_a_ledger(router: Router) -> Path:
    router.start()
    eventually((router.state / "commits").exists, "the first commit")
    router.process.terminate()
    router.process.wait()
    return router.state / "store.db"


def test_the_check_fails_on_a_ledger_only_while_another_program_has_it_open(pair: Mesh) -> None:
    a = pair["a"]
    with contextlib.closing(sqlite3.connect(leave_a_ledger(a))) as other:
        other.execute("SELECT * FROM entries").fetchall()
        assert_check_fails_as_the_start_does(pair, "cannot open the ledger")
    assert "is valid" in a.host.run(f"{BIN}/tallyd --check --config {a.config}")


@needs_strace
def test_the_check_fails_on_a_ledger_that_the_disk_does_not_give(pair: Mesh) -> None:
    failing = f"strace -D -f -o /dev/null -P {leave_a_ledger(pair['a'])} -e trace=pread64 -e inject=pread64:error=EIO"
    assert_check_fails_as_the_start_does(pair, "cannot open the ledger", under=failing)


def test_the_check_fails_on_a_folder_that_could_take_no_evidence(pair: Mesh) -> None:
    a = pair["a"]
    a.host.run(f"cd {a.folder}; mkdir evidence; mount -t tmpfs -o ro tmpfs evidence")
    said = a.host.run(f"{BIN}/tallyd --check --config {a.config} || echo status $?")
    assert "status 3" in said and "'evidence_dir'" in said


@pytest.fixture
def installed(tmp_path: Path) -> Iterator[Router]:
    """A router whose host has the package's user, and its files as the install guide leaves them."""
    if not shutil.which("systemd-sysusers"):
        pytest.skip("systemd-sysusers is missing")
    with Mesh(tmp_path, {"a-b": 1}) as mesh:
        mesh.description["settings"] = {}
        mesh.keygen()
        mesh["a"].host.run(f"""umask 022; exec 3< {BIN}/tallyd 4< {ROOT}/packaging/sysusers.conf; cd {mesh["a"].folder}
            for folder in /run /var/lib /var/log; do mount -t tmpfs -o mode=755 tmpfs $folder; done
            mkdir /run/upper /run/work; install /dev/fd/3 /run/tallyd
            mount -t overlay overlay -o lowerdir=/etc,upperdir=/run/upper,workdir=/run/work /etc
            systemd-sysusers - <&4; rm -rf /etc/tallymesh; install -D -o tallymesh -m 600 -t /etc/tallymesh *""")
        yield mesh["a"]


OWN_FOLDER = "install -d -o tallymesh -g tallymesh"


@pytest.mark.parametrize("slip, status, named", [
    ("true", 0, "is valid"),
    ("chown root /etc/tallymesh/router.key", 2, "router.key"),
    ("chown root /etc/tallymesh/operator.pub", 2, "operator.pub"),
    (f"{OWN_FOLDER} /var/lib/tallymesh; touch /var/lib/tallymesh/store.db", 3, "store.db"),
    (f"{OWN_FOLDER} /var/lib/tallymesh; touch /var/lib/tallymesh/store.db-ahead-2", 3, "store.db-ahead-2"),
    (f"{OWN_FOLDER} /var/log/tallymesh; touch /var/log/tallymesh/events.jsonl", 3, "events.jsonl"),
    ("echo 'mark: /run/mark' >> /etc/tallymesh/tallyd.yaml", 3, "'mark'"),
    ("sed -i s,/var/lib/tallymesh,/var/lib/other, /etc/tallymesh/tallyd.yaml", 3, "/var/lib/other"),
    ("mkdir /var/lib/tallymesh; touch /var/lib/tallymesh/store.db", 0, "is valid"),  # systemd hands all that over
])
def test_root_checks_the_services_files_with_the_rights_of_its_user(
        installed: Router, slip: str, status: int, named: str) -> None:
    said = installed.host.run(f"umask 022; {slip}; /run/tallyd --check && echo status 0 || echo status $?")
    assert f"status {status}" in said and named in said and ("chown tallymesh" in said) == (status != 0)


def test_the_check_passes_in_a_container_whose_root_cannot_become_another_user(installed: Router) -> None:
    assert "is valid" in installed.host.run("setpriv --bounding-set -setuid,-setgid /run/tallyd --check")


@pytest.mark.parametrize("drop_in, first_open_port, is_had", [
    ({}, 1024, False),
    ({"AmbientCapabilities": "CAP_NET_BIND_SERVICE", "CapabilityBoundingSet": "CAP_NET_BIND_SERVICE"}, 1024, True),
    ({"CapabilityBoundingSet": "CAP_NET_BIND_SERVICE"}, 1024, False),
    ({}, 443, True),
])
def test_a_low_port_passes_the_check_just_if_it_can_be_had_with_the_rights_of_the_unit(
        installed: Router, drop_in: dict[str, str], first_open_port: int, is_had: bool) -> None:
    lines = (ROOT / "packaging/tallyd.service").read_text().splitlines()
    unit = dict(line.split("=", 1) for line in lines if "=" in line)
    sets = {key: f"{unit[key]} {drop_in.get(key, '')}".lower()
            for key in ("AmbientCapabilities", "CapabilityBoundingSet")}
    ambient, bound = ("-all" + "".join(",+" + one[4:] for one in names.split()) for names in sets.values())
    shown = "".join(f"echo {key}={value}; " for key, value in (sets | {"User": unit["User"]}).items())
    said = installed.host.run(f"""sed -i '/^tun:/c metrics: 127.0.0.1:443' /etc/tallymesh/tallyd.yaml
        sysctl -qw net.ipv4.ip_unprivileged_port_start={first_open_port}
        {OWN_FOLDER} /run/tallymesh /var/lib/tallymesh /var/log/tallymesh
        echo '{shown}' > /run/systemctl; chmod +x /run/systemctl
        PATH=/run:$PATH /run/tallyd --check || echo status $?""")
    service = installed.host.start("setpriv", "--reuid=tallymesh", "--regid=tallymesh", "--clear-groups",
                                   f"--inh-caps={ambient}", f"--ambient-caps={ambient}",
                                   f"--bounding-set={bound}", "/run/tallyd")
    eventually(lambda: service.poll() is not None or installed.host.run("ss -Hltn sport = 443"), "it to listen or exit")
    assert (service.poll() is None) == is_had == ("is valid" in said)
    assert is_had or ("status 3" in said and "'metrics'" in said and "CAP_NET_BIND_SERVICE" in said)


def test_a_low_port_passes_the_check_on_a_host_that_runs_no_systemd(installed: Router) -> None:
    assert "is valid" in installed.host.run(
        "sed -i '/^tun:/c metrics: 127.0.0.1:443' /etc/tallymesh/tallyd.yaml; /run/tallyd --check")


def systemctl_reload(router: Router) -> str:
    """Runs the unit's own commands."""
    lines = [line.removeprefix("ExecReload=").replace("/usr/bin/tallyd", f"{BIN}/tallyd --config {router.config}")
             for line in (ROOT / "packaging/tallyd.service").read_text().splitlines() if line.startswith("ExecReload=")]
    script = " && ".join(lines)
    return str(router.host.run(f"export MAINPID={router.process.pid}; {script} && echo status 0 || echo status $?"))


def test_systemctl_reload_succeeds_only_once_the_router_has_taken_its_files(pair: Mesh) -> None:
    a, settings = pair["a"], pair.description["settings"]
    a.start()
    for obstacle, status in ({"dscp": 10}, 2), ({"control_socket": "other.sock"}, 3), ({}, 0):
        pair.description["settings"] = settings | obstacle | {"observe_only": True}
        pair.keygen()
        said = systemctl_reload(a)
        assert f"status {status}" in said and ("'dscp' changes only with a restart" in said) == ("dscp" in obstacle)
        assert a.status()["observe_only"] == (status == 0)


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


@pytest.mark.parametrize("is_full_at_the_start", [False, True])
def test_a_manager_that_reads_no_notices_holds_up_neither_packets_nor_a_stop(
        pair: Mesh, is_full_at_the_start: bool) -> None:
    a, b = pair
    kind = socket.AF_UNIX, socket.SOCK_DGRAM
    with a.host.socket(*kind) as systemd, a.host.socket(*kind) as other:
        def fill_the_queue() -> None:
            with contextlib.suppress(BlockingIOError):
                while True:
                    other.sendto(b"another's", socket.MSG_DONTWAIT, "\0notices")

        systemd.bind("\0notices")
        systemd.settimeout(30)
        if is_full_at_the_start:
            fill_the_queue()
        environment = os.environ | {"NOTIFY_SOCKET": "@notices", "WATCHDOG_USEC": "1000000"}
        a.process = a.host.start(BIN / "tallyd", "--config", a.config, env=environment)
        b.start()
        pair.converge()
        settle(a, b)
        fill_the_queue()
        with Stream(b, a) as stream:
            stream.flows(2000)
        stream.assert_nothing_lost()
        for notice in (b"READY=1", b"WATCHDOG=1"):
            while systemd.recv(100) != notice:
                pass
        fill_the_queue()
        with Stream(b, a):
            pass
        a.process.terminate()
        assert a.process.wait(10) == 0


def test_a_router_needs_no_names_of_protocols(pair: Mesh) -> None:
    a, b = pair
    a.host.run("mount --bind /dev/null /etc/protocols")
    assert "is valid" in a.host.run(f"{BIN}/tallyd --check --config {a.config}")
    pair.start()
    settle(a, b)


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


@pytest.mark.parametrize("slip, named", [
    ("echo 'no_such_key: 1' >> tallyd.yaml", "no_such_key"),
    ("echo junk > router.cert", "router.cert"),
    ("sed -i s/control.sock/other.sock/ tallyd.yaml", "control_socket"),
    ("mkdir -p evidence; mount -t tmpfs -o ro tmpfs evidence", "evidence_dir"),
])
def test_a_systemctl_reload_that_fails_raises_the_routers_alarm(pair: Mesh, slip: str, named: str) -> None:
    a = pair["a"]
    a.start()
    a.host.run(f"cd {a.folder}; sed -i /^observe_only/d tallyd.yaml; echo 'observe_only: true' >> tallyd.yaml; {slip}")
    assert "status 0" not in systemctl_reload(a)
    eventually(lambda: any(named in alarm["detail"] for alarm in a.events("alarm")), "the alarm")
    assert a.status()["process"]["reload_failed"] and not a.status()["observe_only"]
