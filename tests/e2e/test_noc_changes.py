"""A NOC that asks much at once, or goes on asking while keys and addresses change."""
import json
import select
import shutil
import socket
import subprocess
import time

import pytest
import yaml
from key_folders import sign_at_once
from labs import tally
from namespaces import eventually, needs_root
from plain_mesh import BIN, ROOT, Mesh, Stream
from test_noc import PORT, Noc

pytestmark = needs_root


@pytest.fixture
def noc(tmp_path_factory):
    with Mesh(tmp_path_factory.mktemp("mesh"), {"a-b": 1, "b-d": 1, "d-a": 1}, dead_time_ms=2000) as mesh:
        yield Noc(mesh, tmp_path_factory.mktemp("noc"))


def watch(noc, *words):
    file = noc.folder / "watched"
    with open(file, "w") as out:
        command = [BIN / "tally", "watch", "--mesh", noc.folder / "mesh.yaml", *words]
        noc.host.start(*command, stdout=out, stderr=subprocess.STDOUT)
    eventually(lambda: "watching" in file.read_text(), "the watch to begin")
    return file.read_text


def test_a_watch_drops_a_key_that_a_pardon_has_killed(noc):
    watches = watch(noc), watch(noc, "--router", "b")
    noc.mesh["b"].host.run("ip link set to-a down; ip link set to-d down")  # so it never hears of its pardon
    with open(json.loads(noc.mesh.keygen("--replace", "b", "--json"))["pardon"], "rb") as file:
        assert noc.mesh["a"].ask("pardon", pardon=file.read().hex()) == {}
    eventually(lambda: all("b has stopped answering" in said() for said in watches), "both to drop the dead key")


def test_a_watch_of_one_router_does_not_wait_for_another_that_hangs(noc):
    said = watch(noc, "--router", "a", "--all")
    noc.mesh["b"].kill()
    with noc.mesh["b"].host.socket(socket.AF_INET, socket.SOCK_STREAM) as hung:
        hung.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        hung.bind(noc.addresses["b"])
        hung.listen()
        hung.settimeout(30)

        def prints_while_it_waits():
            with hung.accept()[0] as waiting:
                waiting.recv(65536)
                seen = said().count("reloaded")
                noc.mesh["a"].ask("reload")
                eventually(lambda: said().count("reloaded") > seen, "the event")
                return not select.select([waiting], [], [], 0)[0]

        assert any(prints_while_it_waits() for _ in range(8))


def test_agreement_is_not_shown_of_a_router_that_the_noc_cannot_ask(noc):
    assert noc.tally("agree").returncode == 0
    plan = yaml.safe_load((noc.folder / "mesh.yaml").read_text())
    del plan["routers"][1]["settings"]["noc"]
    (noc.folder / "fewer.yaml").write_text(yaml.safe_dump(plan))
    compared = noc.tally("agree", "--json", mesh_file="fewer.yaml")
    assert (compared.returncode, json.loads(compared.stdout)["not_heard"]) == (1, ["b"])


def test_a_router_that_the_nocs_mesh_file_lacks_is_not_passed_over(noc):
    plan = yaml.safe_load((noc.folder / "mesh.yaml").read_text())
    plan["routers"] = [router for router in plan["routers"] if router["name"] != "d"]
    plan["links"] = [link for link in plan["links"] if "d" not in link["ends"]]
    (noc.folder / "old.yaml").write_text(yaml.safe_dump(plan))
    for words, status in ((["agree"], 1), (["show", "status"], 3), (["explain"], 0)):
        said = noc.tally(*words, mesh_file="old.yaml")
        assert said.returncode == status and "the mesh file lacks 1 of the mesh's routers" in said.stderr, words
    noc.mesh["d"].kill()
    assert noc.tally("agree", mesh_file="old.yaml").returncode != 0


def test_a_watch_follows_a_new_operators_key(noc):
    a, said = noc.mesh["a"], watch(noc)
    tally("key", "rotate", "--offline", "--keys", noc.mesh.folder)
    sign_at_once(noc.mesh.folder)
    noc.mesh.description["links"][0]["cost"] = 2
    noc.mesh.keygen()
    a.kill()
    eventually(lambda: "a has stopped answering" in said(), "the watch to miss it")
    shutil.copy(noc.mesh.folder / "operator.pub", noc.folder)
    a.start()
    eventually(lambda: "a answers again" in said(), "the watch to take the new certificate")


def test_a_reload_to_another_address_with_the_same_port_is_refused_only_if_that_is_taken(noc):
    a, own = noc.mesh["a"], noc.mesh.entry("a")["address"]

    def move_to(address):
        noc.mesh.entry("a")["settings"]["noc"] = f"{address}:{PORT}"
        noc.mesh.keygen()
        return a.ask("reload")

    with a.host.socket(socket.AF_INET, socket.SOCK_STREAM) as other:
        other.bind((own, PORT))
        other.listen()
        for address in (own, "0.0.0.0"):
            assert "error" in move_to(address) and noc.silent() == {}
    assert move_to("0.0.0.0") == {} and noc.silent() == {}


def test_many_complaints_at_once_are_all_answered(noc):
    a, sample = noc.mesh["a"], min((ROOT / "tests/data/counts-0.2.0").glob("*.counts"))
    (a.state / sample.name).write_bytes(sample.read_bytes() * 1000)
    streams = [noc.tls("a", "noc").makefile("rw", buffering=1) for _ in range(24)]
    assert all("certificate" in stream.readline() for stream in streams)
    a.pause()
    for stream in streams:
        print(json.dumps({"command": "customer", "name": "acme"}), file=stream, flush=True)
    a.resume()
    assert {json.loads(stream.readline()).get("error") for stream in streams} == {None}


def test_an_ingress_whose_turn_comes_late_tells_of_the_time_that_was_asked_for(noc):
    with noc.host.socket(socket.AF_INET, socket.SOCK_STREAM) as mute:
        mute.bind(("0.0.0.0", PORT))
        mute.listen()
        addresses = [f"127.1.{n // 200}.{1 + n % 200}" for n in range(500)]
        dark = [{"name": f"c{n}", "address": address, "settings": {"noc": f"{address}:{PORT}"}}
                for n, address in enumerate(addresses)]
        routers = dark + noc.mesh.description["routers"]
        (noc.folder / "large.yaml").write_text(yaml.safe_dump(noc.mesh.description | {"routers": routers}))
        began = time.time()
        with Stream(noc.mesh["d"], noc.mesh["a"]):
            pass
        told = noc.tally("explain", "--customer", "other", "--since", "4s", "--json", mesh_file="large.yaml")
    assert told.stdout, told.stderr
    answer = json.loads(told.stdout)
    assert answer["sent"] >= 300 or answer["since"] > began - 0.5  # as a busy machine may start the command late
