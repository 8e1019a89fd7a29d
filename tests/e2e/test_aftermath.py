"""The operator's commands, on routers that were paused, have bad links, or are removed."""
import contextlib
import json
import re
import signal
import socket
import sqlite3
import time

from labs import tally, wait_until
from small_mesh import LINKS, Signer, forge, mesh, pb  # noqa: F401


def declare_lossy(mesh, author, neighbors):
    """The author restarts with its verdicts on the links to these."""
    mesh.kill(author)
    with contextlib.closing(sqlite3.connect(mesh.folder / author / "state/store.db")) as store, store:
        store.execute("CREATE TABLE IF NOT EXISTS entries (key BLOB PRIMARY KEY, value BLOB NOT NULL)")
        for slot, neighbor in enumerate(neighbors):
            ends = [Signer(mesh.folder / name) for name in (author, neighbor)]
            says = pb.Declaration(segment=[one.id for one in ends], generation=1, slot=slot, epoch=int(time.time()) + 4, state="LOSSY")
            signed = forge.sign(says, ends[0].key)
            record = pb.Record(declared={"declaration": signed, "certificates": [one.certificate for one in ends]})
            key = f"slot/{ends[0].id}.1/{slot}/{says.epoch:08x}{forge.sha256(signed.body).hexdigest()[:32]}"
            store.execute("INSERT INTO entries VALUES (?, ?)", (key.encode(), record.SerializeToString()))
    mesh.start(author)
    wait_until(lambda: len(lossy(mesh, "b")) == len(neighbors) and mesh.status(author)["links_up"] == len(LINKS))


def lossy(mesh, name):
    return [one["id"] for one in mesh.status(name)["exclusions"] if one["verdict"] == "lossy"]


def test_a_question_that_has_waited_out_a_pause_gets_no_old_answer(mesh):
    mesh.processes["d"].send_signal(signal.SIGSTOP)
    wait_until(lambda: mesh.status("a")["reachable_routers"] == 6)
    mesh.plant("e")
    mesh.await_blame("convicted:e", at="ac")
    with socket.socket(socket.AF_UNIX) as early, contextlib.chdir(mesh.folder):
        early.connect("d/control.sock")
        early.sendall(b'{"command": "status"}\n')
        mesh.processes["d"].send_signal(signal.SIGCONT)
        status = json.loads(early.makefile().readline())
    assert status["state"] == "catching_up" or "convicted:e" in [one["id"] for one in status["exclusions"]]
    wait_until(lambda: mesh.status("d")["state"] == "running")
    assert mesh.blamed("d") == {"convicted:e"}


def test_a_pardon_upholds_what_a_router_has_missed_while_its_clock_stood_still(mesh):
    mesh.plant("ay", "by", "xy")
    mesh.await_blame("convicted:y", at="abcdex")
    mesh.plant("x")
    mesh.await_blame("convicted:x", "convicted:y")
    answered = []

    def learn_only_by_asking(_, reply):
        answered.append(reply.get("answered"))
        for key in {"exclusions", "events"} & set(reply):
            reply[key] = [one for one in reply[key] if one.get("id") != "convicted:y" or any(answered)]

    tally("pardon", "x", "--keys", mesh.keys, *mesh.sockets(mesh.liar("d", learn_only_by_asking)))
    mesh.await_blame("convicted:y")


def test_a_pardon_takes_lossy_links_that_are_up_for_no_partition(mesh):
    declare_lossy(mesh, "d", "ac")
    tally("keygen", "--replace", "e", "--out", mesh.keys)
    tally("pardon", "--file", mesh.keys / "pardons/e-2.pardon", *mesh.sockets("d"))


def test_the_verdicts_of_a_removed_router_end_by_the_commands_that_keygen_prints(mesh):
    declare_lossy(mesh, "e", "y")
    mesh.kill("e")
    plan = json.loads((mesh.folder / "mesh.yaml").read_text())
    plan["routers"] = [one for one in plan["routers"] if one["name"] != "e"]
    plan["links"] = [one for one in plan["links"] if "e" not in one["ends"]]
    (mesh.folder / "mesh.yaml").write_text(json.dumps(plan))
    said = tally("keygen", mesh.folder / "mesh.yaml", "--out", mesh.keys).stdout
    mesh.install("y")
    said = tally(*re.search("`tally (keygen --retire .*?)`", said)[1].split()).stdout
    wait_until(lambda: mesh.status("d")["reachable_routers"] == 6)
    tally(*re.search("tally (pardon .*)", said)[1].split(), *mesh.sockets("d"))
    wait_until(lambda: not any(lossy(mesh, name) for name in "abcdxy"))
