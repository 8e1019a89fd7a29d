"""Where too few routers are asked to outvote the liars, `lossy` and `unstable` go by what is signed."""
import contextlib
import sqlite3
import time

from labs import wait_until
from nacl.signing import SigningKey
from plain_mesh import ask
from small_mesh import Signer, forge, mesh, pb  # noqa: F401
from test_proven_blame import answer, told, verdict
from test_weighed_words import links


def declaration(mesh, ends, epoch, key=None):
    """That the link is lossy. With one end only, that this is lifted."""
    signers = [Signer(mesh.folder / name) for name in ends]
    says = pb.Declaration(segment=[one.id for one in signers], generation=1, epoch=epoch,
                          state=pb.Declaration.LOSSY if len(ends) > 1 else pb.Declaration.FREE, reason="it loses packets")
    declared = pb.Record.Declared(declaration=forge.sign(says, key or signers[0].key), certificates=[one.certificate for one in signers])
    return pb.Record(declared=declared)


def plant(mesh, record):
    """Its author is off, so it stays as it is."""
    says = pb.Declaration.FromString(record.declared.declaration.body)
    key = f"slot/{says.segment[0]}.1/0/{says.epoch:08x}{forge.sha256(record.declared.declaration.body).hexdigest()[:32]}"
    mesh.kill("d")
    with contextlib.closing(sqlite3.connect(mesh.folder / "d/state/store.db")) as store, store:
        store.execute("INSERT INTO entries VALUES (?, ?)", (key.encode(), record.SerializeToString()))
    mesh.start("d")
    shown = ["lossy:e:y"] * (len(says.segment) > 1)
    wait_until(lambda: all([one["id"] for one in mesh.status(name)["exclusions"]] == shown for name in "abc"))


def two_liars_and_c(mesh, state, records):
    def edit(request, reply):
        if request["command"] == "status":
            reply["exclusions"] = [verdict(f"{state}:e:y")] * (state != "down")
        for link in reply.get("links", []):
            link["state"] = state if "e" in link["ends"] else link["state"]
        if request["command"] == "declarations":
            reply["records"] = [one.SerializeToString().hex() for one in records]

    return [*(mesh.liar(name, edit) for name in "ab"), "c"]


def shown(mesh, asked):
    stories = answer("explain", *mesh.sockets(*asked))["verdicts"]
    return dict(links(mesh, *asked))["ey"], [one["id"] for one in stories if not one["doubtful"] and not one["until"]]


def test_one_correct_router_is_enough_for_a_verdict_without_blame(mesh):
    mesh.kill("e")
    wait_until(lambda: all(dict(links(mesh, name))["ey"] == "down" for name in "abc"))
    epoch = int(time.time()) - 60
    lossy = declaration(mesh, "ey", epoch)
    for made_up in ([], [declaration(mesh, "ey", epoch, SigningKey.generate())]):
        assert shown(mesh, two_liars_and_c(mesh, "lossy", made_up)) == ("down", [])
    plant(mesh, lossy)
    for state in ("down", "unstable", "lossy"):
        assert shown(mesh, two_liars_and_c(mesh, state, [])) == ("lossy", ["lossy:e:y"])
    [row] = answer("show", "exclusions", *mesh.sockets(*two_liars_and_c(mesh, "lossy", [])))["exclusions"]
    assert (row["epoch"], row["detail"]) == (epoch, "e says: it loses packets")
    plant(mesh, declaration(mesh, "e", epoch + 50))
    assert shown(mesh, two_liars_and_c(mesh, "lossy", [lossy])) == ("down", [])


def test_a_date_is_called_disputed_if_the_liars_may_be_most(mesh):
    mesh.plant("x")
    mesh.await_blame("convicted:x", at="abcdy")

    def backdate(_, reply):
        for one in reply.get("events", []) + reply.get("exclusions", []):
            one.update(t=1000, epoch=1000)
        for one in reply.get("dates", []):
            one["from"]["at"] = 1000

    liars = [mesh.liar(name, backdate) for name in "ab"]
    [logged] = [one["from"]["at"] for one in ask(mesh.socket("c"), "events", dates=True)["dates"]]
    [story] = answer("explain", *mesh.sockets(*liars, "c"))["verdicts"]
    assert story["disputed_dates"] == [1000, logged]
    assert "Since Disputed" in told("explain", *mesh.sockets(*liars, "c"))
    assert "Disputed" not in told("explain", *mesh.sockets(*liars, *"cdy"))
