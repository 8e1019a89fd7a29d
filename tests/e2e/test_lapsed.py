"""A conviction that loses a witness is lapsed: alarmed, shown and avoided until the operator names it."""
import json
import shutil
import subprocess
from pathlib import Path

from labs import BIN, pardon_but_for, tally, wait_until
from plain_mesh import ask
from small_mesh import SmallMesh, mesh, pb  # noqa: F401
from test_proven_blame import view_of


def convict_y(mesh: SmallMesh) -> None:
    mesh.plant("ay", "by", "xy")
    mesh.await_blame("convicted:y", at="abcdex")


def await_lapsed(mesh: SmallMesh, *ids: str) -> None:
    wait_until(lambda: all([one["id"] for one in mesh.status(name)["lapsed"]] == list(ids) for name in "abcd"))


def pardon_x_without_knowing_of_y(mesh: SmallMesh) -> None:
    tally("keygen", "--replace", "x", "--out", mesh.keys)
    ask(mesh.socket("d"), "pardon", pardon=(mesh.keys / "pardons/x-2.pardon").read_bytes().hex())


def raise_f(mesh: SmallMesh, *options: str) -> "subprocess.CompletedProcess[str]":
    file = mesh.folder / "mesh.yaml"
    file.write_text(json.dumps(json.loads(file.read_text()) | {"protocol": {"max_compromised": 3}}))
    return tally("keygen", file, "--out", mesh.keys, *options, check=False)


def ruling_of(mesh: SmallMesh) -> Path:
    (file,) = mesh.keys.glob("pardons/convictions.*.pardon")
    return file


def verify_y(mesh: SmallMesh) -> int:
    file = mesh.folder / "d/evidence/convicted_y.evidence"
    return subprocess.run([BIN / "tally-verify", "--key", mesh.keys / "operator.pub", file], check=False).returncode


def test_a_conviction_that_a_pardon_lifts_unawares_is_shown_everywhere_until_it_is_upheld(mesh: SmallMesh) -> None:
    convict_y(mesh)
    pardon_x_without_knowing_of_y(mesh)
    await_lapsed(mesh, "lapsed:y")
    mesh.kill("c")
    mesh.start("c")
    await_lapsed(mesh, "lapsed:y")
    wait_until(lambda: (mesh.folder / "c/events.jsonl").read_text().count("y is lapsed") == 2)
    asked = mesh.sockets(*"abd")
    # Until the links of c are back, these reach at most half of the mesh, and say so with status 3.
    wait_until(lambda: tally("explain", *asked, check=False).returncode == 0)
    assert "tally pardon --uphold y" in " ".join(tally("explain", *asked).stdout.split())
    assert json.loads(tally("explain", "y", "--json", *asked).stdout)["lapsed"][0]["holders"] == ["a", "b", "d"]
    assert "lapsed:y" in tally("show", "exclusions", *asked).stdout
    assert any(notice.startswith("y is lapsed at a, b and d") for notice in view_of(asked)["notices"])

    assert tally("pardon", "--uphold", "c", *asked, check=False).returncode == 2, "c was never convicted"
    tally("pardon", "--uphold", "y", *asked)
    mesh.await_blame("convicted:y")
    await_lapsed(mesh)
    wait_until(lambda: verify_y(mesh) == 0)


def test_a_higher_f_needs_the_operators_word_and_what_it_lifts_is_lapsed_until_that_is_signed(mesh: SmallMesh) -> None:
    convict_y(mesh)
    before = (mesh.keys / "routers/a/router.cert").read_bytes()
    refused = raise_f(mesh)
    assert refused.returncode == 2 and "--no-convictions" in refused.stderr
    assert (mesh.keys / "routers/a/router.cert").read_bytes() == before
    assert raise_f(mesh, "--no-convictions").returncode == 0
    mesh.install("a")
    await_lapsed(mesh, "lapsed:y")
    tally("pardon", "--lift", "y", *mesh.sockets("d"))
    await_lapsed(mesh)
    mesh.await_blame("accused:a:y", "accused:b:y", "accused:x:y")


