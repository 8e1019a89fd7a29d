"""A host that is no router asks the mesh over the network. It has the mesh file, operator.pub and its own key."""
import contextlib
import json
import shutil
import socket
import ssl
import subprocess

import pytest
import yaml
from conviction import await_verdict, convict_x
from key_folders import sign_at_once
from labs import tally
from namespaces import Host, eventually, needs_root
from plain_mesh import BIN, Mesh, Stream

pytestmark = needs_root
PORT = 7477
PKCS8_OF_ED25519 = bytes.fromhex("302e020100300506032b657004220420")


class Noc:
    """It has a cable to each router's management port, and cannot see their files."""

    def __init__(self, mesh, folder):
        self.mesh, self.folder, self.host, self.addresses = mesh, folder, Host(), {}
        mesh.other_hosts.append(self.host)
        mesh.description["settings"]["noc_keys"] = {"desk": self.new_key("noc")}
        for n, router in enumerate(mesh):
            self.host.cable(f"to-{router.name}", [f"198.19.{n}.1/24"], router.host, "mgmt", [f"198.19.{n}.2/24"])
            self.addresses[router.name] = (f"198.19.{n}.2", PORT)
            mesh.entry(router.name)["settings"] = {"noc": f"198.19.{n}.2:{PORT}"}
        mesh.entry("d")["settings"] = {"noc": f"0.0.0.0:{PORT}"}  # so it is sought at its `address`
        self.host.run(f"ip route add {mesh.entry('d')['address']} via {self.addresses['d'][0]}")
        self.host.run(f"mount -t tmpfs none {mesh.folder}")
        mesh.start()
        for name in ("mesh.yaml", "operator.pub"):
            shutil.copy(mesh.folder / name, folder)

    def new_key(self, name):
        return tally("key", "new", self.folder / f"{name}.key").stdout.strip()

    def tally(self, *arguments, mesh_file="mesh.yaml"):
        command = [*self.host.enter, BIN / "tally", *arguments, "--mesh", self.folder / mesh_file]
        return subprocess.run(command, capture_output=True, text=True, timeout=120)

    def silent(self, *arguments, **options):
        answer = json.loads(self.tally("show", "status", "--json", *arguments, **options).stdout)
        return {one["router"]: one["why"] for one in answer["silent"]}

    def start_page(self):
        server = self.host.start(BIN / "tally", "web", "--mesh", self.folder / "mesh.yaml", stdout=subprocess.PIPE)
        server.stdout.readline()
        return server

    def view(self):
        return json.loads(self.host.run("curl -s --noproxy '*' 127.0.0.1:7476/view.json"))

    def dial(self, name, host=None):
        connection = (host or self.host).socket(socket.AF_INET, socket.SOCK_STREAM)
        connection.settimeout(30)
        connection.connect(self.addresses[name])
        return connection

    def tls(self, name, key=None):
        """As any program could, with the key of that name."""
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        if key:
            private, wrapped = self.folder / f"{key}.pem", self.folder / f"{key}.crt"
            encoded = PKCS8_OF_ED25519 + bytes.fromhex((self.folder / f"{key}.key").read_text())
            subprocess.run(["openssl", "pkey", "-inform", "DER", "-out", private], input=encoded, check=True)
            subprocess.run(["openssl", "req", "-x509", "-key", private, "-subj", "/CN=n", "-out", wrapped], check=True)
            context.load_cert_chain(wrapped, private)
        return context.wrap_socket(self.dial(name))

    def admit(self, name, **keys):
        self.mesh.entry(name)["settings"]["noc_keys"] = self.mesh.description["settings"]["noc_keys"] | keys
        self.mesh.keygen()
        assert self.mesh[name].ask("reload") == {}


def answer_to(connection, line):
    """Empty if the router ends the connection instead."""
    with contextlib.suppress(ssl.SSLError, ConnectionError):
        connection.sendall(line)
        return connection.makefile().readline()
    return ""


@pytest.fixture(scope="module")
def noc(tmp_path_factory):
    links = {"a-x": 1, "x-c": 1, "a-b": 2, "b-c": 2, "c-d": 1}
    with Mesh(tmp_path_factory.mktemp("mesh"), links, dead_time_ms=2000) as mesh:
        made = Noc(mesh, tmp_path_factory.mktemp("noc"))
        convict_x(mesh)
        await_verdict(*(mesh[name] for name in "abcd"))
        yield made


def test_it_gets_the_whole_explanation_and_evidence_that_verifies(noc):
    told = noc.tally("explain", "--json")
    assert told.returncode == 0, told.stderr
    explanation = json.loads(told.stdout)
    [verdict] = explanation["verdicts"]
    assert (verdict["id"], verdict["doubtful"], explanation["not_heard"]) == ("convicted:x", False, [])
    assert "valid: x convicted" in noc.host.run(f"cd {noc.folder}; PATH={BIN}:$PATH; {verdict['check']}")
    assert json.loads(noc.tally("path", "a", "d", "--json").stdout)["routes"][0]["routers"] == list("abcd")
    assert len(json.loads(noc.tally("show", "links", "--json").stdout)["links"]) == 5


