"""What one edge's FRR takes from its kernel must not draw the traffic between two other edges."""
from pathlib import Path

from bgp import Frr
from namespaces import eventually, needs_root
from plain_mesh import Anycast, Mesh
from test_discard_routes import BY_BGP, Edge
from test_own_routes import way

pytestmark = needs_root
MARKERS = ("192.0.2.0/24", "fd20::/64")


def test_an_edge_with_a_shorter_route_announces_no_other_edges_address(tmp_path: Path) -> None:
    with Mesh(tmp_path, {"a-b": 1, "b-c": 1, "a-c": 1}) as mesh:
        a, b, c = mesh
        edge, anycast = Edge(mesh), Anycast([b], *BY_BGP)
        edge.settings["routes"] += list(BY_BGP)
        edge.start()
        at_a, at_b, at_c = (Frr(router, [peer for peer in mesh if peer is not router], 100) for router in mesh)
        at_a.add_static_routes({"10.0.0.0/7": "198.19.0.2", "2001:db8::/31": "fd19::2"})
        at_b.announce(*BY_BGP)
        hops = dict(zip(BY_BGP.values(), (b.address, b.address6)))
        eventually(lambda: all(f"via {hop} " in way(router, one) for router in (a, c) for one, hop in hops.items()),
                   "BGP's routes")
        assert a.ask("reload") == {}  # which waits for a look at the routes
        at_a.redistribute_the_kernels_routes()
        for marker in MARKERS:  # announced behind all that the kernel had
            a.host.run(f"ip route add {marker} dev uplink")

        def routes_up_to_the_markers() -> str:
            known: str = at_c.known_routes()
            return known if all(marker in known for marker in MARKERS) else ""

        known = eventually(routes_up_to_the_markers, "a's routes to reach c")
        assert [route for route in (f"{b.address}/32", f"{b.address6}/128") if route in known] == []
        anycast.expect(c, [*hops, *hops.values()], "b")
