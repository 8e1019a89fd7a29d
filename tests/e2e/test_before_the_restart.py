"""The package is installed, and the routers still answer as 0.2.0 did: with some fields fewer."""
from typing import Any

import pytest
from labs import tally
from small_mesh import Signer, SmallMesh, forge, mesh, pb  # noqa: F401
from test_proven_blame import answer, keep_only_the_public_key

Json = dict[str, Any]


def test_a_conviction_is_proven_by_routers_that_do_not_say_of_which_key(
        mesh: SmallMesh, monkeypatch: pytest.MonkeyPatch) -> None:
    def without_generations(request: Json, reply: Json) -> None:
        for one in reply.get("answers", []):
            says = pb.Holding.FromString(pb.Signed.FromString(bytes.fromhex(one["holding"])).body)
            del says.generations[:]
            name = pb.Certificate.FromString(pb.Signed.FromString(bytes.fromhex(one["certificate"])).body).name
            one["holding"] = forge.sign(says, Signer(mesh.folder / name).key).SerializeToString().hex()

    mesh.plant("x")
    mesh.await_blame("convicted:x", at="abcdey")
    keep_only_the_public_key(mesh, monkeypatch)
    told = answer("explain", *mesh.sockets(mesh.liar("a", without_generations)))
    assert [one["verdict"] for one in told["verdicts"]] == ["convicted"]


def test_counts_are_read_from_a_router_that_does_not_list_its_gaps(mesh: SmallMesh) -> None:
    def without_gaps(request: Json, reply: Json) -> None:
        reply.pop("gaps", None)

    said = tally("explain", "--customer", "acme", *mesh.sockets(mesh.liar("a", without_gaps)), check=False)
    assert "have none of it" in said.stdout, said.stderr