def test_it_can_ask_every_ingress_about_a_customer(noc):
    noc.mesh["a"].host.run(f"ping -c 3 -i 0.01 -I {noc.mesh['a'].address} {noc.mesh['d'].address}")
    answer = json.loads(noc.tally("explain", "--customer", "other", "--json").stdout)
    assert {one["router"]: one["sent"] for one in answer["ingresses"]}["a"] >= 3


def test_its_page_hears_every_router(noc):
    server = noc.start_page()
    view = noc.view()
    server.kill()
    assert view["answering"] == 5 and [one["id"] for one in view["verdicts"]] == ["convicted:x"]


def test_it_is_refused_a_drain_and_every_other_order(noc):
    refused = noc.tally("drain", "b")
    assert refused.returncode == 3 and "read-only" in refused.stderr
    with noc.tls("b", "noc") as connection:
        assert "certificate" in answer_to(connection, b"")
        for command in ("drain", "pardon", "resume", "reload", "muster", "order"):
            assert "read-only" in answer_to(connection, b'{"command": "%s"}\n' % command.encode())
    assert not noc.mesh["b"].status()["drained"]


def test_a_pardon_is_refused_before_anything_is_signed(noc):
    refused = noc.tally("pardon", "x", "--despite-partition")
    assert refused.returncode == 2 and "read-only" in refused.stderr


def test_a_malformed_question_is_refused_and_the_next_is_answered(noc):
    with noc.tls("b", "noc") as connection:
        answer_to(connection, b"")
        for text in (b"", b"{", b"[]", b'{"command": 7}', b"[" * 400_000 + b"]" * 400_000):
            assert "error" in json.loads(answer_to(connection, text + b"\n"))
        assert json.loads(answer_to(connection, b'{"command": "status"}\n'))["name"] == "b"


def test_a_megabyte_of_small_objects_is_answered_at_once_and_ten_are_refused(noc):
    mesh = noc.mesh
    with Stream(mesh["a"], mesh["d"]) as stream, noc.tls("b", "noc") as connection:
        answer_to(connection, b"")
        connection.settimeout(10)
        for objects, is_answered in ((330_000, True), (3_300_000, False)):
            question = b'{"command": "status", "x": [%s{}]}\n' % (b"{}," * objects)
            assert bool(answer_to(connection, question)) == is_answered
    stream.assert_nothing_lost()


def test_strangers_at_many_addresses_do_not_keep_it_out(noc):
    strangers = [noc.mesh["b"].host.socket(socket.AF_INET, socket.SOCK_STREAM) for _ in range(3 * 256)]
    for number, stranger in enumerate(strangers):
        with stranger, contextlib.suppress(ConnectionError):
            stranger.bind((f"127.0.0.{2 + number % 16}", 0))
            stranger.connect(noc.addresses["b"])
    assert noc.silent() == {}


def test_a_hundred_of_its_handshakes_may_be_under_way_at_once(noc):
    with noc.host.socket(socket.AF_INET, socket.SOCK_STREAM) as stand_in, contextlib.ExitStack() as connections:
        stand_in.bind(("127.0.0.1", PORT))
        stand_in.listen()
        described = yaml.safe_load((noc.folder / "mesh.yaml").read_text())
        described["routers"][0]["settings"] = {"noc": f"127.0.0.1:{PORT}"}
        (noc.folder / "stand-in.yaml").write_text(yaml.safe_dump(described))
        asker = noc.host.start(BIN / "tally", "show", "status", "--mesh", noc.folder / "stand-in.yaml")
        hello = connections.enter_context(stand_in.accept()[0]).recv(4096)
        asker.kill()
        under_way = [connections.enter_context(noc.dial("c")) for _ in range(100)]
        for connection in under_way:
            connection.sendall(hello)
        assert all(connection.recv(1) for connection in under_way)


def test_a_reload_to_a_port_that_is_taken_is_refused_and_the_listener_stays(noc):
    c, settings = noc.mesh["c"], noc.mesh.entry("c")["settings"]
    working = settings["noc"]
    with c.host.socket(socket.AF_INET, socket.SOCK_STREAM) as other:
        other.bind(("0.0.0.0", PORT + 1))
        other.listen()
        for settings["noc"], is_refused in ((f"0.0.0.0:{PORT + 1}", True), (working, False)):
            noc.mesh.keygen()
            assert ("error" in c.ask("reload")) == is_refused and noc.silent() == {}


