"""No packet for the mesh leaves by the host's default route, whatever has become of tallyd:  upstream - a - b."""
import contextlib
import os
import select
import shlex
import shutil
import signal
import socket
from collections.abc import Iterator
from pathlib import Path

import pytest
from bgp import Bird, Frr
from known_bug import known_bug
from namespaces import Host, eventually, needs_root
from plain_mesh import BIN, ROOT, Anycast, Mesh, Router
from test_learned_routes import await_next_look
from test_own_routes import way

pytestmark = needs_root
OF_B = {"10.2.0.7", "2001:db8:2::7"}
BY_BGP = {"203.0.113.0/24": "203.0.113.9", "3fff::/32": "3fff::9"}
LEARNING = {"routes": [], "learn_routes": True}
SPEAKERS = pytest.mark.parametrize("speaker", [Frr, Bird])


class Edge:
    """a's default routes lead to a host that takes every packet."""

    def __init__(self, mesh: Mesh) -> None:
        self.mesh, self.a, self.settings, upstream = mesh, mesh["a"], mesh.description["settings"], Host()
        mesh.other_hosts.append(upstream)
        near, far = ([f"198.19.0.{end}/24", f"fd19::{end}/64"] for end in (1, 2))
        self.a.host.cable("uplink", near, upstream, "to-a", far)
        self.a.host.run("ip route add default via 198.19.0.2; ip route add default via fd19::2")
        upstream.run("ip route add default via 198.19.0.1; for v in 4 6; do ip -$v rule add iif to-a table 7; "
                     "ip -$v route add local default dev lo table 7; done")
        self.listener = upstream.socket(socket.AF_INET6, socket.SOCK_DGRAM)
        self.listener.bind(("::", 9000))

    def send(self, address: str) -> None:
        family = socket.AF_INET6 if ":" in address else socket.AF_INET
        with self.a.host.socket(family, socket.SOCK_DGRAM) as out, contextlib.suppress(OSError):
            out.sendto(address.encode(), (address, 9000))

    def in_the_clear(self, *more: str) -> set[str]:
        """Of b's addresses and these. Their packets have come once later ones for the upstream itself have."""
        ends, arrived = ["198.19.0.2", "fd19::2"], set()
        for address in [*OF_B, *more, *ends]:
            self.send(address)
        while not arrived.issuperset(ends):
            assert select.select([self.listener], [], [], 30)[0], "the uplink is down"
            arrived.add(self.listener.recv(100).decode())
        return arrived.difference(ends)

    def start(self) -> None:
        self.mesh.start()
        eventually(lambda: self.a.egress_for("10.2.0.7") == "b" and all("tally0" in way(self.a, one) for one in OF_B),
                   "the routes")
        assert self.a.ask("reload") == {}  # which waits for that look at them to end

    def await_saved(self) -> None:
        eventually(lambda: "10.2.0.0/16" in (self.a.state / "learned_routes").read_text(), "the routes' file")

    def lose_every_route_to_the_mesh(self) -> None:
        """As a reboot does."""
        self.a.kill()
        self.a.host.run("ip route flush type unreachable; ip -6 route flush type unreachable")
        assert self.in_the_clear() == OF_B

    def boot(self) -> str:
        return str(self.a.host.run(f"{BIN}/tallyd --discard --config {self.a.config} || echo status $?"))


@pytest.fixture
def edge(tmp_path: Path) -> Iterator[Edge]:
    """Not yet started."""
    with Mesh(tmp_path, {"a-b": 1}) as mesh:
        yield Edge(mesh)


def discards(router: Router) -> set[str]:
    shown = router.host.run("ip route show type unreachable; ip -6 route show type unreachable")
    return {line.split()[1] for line in shown.splitlines()}


@pytest.mark.parametrize("end", [signal.SIGTERM, signal.SIGKILL], ids=["stopped", "killed"])
@pytest.mark.parametrize("settings", [{}, LEARNING], ids=["named", "learned"])
def test_an_edge_that_has_ended_sends_nothing_in_the_clear(edge: Edge, settings: dict, end: signal.Signals) -> None:
    edge.settings |= settings
    assert edge.in_the_clear() == OF_B
    edge.start()
    assert edge.in_the_clear() == set()
    edge.a.process.send_signal(end)
    edge.a.process.wait()
    assert edge.in_the_clear("192.0.2.9", "3fff::9") == {"192.0.2.9", "3fff::9"}
    edge.a.start()
    edge.a.host.run("ping -c 1 -i 0.1 -w 30 10.2.0.1; ping -c 1 -i 0.1 -w 30 2001:db8:2::1")