def test_a_conviction_that_falls_as_its_router_starts_lasted_until_then(mesh: SmallMesh) -> None:
    convict_y(mesh)
    assert raise_f(mesh, "--no-convictions").returncode == 0
    stopped = mesh.status("a")["mesh_time"]
    mesh.install("a")
    await_lapsed(mesh, "lapsed:y")
    wait_until(lambda: mesh.status("a")["state"] == "running")
    told = json.loads(tally("explain", "--json", *mesh.sockets("a"), check=False).stdout)["verdicts"]
    [story] = [one for one in told if one["id"] == "convicted:y"]
    assert story["from"] < stopped < story["until"] and story["may_have_ended_earlier"]


def test_a_conviction_that_keygen_upholds_outlasts_the_higher_f(mesh: SmallMesh) -> None:
    convict_y(mesh)
    assert raise_f(mesh, "--uphold", "y", "--lift", "y").returncode == 2
    assert raise_f(mesh, "--uphold", "y").returncode == 0
    tally("pardon", "--file", ruling_of(mesh), *mesh.sockets("a"))
    mesh.install("a")
    wait_until(lambda: "max_compromised is now 3" in (mesh.folder / "d/events.jsonl").read_text())
    mesh.await_blame("convicted:y")
    await_lapsed(mesh)


def test_a_pardon_that_lifts_a_conviction_by_name_leaves_nothing_lapsed(mesh: SmallMesh) -> None:
    convict_y(mesh)
    tally("keygen", "--replace", "x", "--lift", "y", "--out", mesh.keys)
    tally("pardon", "--file", mesh.keys / "pardons/x-2.pardon", *mesh.sockets("d"))
    mesh.await_blame("accused:a:y", "accused:b:y")
    await_lapsed(mesh)
    assert "lapsed" not in (mesh.folder / "d/events.jsonl").read_text()


def test_a_lifting_covers_no_later_conviction_although_that_is_dated_back(mesh: SmallMesh) -> None:
    tally("keygen", "--lift", "y", "--out", mesh.keys)
    tally("pardon", "--file", ruling_of(mesh), *mesh.sockets("a"))
    lifting = pb.Pardon.FromString(pb.Signed.FromString(ruling_of(mesh).read_bytes()).body)
    held_by = max(lifting.epoch, mesh.status("a")["mesh_time"])
    wait_until(lambda: all((mesh.status(name)["sealed_epoch"] or 0) > held_by for name in "abcd"))
    mesh.plant("ay", "by", "xy", ahead_s=-600)
    mesh.await_blame("convicted:y")
    pardon_x_without_knowing_of_y(mesh)
    await_lapsed(mesh, "lapsed:y")


def test_the_evidence_of_a_pardoned_convict_stays_valid_when_a_witness_gets_a_new_key(mesh: SmallMesh) -> None:
    convict_y(mesh)
    pardon_but_for("e", "y", *mesh.sockets("d"))
    pardon_x_without_knowing_of_y(mesh)
    wait_until(lambda: len(list(mesh.folder.glob("d/evidence/.pardons/*.pardon"))) == 2)
    assert verify_y(mesh) == 0


def test_a_router_with_an_empty_disk_and_too_few_neighbours_convicts_once_it_is_resumed(mesh: SmallMesh) -> None:
    """b hears only a and c. Of those that could vouch, c and d are too few, and e is behind y."""
    convict_y(mesh)
    for name in "yb":
        mesh.kill(name)
    shutil.rmtree(mesh.folder / "b/state")
    mesh.start("b")
    wait_until(lambda: mesh.status("b")["waits_for"] == ["y"] and mesh.status("b")["reachable_routers"] == 5)
    assert mesh.status("b")["state"] == "catching_up" and "convicted:y" not in mesh.blamed("b")
    mesh.resume("b")
    mesh.await_blame("convicted:y")