def test_an_unknown_client_learns_nothing(noc):
    noc.new_key("stranger")
    refused = noc.tally("show", "status", "--noc-key", noc.folder / "stranger.key")
    assert (refused.returncode, refused.stdout) == (3, "") and "noc_keys" in refused.stderr
    describe = "openssl x509 -inform DER -noout -subject -issuer -serial -ext subjectAltName".split()
    for key in (None, "stranger"):
        with noc.tls("a", key) as connection:
            shown = subprocess.run(describe, input=connection.getpeercert(True), capture_output=True, check=True)
            assert shown.stdout.split() == b"subject=CN = key issuer=CN = key serial=00".split()  # Java refuses no name
            assert answer_to(connection, b'{"command": "status"}\n') == ""


def test_a_reload_admits_a_key_and_another_ends_its_open_connection(noc):
    noc.admit("c", guest=noc.new_key("guest"))
    assert set(noc.silent("--noc-key", noc.folder / "guest.key")) == set("abdx")
    with noc.tls("c", "guest") as connection:
        assert "certificate" in answer_to(connection, b"")
        noc.admit("c")
        assert answer_to(connection, b'{"command": "status"}\n') == ""


def test_neither_another_router_nor_another_meshs_is_taken_for_the_one_that_was_asked(noc, tmp_path):
    described = yaml.safe_load((noc.folder / "mesh.yaml").read_text())
    described["routers"][0]["settings"] = noc.mesh.entry("x")["settings"]
    (noc.folder / "diverted.yaml").write_text(yaml.safe_dump(described))
    assert "x answers there, and not a" in noc.silent(mesh_file="diverted.yaml")["a"]
    tally("keygen", shutil.copy(noc.folder / "mesh.yaml", tmp_path), "--out", tmp_path)
    refused = noc.tally("show", "status", "--noc-key", noc.folder / "noc.key", mesh_file=tmp_path / "mesh.yaml")
    assert refused.returncode == 3 and "not certified" in refused.stderr


def test_silent_strangers_and_a_client_that_never_reads_stall_neither_forwarding_nor_the_noc(noc):
    mesh = noc.mesh
    with Stream(mesh["a"], mesh["d"]) as stream, contextlib.ExitStack() as connections:
        connections.enter_context(noc.tls("b", "noc")).sendall(b'{"command": "status", "full": true}\n' * 1500)
        for _ in range(300):
            with contextlib.suppress(ConnectionError):
                connections.enter_context(noc.dial("b", mesh["b"].host)).sendall(b"\x16\x03\x01")
        stream.flows(1000)
        assert noc.silent() == {}
    stream.assert_nothing_lost()


def test_a_port_that_is_taken_is_an_alarm_until_a_reload_finds_it_free(noc):
    d = noc.mesh["d"]
    d.kill()
    with d.host.socket(socket.AF_INET, socket.SOCK_STREAM) as other:
        other.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        other.bind(("0.0.0.0", PORT))
        other.listen()
        assert "cannot serve the NOC" in d.host.run(f"{BIN}/tallyd --check --config {d.config}", check=False)
        d.start()
    eventually(lambda: any("cannot serve the NOC" in alarm["detail"] for alarm in d.events("alarm")), "the alarm")
    assert d.ask("reload") == {} and noc.silent() == {}


def test_a_key_that_a_pardon_has_killed_no_longer_speaks_for_its_router(noc):
    page = noc.start_page()
    assert noc.view()["answering"] == 5
    pardon = json.loads(noc.mesh.keygen("--replace", "x", "--json"))["pardon"]
    with open(pardon, "rb") as file:
        assert noc.mesh["a"].ask("pardon", pardon=file.read().hex()) == {}
    assert "a pardon has killed" in noc.silent()["x"]
    eventually(lambda: noc.view()["answering"] == 4, "the page that was running to drop the dead key")
    page.kill()


def test_a_page_that_is_running_follows_a_new_operators_key(tmp_path_factory):
    with Mesh(tmp_path_factory.mktemp("mesh"), {"a-b": 1, "b-d": 1, "d-a": 1}, dead_time_ms=2000) as mesh:
        noc = Noc(mesh, tmp_path_factory.mktemp("noc"))
        noc.start_page()
        assert noc.view()["answering"] == 3
        tally("key", "rotate", "--offline", "--keys", mesh.folder)
        sign_at_once(mesh.folder)
        mesh.description["links"][0]["cost"] = 2
        mesh.keygen()
        for router in mesh:
            router.kill()
        eventually(lambda: noc.view()["answering"] == 0, "the page to miss them")
        shutil.copy(mesh.folder / "operator.pub", noc.folder)
        for router in mesh:
            router.start()
        eventually(lambda: noc.view()["answering"] == 3, "the page to take the new certificates")