@pytest.mark.parametrize("fault", ["ip link set tally0 down", "sysctl -qw net.ipv6.conf.tally0.disable_ipv6=1"])
def test_nor_does_one_whose_device_takes_no_routes(edge: Edge, fault: str) -> None:
    edge.start()
    edge.a.host.run(fault)
    assert edge.in_the_clear() == set()


@pytest.mark.parametrize("settings", [{}, LEARNING], ids=["named", "learned"])
def test_nor_does_one_that_has_booted_and_cannot_start(edge: Edge, settings: dict) -> None:
    edge.settings |= settings
    edge.start()
    if settings:
        edge.await_saved()
    edge.lose_every_route_to_the_mesh()
    (edge.a.folder / "router.key").unlink()
    edge.a.config.write_text(edge.a.config.read_text() + "misspelt: true\n")
    assert edge.boot() == "" and edge.in_the_clear() == set()


def test_only_the_prefixes_that_the_mesh_file_names_fall_back(edge: Edge) -> None:
    edge.settings |= LEARNING
    edge.start()
    edge.await_saved()
    edge.settings["fallback_routes"] = ["10.0.0.0/8"]
    edge.mesh.keygen()
    assert edge.a.ask("reload") == {} and edge.in_the_clear() == set()
    edge.a.kill()
    assert edge.in_the_clear() == {"10.2.0.7"}
    edge.lose_every_route_to_the_mesh()
    assert edge.boot() == "" and edge.in_the_clear() == {"10.2.0.7"}


@pytest.mark.parametrize("step", ["reload", "restart"])
def test_a_prefix_that_is_taken_out_of_routes_is_the_hosts_again(edge: Edge, step: str) -> None:
    edge.start()
    edge.settings["routes"] = ["2001:db8::/32"]
    edge.mesh.keygen()
    if step == "restart":
        edge.a.kill()
        edge.a.start()
    else:
        assert edge.a.ask("reload") == {}
    assert edge.in_the_clear() == {"10.2.0.7"}


def test_a_learned_prefix_outlasts_a_lost_disk_until_a_certificate_says_that_it_has_gone(edge: Edge) -> None:
    a, b = edge.mesh
    edge.settings |= LEARNING
    edge.start()
    await_next_look(edge.mesh, "10.9.0.0/16")
    eventually(lambda: "10.9.0.0/16" in discards(a), "its discard route")
    for router in edge.mesh:
        router.kill()
    shutil.rmtree(a.state)
    a.start()
    assert a.ask("reload") == {} and edge.in_the_clear("10.9.0.7") == set()
    b.prefixes.remove("10.9.0.0/16")
    edge.mesh.keygen()
    b.start()
    eventually(lambda: edge.in_the_clear("10.9.0.7") == {"10.9.0.7"}, "that prefix alone to go")


def test_an_aggregate_is_discarded_but_for_the_routers_own_customers(edge: Edge) -> None:
    a, b = edge.mesh
    own = {"10.1.5.1", "2001:db8:1::9"}  # the host reaches them by its default route
    del edge.settings["routes"]
    b.prefixes[:] = ["10.0.0.0/8", "2001:db8::/32"]
    edge.mesh.keygen()
    assert edge.boot() == "" and edge.in_the_clear() == set()
    edge.start()
    assert edge.boot() == "" and edge.in_the_clear(*own) == own
    a.kill()
    assert edge.in_the_clear(*own, "10.200.0.1") == own


def test_the_routes_come_back_if_they_are_deleted(edge: Edge) -> None:
    edge.start()
    edge.a.host.run("ip route flush type unreachable; ip -6 route flush type unreachable")
    eventually(lambda: discards(edge.a) == set(edge.settings["routes"]), "the routes")


@pytest.mark.parametrize("fault", ["ip link set lo down; ip link set lo up", "ip link set lo down",
                                   "sysctl -qw net.ipv6.conf.lo.disable_ipv6=1"], ids=["flap", "down", "no-ipv6"])
def test_the_packages_watch_puts_back_what_goes_with_lo(edge: Edge, fault: str) -> None:
    edge.start()
    edge.a.kill()
    assert_the_watch_mends(edge, fault)


def test_so_it_does_if_lo_has_no_ipv6_address_to_lose(edge: Edge) -> None:
    edge.start()
    edge.a.kill()
    edge.a.host.run("ip -6 address flush lo")
    assert_the_watch_mends(edge, "ip link set lo down")


