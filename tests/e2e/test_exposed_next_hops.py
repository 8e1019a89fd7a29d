"""A routing daemon sees no discard route, and keeps its peer's routes until the session has timed out."""
import contextlib
from collections.abc import Iterator
from pathlib import Path

import pytest
from bgp import Bird, Frr
from known_bug import known_bug
from namespaces import eventually, needs_root
from plain_mesh import Anycast, Mesh, Router
from test_discard_routes import BY_BGP, SPEAKERS, Edge
from test_own_routes import way

pytestmark = needs_root
POSTRM = Path(__file__).parents[2] / "packaging/debian/postrm"
SHORTER = {"10.0.0.0/7": "198.19.0.2", "2001:db8::/31": "fd19::2"}


@pytest.fixture
def edge(tmp_path: Path) -> Iterator[Edge]:
    with Mesh(tmp_path, {"a-b": 1}) as mesh:
        edge = Edge(mesh)
        edge.settings["routes"] += list(BY_BGP)
        yield edge


def null_routed(router: Router) -> set[str]:
    shown = router.host.run("for v in 4 6; do ip -$v route show type unreachable proto boot; done")
    return {line.split()[1] for line in shown.splitlines()}


def peer(edge: Edge, speaker: type[Frr | Bird], static_routes: dict) -> tuple[Frr | Bird, Frr | Bird]:
    a, b = edge.mesh
    ingress, egress = speaker(a, [b], 100), speaker(b, [a], 100)
    ingress.add_static_routes(static_routes)
    egress.announce(*BY_BGP)
    eventually(lambda: all(f"via {hop} " in way(a, one) for one, hop in zip(BY_BGP.values(), (b.address, b.address6))),
               "BGP's routes")
    return ingress, egress


def await_null_routes(edge: Edge) -> None:
    a, b = edge.mesh
    eventually(lambda: null_routed(a) == {b.address, b.address6}, "null routes for the next hops")


def leaked_until_the_timeout(edge: Edge, *speakers: Frr | Bird) -> set[str]:
    seen: set[str] = set()

    def has_timed_out() -> bool:
        seen.update(edge.in_the_clear(*BY_BGP.values()).intersection(BY_BGP.values()))
        return not any(speaker.has_a_session() for speaker in speakers)

    eventually(has_timed_out, "the sessions to end")
    return seen


@SPEAKERS
@pytest.mark.parametrize("is_guarded", [False, True])
def test_a_null_route_keeps_bgps_next_hops_from_a_shorter_route(
    edge: Edge, speaker: type[Frr | Bird], is_guarded: bool
) -> None:
    """FRR gets one from tallyd if the operator has given it none."""
    a, b = edge.mesh
    anycast = Anycast([b], *BY_BGP)
    edge.start()
    speakers = peer(edge, speaker, SHORTER | {prefix: None for prefix in edge.settings["routes"][:2] if is_guarded})
    if speaker is Frr and not is_guarded:
        await_null_routes(edge)
    a.kill()
    seen = leaked_until_the_timeout(edge, *speakers)
    a.start()
    anycast.expect(a, BY_BGP.values(), "b")
    with contextlib.nullcontext() if is_guarded or speaker is Frr else known_bug("next-hop-falls-to-a-shorter-route"):
        assert seen == set()


def test_it_keeps_them_from_a_last_resort_and_outlasts_all_but_a_purge(edge: Edge) -> None:
    a, b = edge.mesh
    edge.start()
    for prefix, gateway in zip(edge.settings["routes"], SHORTER.values()):
        a.host.run(f"ip route add {prefix} via {gateway} metric 9999")
    speakers = peer(edge, Frr, {})
    await_null_routes(edge)
    a.host.run("ip link set tally0 down")
    assert leaked_until_the_timeout(edge, *speakers) == set()
    for router in (b, a):
        router.kill()
    a.start()
    assert a.ask("reload") == {}  # which waits for a look at the routes
    assert null_routed(a) == {b.address, b.address6}
    a.kill()
    a.host.run(f"ip route add unreachable 192.0.2.0/24 metric 2048; sh {POSTRM} purge")
    assert null_routed(a) == {"192.0.2.0/24"}


def test_it_makes_way_for_a_longer_route_and_for_a_fallback(edge: Edge) -> None:
    a, b = edge.mesh
    edge.start()
    speakers = peer(edge, Frr, SHORTER)
    await_null_routes(edge)
    a.host.run("ip route add 10.2.0.0/24 via 198.19.0.2")
    eventually(lambda: "uplink" in way(a, b.address) and null_routed(a) == {b.address6}, "the longer route to win")
    edge.settings["fallback_routes"] = ["2001:db8::/32"]
    edge.mesh.keygen()
    assert a.ask("reload") == {} and null_routed(a) == set() and speakers


def test_without_a_shorter_route_there_is_none_and_frr_withdraws_what_it_cannot_reach(edge: Edge) -> None:
    a, _ = edge.mesh
    edge.start()
    speakers = peer(edge, Frr, {})
    assert a.ask("reload") == {} and null_routed(a) == set()
    a.kill()
    eventually(lambda: not a.host.run("ip route show proto bgp; ip -6 route show proto bgp"), "BGP's routes to go")
    assert null_routed(a) == set() and speakers
