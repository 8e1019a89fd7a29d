"""Routers make their own keys, and the operator's has a passphrase and is replaced. The laptop is a folder apart."""
import json
import shutil
import subprocess
import time
from pathlib import Path

import pytest
import yaml
from conviction import VERDICT, await_verdict, convict_x, pb, sign
from key_folders import sign_at_once
from known_bug import known_bug
from labs import tally
from nacl.signing import SigningKey
from namespaces import eventually, needs_root, needs_strace
from plain_mesh import BIN, Mesh, Stream

pytestmark = needs_root


class Laptop:
    def __init__(self, mesh, folder):
        self.mesh, self.folder, self.keys = mesh, folder, folder / "mesh"

    def new_key(self, name):
        self.mesh.entry(name)["key"] = tally("key", "new", self.mesh[name].folder / "router.key").stdout.strip()
        return self.mesh.entry(name)["key"]

    def keygen(self):
        """Copies out the files of those that it names, and reloads the changed."""
        (self.folder / "mesh.yaml").write_text(yaml.safe_dump(self.mesh.description))
        told = json.loads(tally("keygen", self.folder / "mesh.yaml", "--out", self.keys, "--json").stdout)
        for name in told["new"] + told["changed"]:
            shutil.copytree(self.keys / "routers" / name, self.mesh[name].folder, dirs_exist_ok=True)
        for name in told["changed"]:
            assert self.mesh[name].ask("reload") == {}
        for name in told["new"]:
            self.mesh[name].start()
        assert not list(self.folder.rglob("router.key"))
        return told

    def hand_out_public_key(self, router):
        shutil.copy(self.keys / "operator.pub", router.folder)
        assert router.ask("reload") == {}

    def evidence_from(self, name):
        file = self.folder / f"from-{name}.evidence"
        file.write_bytes(bytes.fromhex(self.mesh[name].ask("evidence", id=VERDICT[0])["evidence"]))
        return file

    def verifies(self, file):
        return subprocess.run([BIN / "tally-verify", "--key", self.keys / "operator.pub", file]).returncode == 0

    def sockets(self):
        return [f"--socket={router.folder}/control.sock" for router in self.mesh if router.name != "x"]


@pytest.fixture
def laptop(tmp_path):
    (tmp_path / "laptop").mkdir()
    with Mesh(tmp_path, {"a-x": 1, "x-c": 1, "a-b": 2, "b-c": 2, "c-d": 1}, dead_time_ms=2000) as mesh:
        del mesh.description["settings"]["routes"]
        made = Laptop(mesh, tmp_path / "laptop")
        for router in mesh:
            made.new_key(router.name)
        made.keygen()
        mesh.converge()
        yield made


def convict_x_and_renew_its_certificate(laptop):
    """So the evidence has a certificate that the laptop no longer does."""
    convict_x(laptop.mesh)
    await_verdict(*laptop.mesh)
    laptop.mesh.description["links"][0]["cost"] = 3
    assert laptop.keygen()["changed"] == ["a", "x"]


def alarms_of(router):
    return [alarm["detail"] for alarm in router.events("alarm")]


def restart(router, wiped=False):
    router.kill()
    if wiped:
        shutil.rmtree(router.state)
    router.start()
    eventually(lambda: router.status()["state"] == "running", f"{router.name} to catch up")


def test_a_rotation_loses_no_packet_and_an_old_conviction_holds_until_the_new_key_pardons(laptop, monkeypatch):
    mesh = laptop.mesh
    convict_x_and_renew_its_certificate(laptop)
    before = laptop.evidence_from("a")
    (laptop.folder / "words").write_text("open sesame\n")
    for variable in ("TALLY_PASSPHRASE_FILE", "TALLY_NEW_PASSPHRASE_FILE"):
        monkeypatch.setenv(variable, str(laptop.folder / "words"))
    monkeypatch.setenv("TALLY_KEYS", str(laptop.keys))
    with Stream(mesh["a"], mesh["d"]) as stream:
        tally("key", "rotate", "--passphrase", *laptop.sockets())
        for router in mesh:
            laptop.hand_out_public_key(router)
            stream.flows()
        tally("key", "confirm", *laptop.sockets())
        mesh.description["links"][4]["cost"] = 7
        assert laptop.keygen()["changed"] == ["c", "d"]
        eventually(lambda: 7 in [link["cost"] for link in mesh["a"].status(full=True)["links"]], "the new cost")
        stream.flows()
    stream.assert_nothing_lost()

    restart(mesh["b"])
    restart(mesh["d"], wiped=True)
    await_verdict(*mesh)
    assert all(map(laptop.verifies, [before, laptop.evidence_from("b"), laptop.evidence_from("d")]))
    assert [text for router in mesh for text in alarms_of(router) if "damaged" in text or "retired" in text] == []

    assert "--new-key" in tally("pardon", "x", *laptop.sockets(), check=False).stderr
    (mesh["x"].folder / "router.key").unlink()
    tally("pardon", "x", "--new-key", laptop.new_key("x"), *laptop.sockets())
    shutil.copytree(laptop.keys / "routers/x", mesh["x"].folder, dirs_exist_ok=True)
    restart(mesh["x"])
    eventually(lambda: mesh["d"].excluded() == [], "the pardon to spread")
    assert laptop.keygen()["unchanged"] == 5