def test_nor_does_a_packet_leave_before_the_watch_has_acted(edge: Edge) -> None:
    edge.start()
    edge.a.kill()
    edge.a.host.run("ip link set lo down; ip link set lo up")
    leaked = edge.in_the_clear()
    with known_bug("loopback-opens-a-moment"):
        assert leaked == set()


def assert_the_watch_mends(edge: Edge, fault: str) -> None:
    a = edge.a
    unit = (ROOT / "packaging/tallyd-discard-watch.service").read_text()
    command = unit.partition("ExecStart=")[2].splitlines()[0].replace("/usr/bin/tallyd", f"{BIN}/tallyd -c {a.config}")
    a.host.start("unshare", "--pid", "--kill-child", *shlex.split(command))
    eventually(lambda: " 00000101 " in a.host.run("cat /proc/net/netlink"), "it to listen")  # to links and addresses
    a.host.run(fault)
    eventually(lambda: discards(a) == set(edge.settings["routes"]), "the routes")
    assert edge.in_the_clear() == set()


def test_a_start_without_a_device_or_with_another_removes_the_last_ones(edge: Edge) -> None:
    a, saved = edge.a, edge.a.state / "discard_routes.yaml"
    edge.start()
    eventually(saved.exists, "the routes' file")
    a.kill()
    edge.settings |= {"tun": "mesh0", "routes": ["2001:db8::/32"]}
    edge.mesh.keygen()
    a.start()
    eventually(lambda: "mesh0" in saved.read_text(), "the routes' file")
    a.kill()
    assert edge.in_the_clear() == {"10.2.0.7"} and edge.boot() == ""
    a.prefixes.clear()
    del edge.settings["tun"]
    edge.mesh.keygen()
    a.start()
    assert edge.in_the_clear() == OF_B


def test_a_fallback_serves_while_every_start_fails_though_the_device_was_held(edge: Edge) -> None:
    a = edge.a
    edge.settings["fallback_routes"] = ["10.0.0.0/8"]
    edge.mesh.keygen()
    a.start(as_service=True)
    (a.folder / "control.sock").unlink()
    (a.folder / "control.sock").mkdir()  # which is the last thing that a start makes
    os.kill(int((a.folder / "pid").read_text()), signal.SIGKILL)
    eventually(lambda: edge.in_the_clear() == {"10.2.0.7"}, "the device to go")


def test_a_router_of_another_mesh_on_the_host_leaves_them_alone(edge: Edge, tmp_path: Path) -> None:
    edge.start()
    edge.a.kill()
    with Mesh(tmp_path / "other", {"a-b": 1}, routes=["100.64.0.0/10"], tun="tally1") as other:
        other.folder.mkdir()
        other.keygen()
        edge.a.host.start(BIN / "tallyd", "--config", other["a"].config)
        eventually(other["a"].status, "it to start")
        assert edge.in_the_clear("100.64.0.1") == set()


@SPEAKERS
def test_a_routing_daemon_neither_learns_them_nor_removes_them(edge: Edge, speaker: type[Frr | Bird]) -> None:
    a, b = edge.mesh
    edge.settings["routes"] += ["100.64.0.0/10", "fd64::/32"]
    edge.start()
    daemon = speaker(a, [b], 100)
    daemon.redistribute_the_kernels_routes()
    a.kill()
    a.host.run("ip route add unreachable 192.0.2.0/24; ip route add unreachable fd77::/32")  # the operator's
    eventually(lambda: all(one in daemon.known_routes() for one in ("192.0.2.0/24", "fd77::/32")), "it to learn those")
    eventually(lambda: not any(one in daemon.known_routes() for one in ("100.64.0.0", "fd64::")), "no others")
    assert edge.in_the_clear("100.64.0.1", "fd64::1") == set()


@SPEAKERS
def test_bgps_prefixes_stay_off_the_default_route_if_routes_names_them(edge: Edge, speaker: type[Frr | Bird]) -> None:
    """From a boot, through a stop and a withdrawal. The daemon is there first, and resolves next hops all the same."""
    a, b = edge.mesh
    anycast = Anycast([b], *BY_BGP)
    edge.settings["routes"] += list(BY_BGP)
    edge.mesh.keygen()
    assert edge.boot() == ""
    ingress, egress = speaker(a, [b], 100), speaker(b, [a], 100)
    egress.announce(*BY_BGP)
    assert edge.in_the_clear(*BY_BGP.values()) == set()
    b.start()
    for _ in range(2):
        a.start()
        anycast.expect(a, BY_BGP.values(), "b")
        a.kill()
        assert edge.in_the_clear(*BY_BGP.values()) == set()
    a.start()
    anycast.expect(a, BY_BGP.values(), "b")
    egress.withdraw(*BY_BGP)
    anycast.expect(a, BY_BGP.values(), None)
    assert ingress and edge.in_the_clear(*BY_BGP.values()) == set()


