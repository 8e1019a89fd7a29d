"""A poll of the mesh that must wait for its turn is not taken for a partition."""
from labs import tally
from plain_mesh import ask
from small_mesh import SmallMesh, mesh  # noqa: F401 (a fixture)


def test_another_tools_poll_at_the_same_router_does_not_spoil_a_pardon(mesh: SmallMesh):  # noqa: F811
    def poll_too(request, _reply):
        if request["command"] == "muster":
            ask(mesh.socket("a"), "muster", call=7)

    tally("keygen", "--retire", "e", "--out", mesh.keys)
    done = tally("pardon", "--file", mesh.keys / "pardons/e-2.pardon", *mesh.sockets(mesh.liar("a", poll_too)))
    assert "e is pardoned" in done.stdout