def test_whoever_has_the_old_key_can_then_pardon_and_certify_nothing(laptop):
    mesh = laptop.mesh
    convict_x_and_renew_its_certificate(laptop)
    thief = Laptop(mesh, shutil.copytree(laptop.folder, mesh.folder / "stolen"))
    (laptop.keys / "operator.key").unlink()
    tally("key", "rotate", "--no-passphrase", "--keys", laptop.keys, *laptop.sockets())
    for name in "abc":
        laptop.hand_out_public_key(mesh[name])

    def forgeries():
        return mesh["c"].status()["counters"]["rejects"].get("bad_signature", 0)

    mesh.link("d", "n", 1)  # d still believes the thief, and passes its word on
    thief.new_key("n")
    assert thief.keygen()["changed"] == ["d"]
    so_far = eventually(forgeries, "c to refuse the certificates")
    tally("keygen", "--retire", "x", "--out", thief.keys)
    pardon = (thief.keys / "pardons/x-2.pardon").read_bytes().hex()
    assert "error" in mesh["a"].ask("pardon", pardon=pardon) and mesh["d"].ask("pardon", pardon=pardon) == {}
    eventually(lambda: forgeries() > so_far, "c to refuse the pardon")
    assert mesh["c"].excluded() == VERDICT and len(mesh["c"].status(full=True)["routers"]) == 5

    evidence = pb.Evidence.FromString(laptop.evidence_from("a").read_bytes())
    says = pb.Certificate.FromString(evidence.accusations[0].certificates[0].body)
    says.name = evidence.routers[0] = "b"
    says.serial = int(time.time()) + 100
    stolen = SigningKey(bytes.fromhex((thief.keys / "operator.key").read_text()))
    evidence.accusations[0].certificates[0].CopyFrom(sign(says, stolen))
    (thief.folder / "framed").write_bytes(evidence.SerializeToString())
    assert thief.verifies(thief.folder / "framed") and not laptop.verifies(thief.folder / "framed")


def test_a_conviction_outlives_a_rotation_from_a_folder_that_has_forgotten_its_certificates(laptop):
    mesh = laptop.mesh
    convict_x_and_renew_its_certificate(laptop)
    (laptop.keys / "signed").unlink()  # as in a folder of release 0.1.0
    tally("key", "rotate", "--offline", "--no-convictions", "--keys", laptop.keys)
    for router in mesh:
        laptop.hand_out_public_key(router)
        router.kill()
    mesh["a"].start()
    await_verdict(mesh["a"])
    eventually(lambda: any("convicted:x" in text and "key keep" in text for text in alarms_of(mesh["a"])), "advice")
    evidence = laptop.evidence_from("a")
    assert not laptop.verifies(evidence)
    assert "kept: the certificate of x" in tally("key", "keep", evidence, "--keys", laptop.keys).stdout
    assert laptop.verifies(evidence)


def test_such_a_folder_is_rotated_only_with_the_evidence_and_a_wiped_router_then_gets_it(laptop: Laptop) -> None:
    convict_x_and_renew_its_certificate(laptop)
    for note in laptop.keys.glob("signed*"):
        note.unlink()
    laptop.mesh.description["links"][4]["cost"] = 7
    laptop.keygen()  # so it has some notes again
    before = (laptop.keys / "operator.key").read_bytes()
    rotate = ["key", "rotate", "--offline", "--keys", laptop.keys]
    assert "--no-convictions" in tally(*rotate, check=False).stderr
    assert "is no evidence" in tally(*rotate, "--keep", laptop.folder / "mesh.yaml", check=False).stderr
    assert (laptop.keys / "operator.key").read_bytes() == before
    assert "kept: the certificate of x" in tally(*rotate, "--keep", laptop.evidence_from("b")).stdout
    for router in laptop.mesh:
        laptop.hand_out_public_key(router)
    restart(laptop.mesh["a"], wiped=True)
    assert laptop.mesh["a"].excluded() == VERDICT
    tally(*rotate)


def rotate_without_notes(laptop: Laptop) -> None:
    (laptop.keys / "signed").unlink()
    tally("key", "rotate", "--offline", "--no-convictions", "--keys", laptop.keys)
    for router in laptop.mesh:
        laptop.hand_out_public_key(router)


def test_a_wiped_router_gets_a_conviction_whose_certificate_was_left_out_if_a_later_one_is_kept(laptop: Laptop) -> None:
    convict_x_and_renew_its_certificate(laptop)
    renewed = (laptop.mesh["x"].folder / "router.cert").read_bytes().hex()
    eventually(lambda: renewed in laptop.mesh["b"].ask("signed")["certificates"], "b to learn the certificate")
    rotate_without_notes(laptop)
    restart(laptop.mesh["a"], wiped=True)
    assert laptop.mesh["a"].excluded() == VERDICT
    assert laptop.verifies(laptop.evidence_from("a"))


