"""What must not sway `tally pardon`: one router's unsigned word, or a plan that no router has been given."""
import pytest
import small_mesh
from labs import tally, wait_until
from small_mesh import Signer, mesh, pb  # noqa: F401


def test_a_pardon_that_nobody_signed_does_not_make_the_real_one_a_failure(mesh):
    mesh.plant("x")
    mesh.await_blame("convicted:x")
    made_up = pb.Signed(body=pb.Pardon(router=Signer(mesh.folder / "x").id, generation=9).SerializeToString())

    def edit(request, reply):
        if request["command"] == "credentials":
            reply["pardons"].append(made_up.SerializeToString().hex())

    result = tally("pardon", "x", *mesh.sockets(*"abcd", mesh.liar("x", edit)), check=False)
    mesh.await_blame()
    assert result.returncode == 0 and "x is pardoned" in result.stdout, result.stderr


@pytest.mark.parametrize("asked", ["abc", "a"])
def test_a_pardon_waits_for_a_site_behind_its_router_that_only_the_mesh_file_has_split(monkeypatch, request, asked):
    monkeypatch.setattr(small_mesh, "LINKS", ["ab", "bc", "ca", "ax", "xp", "pq", "qr"])
    monkeypatch.setattr(small_mesh, "NAMES", "abcxpqr")
    mesh = request.getfixturevalue("mesh")
    for name in "xpqrabc":
        mesh.kill(name)
    for name in "abc":
        mesh.start(name)
    wait_until(lambda: all(mesh.status(name)["state"] == "running" and mesh.status(name)["links_up"] == 3 for name in "abc"))
    file = mesh.folder / "mesh.yaml"
    file.write_text(file.read_text().replace('["p", "q"]', '["b", "q"]'))
    tally("keygen", file, "--out", mesh.keys)
    tally("keygen", "--replace", "x", "--out", mesh.keys)
    result = tally("pardon", "--file", mesh.keys / "pardons/x-2.pardon", *mesh.sockets(*asked), check=False)
    assert "out of touch" in result.stderr
