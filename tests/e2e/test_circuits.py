"""Parallel circuits and bundles between real routers."""
import subprocess

from circuits import Pair
from namespaces import needs_root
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
