"""A customer of b also enters the mesh at c, and sends to a customer of a:  b - a - c."""
import json
from collections.abc import Iterator
from pathlib import Path

import pytest
from key_folders import certificate_in, pb
from nacl.signing import SigningKey
from namespaces import eventually, needs_root
from plain_mesh import Mesh
from test_egress_host import customer_of, send_through, tally, too_big, udp
from test_prefix_owners import await_certificate

pytestmark = needs_root
SOURCE, OTHER_SOURCE, CUSTOMER = "10.2.7.2", "10.2.8.2", "10.1.7.2"


@pytest.fixture
def mesh(tmp_path: Path) -> Iterator[Mesh]:
    with Mesh(tmp_path, {"a-b": 1, "a-c": 1}) as mesh:
        mesh["a"].host.run("sysctl -qw net.ipv4.ip_forward=1 net.ipv4.conf.{all,default}.rp_filter=0")
        customer_of(mesh, mesh["a"], "10.1.7")
        yield mesh


def arrives(mesh: Mesh, packet: bytes) -> bool:
    arrived = tally(mesh.other_hosts[0], "prerouting", "ip saddr 10.2.0.0/16")
    send_through(mesh["a"], mesh["c"], packet)
    return bool(arrived())


def alarms(mesh: Mesh) -> list[str]:
    return [event["detail"] for event in mesh["a"].events("alarm") if "source_prefixes" in event["detail"]]


def reload(mesh: Mesh) -> None:
    mesh.keygen()
    assert all(router.ask("reload") == {} for router in mesh)
    await_certificate(mesh["a"], mesh["c"])


def warnings(mesh: Mesh) -> str:
    return " ".join(json.loads(mesh.keygen(mesh.folder / "mesh.yaml", "--json"))["warnings"])


def certify_as_before_the_check(mesh: Mesh) -> None:
    key = SigningKey(bytes.fromhex((mesh.folder / "operator.key").read_text().split()[0]))
    for router in mesh:
        says = certificate_in(router.folder)
        says.ClearField("source_check")
        body = says.SerializeToString()
        signature = key.sign(b"tallymesh/1/Certificate\0" + body).signature
        (router.folder / "router.cert").write_bytes(pb.Signed(body=body, signature=signature).SerializeToString())


def test_it_is_dropped_with_an_alarm_until_that_way_is_certified(mesh: Mesh) -> None:
    mesh.start()
    assert not arrives(mesh, udp(SOURCE, CUSTOMER))
    assert mesh["a"].status()["counters"]["drops"]["spoofed"] > 0
    [alarm] = eventually(lambda: alarms(mesh), "the alarm")
    assert "c sends packets from 10.2.0.0/16, which is certified to b. They are dropped" in alarm
    assert arrives(mesh, too_big(SOURCE, CUSTOMER, udp(CUSTOMER, SOURCE)))
    mesh.entry("c")["source_prefixes"] = ["10.2.7.0/24"]
    reload(mesh)
    assert arrives(mesh, udp(SOURCE, CUSTOMER)) and len(alarms(mesh)) == 1
    assert not arrives(mesh, udp(OTHER_SOURCE, CUSTOMER))
    eventually(lambda: len(alarms(mesh)) == 2, "an alarm about what is still missing")


def test_an_older_mesh_loses_nothing_until_the_operator_has_been_told_and_says_so(mesh: Mesh) -> None:
    mesh.keygen()
    assert "check_sources" not in warnings(mesh)
    certify_as_before_the_check(mesh)
    mesh.start()  # which runs keygen again
    assert "check_sources: true" in warnings(mesh)
    assert arrives(mesh, udp(SOURCE, CUSTOMER))
    [alarm] = eventually(lambda: alarms(mesh), "the alarm")
    assert "c sends packets from 10.2.0.0/16" in alarm and "Customers get them until" in alarm
    mesh.description["protocol"] = {"check_sources": True}
    reload(mesh)
    assert "check_sources" not in warnings(mesh) and not arrives(mesh, udp(SOURCE, CUSTOMER))


def test_the_operator_may_allow_any_source(mesh: Mesh) -> None:
    mesh.description["protocol"] = {"check_sources": False}
    mesh.start()
    assert arrives(mesh, udp(SOURCE, CUSTOMER)) and alarms(mesh) == []