def test_a_route_of_frr_to_the_same_prefix_is_installed_and_wins_while_the_router_is_stopped(edge: Edge) -> None:
    edge.start()
    edge.a.kill()
    frr = Frr(edge.a, [], 100)
    frr.start("staticd", ["ip route 10.0.0.0/8 198.19.0.2 254", "ipv6 route 2001:db8::/32 fd19::2 254"])
    eventually(lambda: edge.in_the_clear() == OF_B, "FRR's routes to serve")
    assert discards(edge.a) == set(edge.settings["routes"])


MISTAKES = {
    "no_yaml": lambda text: text + "customers: {acme: [10.1.0.0/24}\n",
    "indented": lambda text: text.replace("\nstate_dir:", "\n  state_dir:"),
    "misspelt_tun": lambda text: text.replace("\ntun:", "\ntunn:"),
    "misspelt_routes": lambda text: text.replace("routes:", "rotues:"),
    "bad_prefix": lambda text: text + "fallback_routes: [10.0.0.1/8]\n",
    "cut_short": lambda text: text[:text.index("\nkey:")] + "\nstate_dir: elsewhere\n",
}


@pytest.mark.parametrize("settings", [{}, LEARNING], ids=["named", "learned"])
def test_a_boot_with_mistyped_files_discards_what_the_last_run_routed(edge: Edge, settings: dict) -> None:
    edge.settings |= settings | {"state_dir": "elsewhere"}
    edge.start()
    saved = edge.a.folder / "elsewhere/discard_routes.yaml"
    eventually(lambda: ("10.2.0.0/16" if settings else "10.0.0.0/8") in saved.read_text(), "the routes' file")
    right = edge.a.config.read_text()
    for name, mistype in MISTAKES.items():
        edge.lose_every_route_to_the_mesh()
        edge.a.config.write_text(mistype(right))
        said = edge.boot()
        assert edge.in_the_clear() == set(), name
        assert name != "no_yaml" or ("tallyd.yaml:" in said and "status 2" in said)
    edge.lose_every_route_to_the_mesh()
    edge.a.config.write_text(right)
    (edge.a.folder / "router.cert").write_bytes(b"")
    edge.boot()
    assert edge.in_the_clear() == set()


def test_but_not_once_a_sound_file_has_no_device(edge: Edge) -> None:
    edge.start()
    eventually((edge.a.state / "discard_routes.yaml").exists, "the routes' file")
    edge.lose_every_route_to_the_mesh()
    edge.a.prefixes.clear()
    edge.mesh.keygen()
    assert edge.boot() == "" and edge.in_the_clear() == OF_B


@pytest.mark.parametrize("routes", [["10.0.0.0/8", "2001:db8::/32"], ["0.0.0.0/0", "::/0"]], ids=["same", "default"])
@pytest.mark.parametrize("has_source", [False, True])
def test_a_last_resort_for_the_very_prefix_serves_only_if_the_mesh_file_says_so(
    edge: Edge, routes: list[str], has_source: bool
) -> None:
    a, b = edge.mesh

    def add_last_resorts() -> None:
        a.host.run("ip route delete default; ip -6 route delete default")
        for route, gateway in zip(routes, ("198.19.0.2", "fd19::2")):
            a.host.run(f"ip route add {route} via {gateway} metric 2049")

    def start_and_carry() -> None:
        a.start()
        a.host.run(f"ping -c 1 -i 0.1 -w 30 -I {a.address} {b.address}")
        a.host.run(f"ping -c 1 -i 0.1 -w 30 -I {a.address6} {b.address6}")
        assert a.ask("reload") == {}

    if not has_source:  # tallyd's routes name none where the host has no choice
        a.prefixes += ["fd19::/64"]
    edge.settings["routes"] = routes
    edge.mesh.keygen()
    assert edge.boot() == ""
    add_last_resorts()
    assert edge.in_the_clear() == set()
    b.start()
    for fault in ("true", "ip link set tally0 down"):
        start_and_carry()
        a.host.run(fault)
        assert edge.in_the_clear() == set()
        a.kill()
        assert edge.in_the_clear() == set()
    start_and_carry()
    edge.settings["fallback_routes"] = routes[:1]
    edge.mesh.keygen()
    assert a.ask("reload") == {} and edge.in_the_clear() == set()
    a.kill()
    assert edge.in_the_clear() == {"10.2.0.7"}


