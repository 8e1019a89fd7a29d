"""A pardon or a new operator's key is done only once every router has signed that it has it."""
import json
import shutil
import signal
from pathlib import Path

from labs import pardon_but_for, tally, wait_until
from plain_mesh import ask
from small_mesh import SmallMesh, mesh  # noqa: F401


def test_a_pardon_names_the_routers_that_it_has_not_reached(mesh: SmallMesh) -> None:
    mesh.plant("x")
    mesh.await_blame("convicted:x", at="abcdey")
    mesh.processes["y"].send_signal(signal.SIGSTOP)  # e hangs off it
    said = tally("pardon", "x", "--keys", mesh.keys, *mesh.sockets("d"), check=False)
    assert said.returncode == 3 and "not confirmed at e and y: there the old key of x may still live" in said.stderr
    assert "x is pardoned: its old key is dead" not in said.stdout and "It rejoins with its new key" in said.stdout
    again = ["pardon", "--file", mesh.keys / "pardons/x-2.pardon", "--despite-partition"]
    said = tally(*again, *mesh.sockets(*"de"), check=False)
    assert said.returncode == 3 and "not confirmed at y:" in said.stderr
    mesh.processes["y"].send_signal(signal.SIGCONT)
    wait_until(lambda: tally(*again, *mesh.sockets("d"), check=False).returncode == 0)
    assert not mesh.blamed("y")


def test_a_pardon_can_be_checked_after_the_router_has_its_new_key(mesh: SmallMesh) -> None:
    mesh.plant("x")
    mesh.await_blame("convicted:x")
    mesh.kill("e")
    pardon_but_for("e", "x", "--keys", mesh.keys, *mesh.sockets("d"))
    mesh.install("x")
    wait_until(lambda: all(one["generation"] == 2 for one in ask(mesh.socket("d"), "status", full=True)["routers"]
                           if one["name"] == "x"))
    again = ["--file", mesh.keys / "pardons/x-2.pardon", *mesh.sockets("d")]
    assert "has killed" not in pardon_but_for("e", *again).stderr
    mesh.start("e")
    mesh.await_running("e")
    assert "has killed the earlier keys at every router" in tally("pardon", *again, check=False).stderr


def test_a_router_that_only_says_that_it_took_a_pardon_does_not_confirm_it(mesh: SmallMesh) -> None:
    ruling = json.loads(tally("keygen", "--lift", "x", "--out", mesh.keys, "--json").stdout)["pardon"]
    swallows = mesh.liar("a", lambda request, reply: None)
    swallows.RequestHandlerClass = swallowing_pardons(mesh, swallows.RequestHandlerClass)
    said = tally("pardon", "--file", ruling, *mesh.sockets(swallows), check=False)
    assert said.returncode == 3 and "not confirmed at a, b, c, d, e, x and y:" in said.stderr
    tally("pardon", "--file", ruling, *mesh.sockets("c"))


def test_despite_a_partition_a_pardon_has_time_to_spread(mesh: SmallMesh) -> None:
    """It leaves a only once the routers have been asked for it twice."""
    ruling = json.loads(tally("keygen", "--lift", "x", "--out", mesh.keys, "--json").stdout)["pardon"]
    polls = []
    slow = mesh.liar("a", lambda request, reply: None)

    class Late(slow.RequestHandlerClass):
        def handle(self) -> None:
            request = json.loads(self.rfile.readline())
            reply = {} if request["command"] == "pardon" else ask(mesh.socket("a"), **request)
            self.wfile.write(json.dumps(reply).encode() + b"\n")
            if any(item.startswith("record:") for item in request.get("items", [])):
                polls.append(request)
                if len(polls) == 2:
                    ask(mesh.socket("a"), "pardon", pardon=Path(ruling).read_bytes().hex())

    slow.RequestHandlerClass = Late
    tally("pardon", "--file", ruling, "--despite-partition", *mesh.sockets(slow))


def swallowing_pardons(mesh: SmallMesh, handler: type) -> type:
    class Swallowing(handler):
        def handle(self) -> None:
            request = json.loads(self.rfile.readline())
            reply = {} if request["command"] == "pardon" else ask(mesh.socket("a"), **request)
            self.wfile.write(json.dumps(reply).encode() + b"\n")

    return Swallowing


def hand_out(mesh: SmallMesh, names: str) -> None:
    for name in names:
        shutil.copy(mesh.keys / "operator.pub", mesh.folder / name)
        assert ask(mesh.socket(name), "reload") == {}


def test_after_a_rotation_the_folder_signs_nothing_until_every_router_has_the_key(mesh: SmallMesh) -> None:
    mesh.plant("x")
    mesh.await_blame("convicted:x", at="abcdey")
    tally("key", "rotate", *mesh.sockets(*"abc"))
    hand_out(mesh, "abcd")
    notes = (mesh.keys / "signed").read_text()
    for words in (["key", "confirm"], ["avoid", "b"], ["pardon", "x"]):
        said = tally(*words, *mesh.sockets("a"), check=False)
        assert said.returncode == 3 and "the operator's new key is not confirmed at e and y," in said.stderr, words
    for words in (["keygen", "--replace", "d", "--out", mesh.keys], ["avoid", "b", "--out", mesh.folder / "order"]):
        said = tally(*words, check=False)
        assert said.returncode == 2 and "tally key confirm" in said.stderr, words
    assert (mesh.keys / "signed").read_text() == notes
    hand_out(mesh, "ey")  # the convict has no say
    tally("avoid", "b", *mesh.sockets("a"))
    tally("keygen", "--replace", "d", "--out", mesh.keys)


def test_the_operator_may_sign_although_a_router_lacks_the_key(mesh: SmallMesh) -> None:
    tally("key", "rotate", *mesh.sockets(*"abc"))
    hand_out(mesh, "abcdxy")
    mesh.kill("e")
    assert "not confirmed at e," in tally("key", "confirm", *mesh.sockets("a"), check=False).stderr
    tally("key", "confirm", "--despite-partition")
    tally("avoid", "b", "--out", mesh.folder / "order")


def test_routers_that_lack_the_new_key_wait_once_they_refuse_a_pardon(mesh: SmallMesh) -> None:
    """It comes only from a, so only the old key's signature tells them that it is no forgery."""
    assert "retirement" not in tally("key", "rotate", *mesh.sockets(*"abc")).stdout
    hand_out(mesh, "a")
    tally("key", "confirm", "--despite-partition")
    assert [mesh.status(name)["state"] for name in "bcdexy"] == ["running"] * 6
    ruling = json.loads(tally("keygen", "--lift", "x", "--out", mesh.keys, "--json").stdout)["pardon"]
    assert ask(mesh.socket("a"), "pardon", pardon=Path(ruling).read_bytes().hex()) == {}
    wait_until(lambda: all(mesh.status(name)["state"] == "catching_up" for name in "bcdexy"))
    hand_out(mesh, "bcdexy")
    wait_until(lambda: all(mesh.status(name)["state"] == "running" for name in "abcdey"))
