"""`tally diff` names just the routers that a roll-out has missed, by asking plain routers."""
import contextlib
import json
import shutil
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from known_mesh import Json, KnownMesh
from labs import tally, wait_until
from namespaces import needs_root
from plain_mesh import Mesh, ask


@pytest.fixture
def mesh(tmp_path_factory: pytest.TempPathFactory, monkeypatch: pytest.MonkeyPatch) -> Iterator[KnownMesh]:
    with contextlib.closing(KnownMesh(tmp_path_factory.mktemp("m"), 7)) as made:
        monkeypatch.setenv("TALLY_KEYS", str(made.keys))
        monkeypatch.setenv("TALLY_NOC_KEY", str(made.desk / "noc.key"))
        yield made


def diff(folder: Path, *options: str | Path, unknown: str = "") -> Json:
    """Asks again while a busy machine makes routers late, other than those that are to be `unknown`."""
    answers: list[Json] = []

    def is_timely() -> bool:
        said = tally("diff", folder / "mesh.yaml", "--json", *options, check=False)
        assert said.returncode in (0, 1, 3), said.stderr
        answers.append({**json.loads(said.stdout or "{}"), "exit": said.returncode})
        return "unknown" in answers[-1] and set(answers[-1]["unknown"]) <= set(unknown)

    wait_until(is_timely)
    assert answers[-1]["unknown"] == list(unknown)
    return answers[-1]


def items(answer: Json, router: str) -> dict[str, tuple[list[str], list[str]]]:
    [row] = [row for row in answer["routers"] if row["router"] == router]
    return {one["item"]: (one["runs"], one["wanted"]) for one in row["differences"]}


def edit(mesh: KnownMesh, change: Callable[[Json], object]) -> None:
    description = json.loads((mesh.folder / "mesh.yaml").read_text())
    change(description)
    (mesh.folder / "mesh.yaml").write_text(json.dumps(description))


def keygen(mesh: KnownMesh) -> None:
    tally("keygen", mesh.folder / "mesh.yaml", "--out", mesh.keys)


def copy_out(mesh: KnownMesh, name: str) -> None:
    shutil.copytree(mesh.keys / "routers" / name, mesh.folder / name, dirs_exist_ok=True)


def roll_out(mesh: KnownMesh, name: str) -> None:
    copy_out(mesh, name)
    assert ask(mesh.socket(name), "reload") == {}


def test_each_step_of_a_roll_out_shows_until_the_last_router_has_reloaded(mesh: KnownMesh) -> None:
    answer = diff(mesh.folder)
    assert (answer["exit"], answer["equal"]) == (0, mesh.names)
    edit(mesh, lambda description: description["links"][0].update(cost=90))
    files = {path: path.read_bytes() for path in mesh.keys.rglob("*") if path.is_file()}
    answer = diff(mesh.folder)
    assert (answer["exit"], answer["differs"], answer["unwritten"]) == (1, ["a", "b"], ["a", "b"])
    assert files == {path: path.read_bytes() for path in mesh.keys.rglob("*") if path.is_file()}
    keygen(mesh)
    roll_out(mesh, "a")
    copy_out(mesh, "b")  # but it does not run them yet
    answer = diff(mesh.folder)
    assert (answer["exit"], answer["differs"], answer["unwritten"]) == (1, ["b"], [])
    assert set(items(answer, "b")) == {"link a cost", "serial"} and items(answer, "b")["link a cost"][1] == ["90"]
    wait_until(lambda: "6 of 7 routers run" in tally("diff", mesh.folder / "mesh.yaml", check=False).stdout)
    assert diff(mesh.folder, "--router", "a")["exit"] == 0
    roll_out(mesh, "b")
    assert diff(mesh.folder)["exit"] == 0


def test_settings_are_compared_by_meaning_and_a_refused_reload_leaves_a_router_behind(mesh: KnownMesh) -> None:
    file = mesh.folder / "c/tallyd.yaml"
    file.write_bytes(b"# managed by a playbook\r\n" + file.read_bytes().replace(b"\n", b"\r\n"))
    assert ask(mesh.socket("c"), "reload") == {}
    assert diff(mesh.folder)["exit"] == 0
    edit(mesh, lambda description: description["settings"].update(customers={"acme": ["10.1.7.0/24"]}))
    edit(mesh, lambda description: description["routers"][3]["settings"].update(dscp=46))
    keygen(mesh)
    for name in "abcxy":
        roll_out(mesh, name)
    copy_out(mesh, "d")
    assert "restart" in ask(mesh.socket("d"), "reload")["error"]
    answer = diff(mesh.folder, *mesh.sockets(*mesh.names))
    assert answer["differs"] == ["d", "e"]
    assert items(answer, "d") == {"customers acme": ([], ["10.1.7.0/24"]), "dscp": (["0"], ["46"])}