def test_nor_does_one_that_has_come_since_the_start_and_its_discard_route_goes_with_it(edge: Edge) -> None:
    a, last_resort = edge.a, "10.0.0.0/8 via 198.19.0.2 metric 9999"
    edge.start()
    a.host.run(f"ip route add {last_resort}")
    eventually(lambda: "metric 2048" in a.host.run("ip route show type unreachable"), "the second discard route")
    a.kill()
    assert edge.in_the_clear() == set()
    a.host.run(f"ip route delete {last_resort}")
    a.start()
    eventually(lambda: "metric 2048" not in a.host.run("ip route") and "tally0" in way(a, "10.2.0.7"), "it to go")


def test_nor_does_one_that_comes_after_a_stop(edge: Edge) -> None:
    edge.start()
    edge.a.process.terminate()
    edge.a.process.wait()
    edge.a.host.run("ip route add 10.0.0.0/8 via 198.19.0.2 metric 9999")
    without = edge.in_the_clear()
    assert edge.boot() == "" and edge.in_the_clear() == set()
    with known_bug("backup-after-a-stop"):
        assert without == set()


@SPEAKERS
@pytest.mark.parametrize("is_guarded", [False, True])
def test_a_null_route_keeps_bgps_next_hops_from_a_shorter_route(
    edge: Edge, speaker: type[Frr | Bird], is_guarded: bool
) -> None:
    """The daemon sees no discard route, and keeps its peer's routes until the session has timed out."""
    a, b = edge.mesh
    anycast = Anycast([b], *BY_BGP)
    edge.settings["routes"] += list(BY_BGP)
    edge.start()
    ingress, egress = speaker(a, [b], 100), speaker(b, [a], 100)
    guards = {prefix: None for prefix in edge.settings["routes"][:2] if is_guarded}
    ingress.add_static_routes({"10.0.0.0/7": "198.19.0.2", "2001:db8::/31": "fd19::2"} | guards)
    egress.announce(*BY_BGP)
    eventually(lambda: all(f"via {hop} " in way(a, one) for one, hop in zip(BY_BGP.values(), (b.address, b.address6))),
               "BGP's routes")
    a.kill()
    seen: set[str] = set()

    def has_timed_out() -> bool:
        seen.update(edge.in_the_clear(*BY_BGP.values()).intersection(BY_BGP.values()))
        return not egress.has_a_session() and not ingress.has_a_session()

    eventually(has_timed_out, "the sessions to end")
    a.start()
    anycast.expect(a, BY_BGP.values(), "b")
    with contextlib.nullcontext() if is_guarded else known_bug("next-hop-falls-to-a-shorter-route"):
        assert seen == set()


@pytest.mark.parametrize("successor", ["10.9.0.0/16", "10.9.0.0/24", "10.8.0.0/15"], ids=["same", "part", "wider"])
def test_a_learned_prefix_that_moves_stays_routed_though_its_old_owner_reloads_first(
    tmp_path: Path, successor: str
) -> None:
    with Mesh(tmp_path, {"a-b": 1, "b-c": 1}) as mesh:
        edge, (a, b, c) = Edge(mesh), mesh
        anycast = Anycast([b, c], "10.9.0.0/16")
        del edge.settings["routes"]
        edge.start()
        await_next_look(mesh, "10.9.0.0/16")
        b.prefixes.remove("10.9.0.0/16")
        c.prefixes.append(successor)
        await_next_look(mesh, "10.20.0.0/16")
        await_next_look(mesh, "10.21.0.0/16")  # old routes go at the end of a look
        assert edge.in_the_clear("10.9.0.7") == set()
        assert c.ask("reload") == {}
        anycast.expect(a, ["10.9.0.7"], "c")
        c.prefixes.remove(successor)
        await_next_look(mesh, "10.22.0.0/16")
        assert c.ask("reload") == {}
        eventually(lambda: edge.in_the_clear("10.9.0.7") == {"10.9.0.7"}, "a prefix that is nobody's to go")