def wipe_a_after_a_rotation_with_a_gap(laptop: Laptop) -> None:
    """The convict is off and the rest have restarted, so no router has a later certificate of it."""
    convict_x_and_renew_its_certificate(laptop)
    rotate_without_notes(laptop)
    for router in laptop.mesh:
        router.kill()
    for name in "bcd":
        laptop.mesh[name].start()
    wiped = laptop.mesh["a"]
    shutil.rmtree(wiped.state)
    wiped.start()
    eventually(lambda: any("neither seals nor answers: it refused" in text for text in alarms_of(wiped)), "an alarm")
    assert (wiped.status()["state"], wiped.status()["sealed_epoch"]) == ("catching_up", 0)
    assert wiped.status()["seals_from"] == 0


def test_a_wiped_router_does_not_run_without_a_conviction_that_the_rotation_has_left_out(laptop: Laptop) -> None:
    wipe_a_after_a_rotation_with_a_gap(laptop)
    refused = tally("show", "exclusions", laptop.sockets()[0], check=False)
    assert (refused.returncode, refused.stdout) == (3, "") and "a has not caught up" in refused.stderr
    with known_bug("rotation-leaves-a-gap"):
        assert laptop.mesh["a"].excluded() == VERDICT


def test_such_a_router_raises_an_alarm_and_gets_the_conviction_once_the_list_is_mended(laptop: Laptop) -> None:
    wipe_a_after_a_rotation_with_a_gap(laptop)
    wiped = laptop.mesh["a"]
    eventually(lambda: any("refuses a signature" in text for text in alarms_of(wiped)), "an alarm")
    tally("key", "keep", laptop.evidence_from("b"), "--keys", laptop.keys)
    laptop.hand_out_public_key(wiped)
    await_verdict(wiped)


def test_a_router_that_gets_the_new_key_late_then_gets_the_pardon_and_the_order_that_it_refused(laptop: Laptop) -> None:
    mesh, late = laptop.mesh, laptop.mesh["d"]
    convict_x(mesh)
    await_verdict(*mesh)
    tally("key", "rotate", "--keys", laptop.keys, *laptop.sockets())
    for name in "abc":
        laptop.hand_out_public_key(mesh[name])
    sign_at_once(laptop.keys)
    tally("keygen", "--retire", "x", "--out", laptop.keys)
    assert mesh["a"].ask("pardon", pardon=(laptop.keys / "pardons/x-2.pardon").read_bytes().hex()) == {}
    said = tally("avoid", "b", "--keys", laptop.keys, laptop.sockets()[0], check=False)
    assert said.returncode == 3 and "the order is not confirmed at d," in said.stderr
    eventually(lambda: late.status()["counters"]["rejects"].get("bad_signature", 0) >= 2, "d to refuse both")
    laptop.hand_out_public_key(late)
    eventually(lambda: late.excluded() == [] and late.events("ordered"), "d to take both")


@needs_strace
@pytest.mark.parametrize("step", [1, 2, 3, 4])
def test_a_rotation_that_is_killed_and_run_again_keeps_a_passphrase_and_names_the_old_key(
        tmp_path: Path, monkeypatch: pytest.MonkeyPatch, step: int) -> None:
    monkeypatch.chdir(tmp_path)
    Path("words").write_text("open sesame\n")
    monkeypatch.setenv("TALLY_NEW_PASSPHRASE_FILE", "words")
    routers = "routers: [{name: a, address: 192.0.2.1}, {name: b, address: 192.0.2.2}]"
    Path("mesh.yaml").write_text(routers + "\nlinks: [{ends: [a, b]}]\n")
    tally("keygen", "mesh.yaml", "--out", "mesh")
    tally("key", "passphrase")
    killer = ["strace", "-f", "-o", "trace", "-e", f"inject=rename,renameat,renameat2:signal=KILL:when={step}"]
    assert subprocess.run([*killer, BIN / "tally", "key", "rotate", "--offline"]).returncode == -9
    assert "delete mesh/operator.key.retired-1" in tally("key", "rotate", "--offline").stdout
    assert Path("mesh/operator.key").read_text().startswith("locked-1")


def test_a_new_edge_changes_only_its_neighbour_and_the_others_learn_its_prefixes(laptop):
    mesh = laptop.mesh
    mesh.link("d", "n", 1)
    laptop.new_key("n")
    told = laptop.keygen()
    assert (told["new"], told["changed"]) == (["n"], ["d"])
    for address, source in ((mesh["n"].address, mesh["a"].address), (mesh["n"].address6, mesh["a"].address6)):
        ping = f"ping -c 1 -W 1 -I {source} {address}"
        eventually(lambda: " 0% packet loss" in mesh["a"].host.run(ping, check=False), "an answer from n")

    def is_routed():
        return "tally0" in mesh["a"].host.run(f"ip route show {mesh['n'].prefixes[0]}")

    mesh["n"].kill()
    eventually(lambda: mesh["a"].status()["reachable_routers"] == 5, "a to miss n")
    assert is_routed()
    del mesh.description["routers"][-1], mesh.description["links"][-1]
    assert "a" in laptop.keygen()["changed"]
    eventually(lambda: not is_routed(), "a to forget the prefix")