def test_a_router_that_is_dead_paused_convicted_or_not_asked_is_never_equal(mesh: KnownMesh) -> None:
    answer = diff(mesh.folder, *mesh.sockets("a"), unknown="bcdexy")
    assert (answer["exit"], answer["equal"]) == (3, ["a"])
    mesh.convict("x")
    mesh.await_blame("convicted:x")
    assert diff(mesh.folder, unknown="x")["exit"] == 3
    mesh.kill("d")
    mesh.pause("e")
    answer = diff(mesh.folder, unknown="dex")
    assert (answer["exit"], answer["equal"], answer["differs"]) == (3, list("abcy"), [])


def test_a_new_key_a_new_router_and_a_removed_one_show(mesh: KnownMesh) -> None:
    def replace_e_by_z(description: Json) -> None:
        description["routers"][mesh.names.index("e")]["name"] = "z"
        description["links"][-1]["ends"] = ["z", "y"]

    tally("keygen", "--replace", "d", "--out", mesh.keys)
    edit(mesh, replace_e_by_z)
    answer = diff(mesh.folder, *mesh.sockets(*mesh.names), unknown="z")
    assert (answer["differs"], answer["unlisted"]) == (["d", "y"], ["e"])
    assert items(answer, "d")["generation"] == (["1"], ["2"]) and items(answer, "y")["links"] == (["e"], ["z"])


def test_a_liar_can_misstate_no_files_but_its_own(mesh: KnownMesh) -> None:
    stale = ask(mesh.socket("b"), "files")
    edit(mesh, lambda description: description["links"][0].update(cost=90))
    keygen(mesh)
    for name in "ab":
        roll_out(mesh, name)

    def gives_files(files: Json) -> Callable[[Json, Json], None]:
        return lambda request, reply: reply.update(files if request["command"] == "files" else {})

    def calls_itself_b(request: Json, reply: Json) -> None:
        gives_files(stale)(request, reply)
        reply.update({"status": {"name": "b"}, "prove_name": {"certificate": stale["certificate"]}}
                     .get(request["command"], {}))

    others = mesh.sockets(*"abdexy")
    socket, mesh_file = mesh.lie("c", gives_files(stale))
    assert diff(mesh.folder, *others, f"--socket={socket}")["differs"] == ["c"]
    assert diff(mesh.folder, f"--mesh={mesh_file}")["differs"] == ["c"]
    answer = diff(mesh.folder, *mesh.sockets("a", mesh.liar("c", calls_itself_b)), unknown="bcdexy")
    assert (answer["differs"], answer["unlisted"]) == ([], [])
    for nonsense in ({"certificate": "zz"}, {"certificate": ""}, {"settings": 7}, {"folder": None}):
        liar = mesh.liar("c", gives_files(nonsense))
        assert diff(mesh.folder, *others, *mesh.sockets(liar), unknown="c")["exit"] == 3
    endless = {"settings": "".join(f"\x1b[2J{n}: {'x' * 1000}\n" for n in range(1000))}
    options = [*others, *mesh.sockets(mesh.liar("c", gives_files(endless)))]
    assert diff(mesh.folder, *options)["differs"] == ["c"]
    said = tally("diff", mesh.folder / "mesh.yaml", *options, check=False).stdout
    assert "\x1b" not in said and len(said) < 20_000


def test_a_wrong_file_or_folder_gets_one_clear_line(tmp_path: Path) -> None:
    file = tmp_path / "mesh.yaml"
    file.write_text("routers: [{name: a, address: 127.0.0.1}, {name: b, address: 127.0.0.2}]\nlinks: [{ends: [a, b]}]")
    tally("keygen", file, "--out", tmp_path / "mesh")
    (tmp_path / "wrong.yaml").write_text(file.read_text().replace("[a, b]", "[a, c]"))
    for mesh_file, keys, complaint in [(file, "nowhere", "name that with --keys"), (file, "mesh", "tally key new"),
                                       ("wrong.yaml", "mesh", "wrong.yaml:2"), ("none.yaml", "mesh", "none.yaml")]:
        said = tally("diff", tmp_path / mesh_file, "--keys", tmp_path / keys, check=False)
        assert (said.returncode, said.stdout, said.stderr.count("\n")) == (2, "", 1) and complaint in said.stderr
    assert not (tmp_path / "nowhere").exists()


@needs_root
def test_edges_differ_just_where_keygen_has_asked_for_a_reload(tmp_path: Path) -> None:
    """Routes that an edge learns by itself need none, and neither does the device that its last prefix leaves."""
    with Mesh(tmp_path, {"a-b": 1, "b-c": 1}, underlay_devices=[]) as edges:
        del edges.description["settings"]["routes"]
        edges.start()
        options = ["--keys", str(tmp_path), *(f"--socket={router.folder / 'control.sock'}" for router in edges)]
        assert diff(tmp_path, *options)["exit"] == 0
        for prefixes in ([*edges["c"].prefixes, "10.77.0.0/16"], []):
            edges.entry("c")["prefixes"] = prefixes
            (tmp_path / "mesh.yaml").write_text(json.dumps(edges.description))
            changed = json.loads(edges.keygen(tmp_path / "mesh.yaml", "--json"))["changed"]
            assert diff(tmp_path, *options)["differs"] == changed and ("a" in changed) == (not prefixes)
            for name in changed:
                assert edges[name].ask("reload") == {}
            assert diff(tmp_path, *options)["exit"] == 0
