"""Five plain routers, of which one can be convicted."""
import contextlib
import sqlite3
import sys
import time

import pytest
from nacl.signing import SigningKey
from namespaces import eventually
from plain_mesh import ROOT, Mesh

sys.path.insert(0, str(ROOT / "tests" / "checker"))
from forge import SUBJECT, pb, sign

VERDICT = ["convicted:x"]


@pytest.fixture
def mesh(tmp_path):
    """From a to c the way is through x, or else b. d hangs off c."""
    with Mesh(tmp_path, {"a-x": 1, "x-c": 1, "a-b": 2, "b-c": 2, "c-d": 1}) as mesh:
        yield mesh
        assert {event["id"] for router in mesh for event in router.events("excluded")} == set(VERDICT)


def convict_x(mesh):
    """tallyd holds no attacker. So x's key signs figures that do not add up, and x restarts with them in its ledger."""
    x = mesh["x"]
    certificate = pb.Signed.FromString((x.folder / "router.cert").read_bytes())
    number = pb.Certificate.FromString(certificate.body).id
    key = SigningKey(bytes.fromhex((x.folder / "router.key").read_text()))
    confession = sign(pb.Statement(signer=number, generation=1, boot=1, subject=SUBJECT, took=1), key)
    accusation = pb.Accusation(statements=[confession], certificates=[certificate])
    record = pb.Record(accusation=accusation, epoch=int(time.time()) + 5)
    x.kill()
    with contextlib.closing(sqlite3.connect(x.state / "store.db")) as store, store:
        store.execute("CREATE TABLE IF NOT EXISTS entries (key BLOB PRIMARY KEY, value BLOB NOT NULL)")
        store.execute("INSERT INTO entries VALUES (?, ?)", (b"accusation/%d.1" % number, record.SerializeToString()))
    x.start()


def await_verdict(*routers):
    for router in routers:
        eventually(lambda: router.excluded() == VERDICT, f"{router.name} to hold the verdict")
