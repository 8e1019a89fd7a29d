"""Parallel circuits and bundles between real routers."""
import subprocess
from pathlib import Path

import pytest
from circuits import Pair
from namespaces import eventually, needs_root
from plain_mesh import BIN, Stream

pytestmark = needs_root


def assert_unharmed(mesh, stream):
    stream.assert_nothing_lost()
    assert stream.arrived == sorted(stream.arrived)
    assert [router.excluded() for router in mesh] == [[], []]


def test_either_circuit_is_cut_and_mended_under_traffic_and_only_the_operator_notices(tmp_path):
    with Pair(tmp_path, cables=2, mbps=20) as mesh:
        mesh.description["settings"]["metrics"] = "127.0.0.1:9475"
        mesh.start()
        with Stream(mesh["a"], mesh["b"]) as stream:
            mesh.cut(0)
            mesh.await_circuits("down", "up")
            stream.flows()
            mesh.mend()
            mesh.await_circuits("up", "up")
            mesh.cut(1)
            mesh.await_circuits("up", "down")
            stream.flows(2000)
        assert_unharmed(mesh, stream)
        assert mesh.link_at("a")["capacity_bps"] == 20e6
        assert mesh["a"].events("circuit_down")[-1]["detail"] == "circuit 2: our datagrams do not arrive by it"
        metrics = mesh["a"].host.run("curl -s 127.0.0.1:9475/metrics")
        assert 'tallymesh_circuit_up{neighbor="b",circuit="2"} 0' in metrics
        shown = subprocess.check_output([BIN / "tally", "show", "neighbors", "--socket", "control.sock"],
                                        cwd=mesh["b"].folder)
        assert b"nothing comes by it" in shown


def test_a_circuit_is_added_and_taken_away_by_reloads_of_one_end_at_a_time(tmp_path):
    with Pair(tmp_path, cables=2, mbps=20) as mesh:
        mesh.certify(1)
        mesh.start()
        with Stream(mesh["a"], mesh["b"]) as stream:
            for count, states in ((2, ["up", "up"]), (1, [])):
                mesh.certify(count)
                mesh.keygen()
                for router in mesh:
                    assert router.ask("reload") == {}
                    stream.flows(500)
                mesh.await_circuits(*states)
        assert_unharmed(mesh, stream)
        assert mesh.bytes_by_cable()[1] > 100_000


def test_one_flow_crosses_both_members_of_a_bundle_in_order(tmp_path):
    with Pair(tmp_path, cables=2, mbps=20, source_ports=256) as mesh:
        mesh.start()
        with Stream(mesh["a"], mesh["b"]) as stream:
            stream.flows(2000)
        assert_unharmed(mesh, stream)
        assert min(mesh.bytes_by_cable()) > sum(mesh.bytes_by_cable()) / 4


@pytest.mark.parametrize("source_ports", [0, 256])
def test_a_link_fits_the_one_of_its_cables_that_loses_large_datagrams(tmp_path: Path, source_ports: int) -> None:
    with Pair(tmp_path, cables=2, mbps=20, source_ports=source_ports) as mesh:
        a, b = mesh
        for device in mesh.devices["a"]:  # or a cable would carry a whole train as one
            a.host.run(f"ethtool -K {device} tx-udp-segmentation off gso off")
        mesh.start()
        mesh.cut(1, "meta length > 1400")
        a.host.start("ping", *f"-q -i 0.01 -s 1350 -I {a.address} {b.address}".split(), stdout=subprocess.DEVNULL)
        eventually(lambda: mesh.link_at("a")["datagrams_repaired"] > 0, "the loss")

        def repairs_for_a_hundred_packets() -> int:
            before = mesh.link_at("a")
            eventually(lambda: mesh.link_at("a")["packets_sent"] > before["packets_sent"] + 100, "traffic")
            return int(mesh.link_at("a")["datagrams_repaired"] - before["datagrams_repaired"])

        eventually(lambda: repairs_for_a_hundred_packets() + repairs_for_a_hundred_packets() < 5, "small datagrams", 40)


@pytest.mark.parametrize("terms, complaint", [
    ("circuits: [{capacity_mbps: 10}, {capacity_mbps: 10}]", "give each its own 'addresses'"),
    ("circuits: [{addresses: [192.0.2.5, 192.0.2.6]}]", "give this circuit its 'capacity_mbps'"),
    ("capacity_mbps: 20, circuits: [{capacity_mbps: 10}]", "give each of them its own 'capacity_mbps'"),
    ("circuits: []", "list from 1 to 16 circuits"),
    ("capacity_mbps: 20, source_ports: 257", "256"),
])
def test_circuits_that_cannot_work_are_refused_with_their_line(tmp_path, terms, complaint):
    routers = "routers: [{name: a, address: 192.0.2.1}, {name: b, address: 192.0.2.2}]"
    (tmp_path / "mesh.yaml").write_text(f"{routers}\nlinks: [{{ends: [a, b], {terms}}}]\n")
    result = subprocess.run([BIN / "tally", "keygen", "mesh.yaml"], cwd=tmp_path, capture_output=True, text=True)
    assert result.returncode == 2 and "mesh.yaml:2" in result.stderr and complaint in result.stderr


def test_parallel_links_of_an_imported_map_become_circuits(tmp_path):
    edges = "".join(f'<edge source="a" target="b"><data key="s">{bps}</data></edge>' for bps in (1e9, 1e10))
    (tmp_path / "map.graphml").write_text('<graphml><key id="s" for="edge" attr.name="LinkSpeedRaw"/>'
                                          f'<graph><node id="a"/><node id="b"/>{edges}</graph></graphml>')
    topology = subprocess.check_output([BIN / "tally", "topology", "import", tmp_path / "map.graphml"], text=True)
    assert "circuits: [{capacity_mbps: 1000}, {capacity_mbps: 10000}]" in topology
