"""A rotation rests on what the routers hold: a backup loses nothing by it, and a thief keeps nothing."""
import re
import shutil

from key_folders import certificate_in, sign_at_once
from labs import pardon_but_for, rows, tally, wait_until
from namespaces import needs_root
from plain_mesh import ask
from small_mesh import LINKS, NAMES, SmallMesh, mesh  # noqa: F401 (a fixture)
from test_noc import noc  # noqa: F401 (a fixture)


def rotate(mesh: SmallMesh, *words, at="abc", command="rotate"):  # noqa: F811
    """The folder signs again at once: see test_confirmations.py for the wait."""
    said = tally("key", command, "--keys", mesh.keys, *mesh.sockets(*at), *words, check=False)
    if said.returncode == 0:
        sign_at_once(mesh.keys)
    return said


def adopt_all(mesh: SmallMesh, *words, **how) -> str:  # noqa: F811
    before = (mesh.keys / "operator.pub").read_text()
    refusal = rotate(mesh, *words, **how)
    assert refusal.returncode == 2 and (mesh.keys / "operator.pub").read_text() == before
    done = rotate(mesh, *words, "--adopt", re.search(r"--adopt (\w+)", refusal.stderr)[1], **how)
    assert done.returncode == 0, done.stderr
    return done.stdout


def hand_out(mesh: SmallMesh) -> None:  # noqa: F811
    for name in NAMES:
        shutil.copy(mesh.keys / "operator.pub", mesh.folder / name)
        assert name not in mesh.processes or ask(mesh.socket(name), "reload") == {}


def other_copy(mesh: SmallMesh):  # noqa: F811
    """What is signed there, `mesh.keys` does not know: as if that were a backup, or this a thief's."""
    return shutil.copytree(mesh.keys, mesh.folder / "other")


def certify_another_cost(mesh: SmallMesh, keys) -> None:  # noqa: F811
    text = (mesh.folder / "mesh.yaml").read_text().replace('["c", "d"]', '["c", "d"], "cost": 7')
    (mesh.folder / "costly.yaml").write_text(text)
    tally("keygen", mesh.folder / "costly.yaml", "--out", keys)
    for name in "cd":
        shutil.copy(keys / "routers" / name / "router.cert", mesh.folder / name)
        assert ask(mesh.socket(name), "reload") == {}
    wait_until(lambda: all(7 in costs_at(mesh, name) for name in "abc"))


def costs_at(mesh: SmallMesh, name: str) -> list[int]:  # noqa: F811
    return [link["cost"] for link in ask(mesh.socket(name), "status", full=True)["links"]]


def alarms(mesh: SmallMesh, name: str) -> str:  # noqa: F811
    return "\n".join(one["detail"] for one in rows(mesh.folder / name / "events.jsonl") if one["event"] == "alarm")


def avoided(mesh: SmallMesh, name: str) -> set[str]:  # noqa: F811
    return {order["routers"][0] for order in mesh.status(name)["orders"]}


def restart(mesh: SmallMesh, name: str, wiped: bool = False) -> None:  # noqa: F811
    mesh.kill(name)
    if wiped:
        shutil.rmtree(mesh.folder / name / "state")
    mesh.start(name)


def await_running(mesh: SmallMesh, names: str) -> None:  # noqa: F811
    wait_until(lambda: all(mesh.status(name)["state"] == "running" for name in names))


def test_a_rotation_needs_more_than_f_routers_of_which_one_may_hide_what_it_holds(mesh: SmallMesh):  # noqa: F811
    def hide(request, reply):
        if request["command"] == "signed":
            reply["orders"] = []

    before = (mesh.keys / "operator.key").read_text()
    for asked in ("", "ab"):
        refusal = rotate(mesh, at=asked)
        assert refusal.returncode == 2 and f"asks 3 running routers, and has heard {len(asked)}" in refusal.stderr
    tally("avoid", "d", "--keys", other_copy(mesh), *mesh.sockets("c"))
    assert "the order to avoid d" in rotate(mesh, at=[mesh.liar("a", hide), mesh.liar("b", hide), "c"]).stdout
    assert (mesh.keys / "operator.key").read_text() == before


def test_a_rotation_from_a_backup_keeps_the_certificates_and_orders_in_use(mesh: SmallMesh):  # noqa: F811
    lost = other_copy(mesh)
    certify_another_cost(mesh, lost)
    tally("avoid", "d", "--keys", lost, *mesh.sockets("a"))
    assert "kept: the certificate of c" in adopt_all(mesh)
    hand_out(mesh)
    restart(mesh, "a")
    wait_until(lambda: mesh.status("a")["links_up"] == len(LINKS) and avoided(mesh, "a") == {"d"})
    assert "operator.pub" not in alarms(mesh, "a")


def test_it_keeps_a_pardon_for_a_router_that_was_off(mesh: SmallMesh):  # noqa: F811
    lost = other_copy(mesh)
    mesh.plant("x")
    mesh.await_blame("convicted:x")
    mesh.kill("d")
    pardon_but_for("d", "x", "--keys", lost, *mesh.sockets(*"abc"))
    assert "kept: the pardon of x" in adopt_all(mesh, "--despite-partition")
    hand_out(mesh)
    mesh.start("d")
    await_running(mesh, "d")
    mesh.await_blame()
    stale = tally("keygen", mesh.folder / "mesh.yaml", "--out", mesh.keys, check=False)
    assert "a pardon has killed this key" in stale.stderr


def test_it_keeps_an_order_that_only_a_router_behind_a_cut_holds(mesh: SmallMesh):  # noqa: F811
    def hide_the_cut(request, reply):
        for link in reply.get("links", []) if request.get("full") else []:
            link["is_up"] = True

    mesh.kill("y")
    wait_until(lambda: all(mesh.status(name)["links_up"] <= len(LINKS) - 3 for name in "abc"))
    assert tally("avoid", "d", "--keys", other_copy(mesh), *mesh.sockets("e"), check=False).returncode == 3
    refusal = rotate(mesh, at=[mesh.liar("a", hide_the_cut), mesh.liar("b", hide_the_cut), "c"])
    assert refusal.returncode == 2 and "out of touch with e and y" in refusal.stderr
    assert "kept: the order to avoid d" in adopt_all(mesh, "--despite-partition", at="abce")
    hand_out(mesh)
    mesh.start("y")
    wait_until(lambda: avoided(mesh, "a") == {"d"})


def test_it_keeps_a_certificate_that_only_evidence_holds_for_a_wiped_router(mesh: SmallMesh):  # noqa: F811
    lost = other_copy(mesh)
    certify_another_cost(mesh, lost)
    in_evidence = certificate_in(mesh.folder / "d").serial
    mesh.plant("d")
    mesh.await_blame("convicted:d", at="abc")
    tally("keygen", mesh.folder / "mesh.yaml", "--out", lost)
    for name in "cd":
        for home in (mesh.folder / name, mesh.keys / "routers" / name):
            shutil.copy(lost / "routers" / name / "router.cert", home)
        assert ask(mesh.socket(name), "reload") == {}
    assert f"kept: the certificate of d, generation 1, serial {in_evidence}" in adopt_all(mesh)
    hand_out(mesh)
    restart(mesh, "b", wiped=True)
    await_running(mesh, "b")
    mesh.await_blame("convicted:d", at="b")


def test_routers_name_what_an_offline_rotation_has_left_out_and_keep_takes_it_from_them(mesh: SmallMesh):  # noqa: F811
    certify_another_cost(mesh, other_copy(mesh))
    assert rotate(mesh, "--offline", at="").returncode == 0
    shutil.copy(mesh.keys / "operator.pub", mesh.folder / "e")
    assert ask(mesh.socket("e"), "reload") == {}
    wait_until(lambda: re.search("the certificate of c.*key keep", alarms(mesh, "e")))
    restart(mesh, "e")
    wait_until(lambda: mesh.status("e")["counters"]["rejects"].get("bad_signature"))
    adopt_all(mesh, command="keep", at="a")
    hand_out(mesh)
    wait_until(lambda: mesh.status("e")["links_up"] == len(LINKS))


def test_what_a_thief_has_signed_ends_when_it_is_disowned(mesh: SmallMesh):  # noqa: F811
    stolen = other_copy(mesh)
    mesh.plant("x")
    mesh.await_blame("convicted:x")
    tally("pardon", "x", "--keys", stolen, *mesh.sockets(*"abc"))
    certify_another_cost(mesh, stolen)
    tally("keygen", "--replace", "e", "--out", stolen)  # with that key, the thief confesses in the name of e
    mesh.kill("e")
    shutil.copytree(stolen / "routers/e", mesh.folder / "e", dirs_exist_ok=True)
    mesh.plant("e")
    mesh.await_blame("convicted:e")

    done = rotate(mesh, "--disown")
    assert "disowned: the pardon of x" in done.stdout and "restart each" in done.stdout
    shutil.copy(mesh.keys / "operator.pub", mesh.folder / "a")
    assert ask(mesh.socket("a"), "reload") == {}
    wait_until(lambda: re.search("disowned .*convicted:e.*restart", alarms(mesh, "a")))
    for _ in range(2):  # nothing comes back at a later start either
        for name in NAMES:
            mesh.install(name)
        await_running(mesh, "abcdey")
        mesh.await_blame("convicted:x", at="abcdey")
        assert 7 not in costs_at(mesh, "a") and "damaged" not in alarms(mesh, "a")
    assert rotate(mesh).returncode == 0


def test_the_mesh_runs_on_when_a_pardon_is_disowned_and_a_router_is_off(mesh: SmallMesh):  # noqa: F811
    stolen = other_copy(mesh)
    tally("keygen", "--retire", "x", "--out", stolen)
    tally("pardon", "--file", stolen / "pardons/x-2.pardon", *mesh.sockets(*"abcdey"))
    mesh.kill("x")
    assert rotate(mesh, "--disown").returncode == 0
    hand_out(mesh)
    for name in "abcdey":
        restart(mesh, name)
    await_running(mesh, "abcdey")


def test_the_code_of_a_list_adopts_nothing_that_was_signed_after_it_was_shown(mesh: SmallMesh):  # noqa: F811
    other = other_copy(mesh)
    tally("avoid", "d", "--keys", other, *mesh.sockets("a"))
    refusal = rotate(mesh)
    tally("avoid", "e", "--keys", other, *mesh.sockets("a"))
    whole_list = re.search(r"--adopt (\w+)", refusal.stderr)[1]
    assert "fits nothing" in rotate(mesh, "--disown", "--adopt", whole_list).stderr
    assert rotate(mesh, "--disown", "--adopt", refusal.stdout.split()[0]).returncode == 0
    hand_out(mesh)
    assert avoided(mesh, "a") == {"d"}


def test_a_router_that_has_seen_a_rotation_never_takes_the_retired_key_back(mesh: SmallMesh):  # noqa: F811
    old = other_copy(mesh)
    assert rotate(mesh).returncode == 0
    hand_out(mesh)
    tally("avoid", "d", *mesh.sockets("a"))  # is confirmed once all before it is on the disk
    shutil.copy(old / "operator.pub", mesh.folder / "a")
    assert "is retired" in ask(mesh.socket("a"), "reload")["error"]
    restart(mesh, "a")
    await_running(mesh, "a")
    assert tally("avoid", "b", "--keys", old, *mesh.sockets("a"), check=False).returncode != 0
    wait_until(lambda: avoided(mesh, "a") == {"d"} and "its successor stays in use" in alarms(mesh, "a"))
    refusal = tally("key", "rotate", "--keys", old, *mesh.sockets(*"abc"), check=False)
    assert "older than a rotation" in refusal.stderr


def test_a_backup_from_before_a_rotation_is_mended_by_another(mesh: SmallMesh):  # noqa: F811
    backup = other_copy(mesh)
    assert rotate(mesh).returncode == 0
    hand_out(mesh)
    certify_another_cost(mesh, mesh.keys)
    mesh.keys = backup
    (backup / "operator.key").unlink()
    shutil.copy(mesh.folder / "a/operator.pub", backup)
    assert "kept: the certificate of d" in adopt_all(mesh, "--no-passphrase")
    hand_out(mesh)
    tally("avoid", "b", "--keys", backup, *mesh.sockets("d"))


@needs_root
def test_a_noc_can_ask_for_a_rotation(noc, tmp_path_factory):  # noqa: F811
    keys = tmp_path_factory.mktemp("backup")
    backed_up = ("operator.*", "signed*", "routers/*/router.cert")
    for file in (one for name in backed_up for one in noc.mesh.folder.glob(name)):
        copy = keys / file.relative_to(noc.mesh.folder)
        copy.parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(file, copy)
    tally("avoid", "b", "--keys", noc.mesh.folder, "--socket", noc.mesh["a"].folder / "control.sock")
    done = noc.tally("key", "rotate", "--keys", keys, "--disown")
    assert done.returncode == 0 and "disowned: the order to avoid b" in done.stdout, done.stderr


def test_a_revoked_key_gets_no_link_though_a_backup_that_never_knew_it_certifies_it(mesh: SmallMesh):  # noqa: F811
    lost = other_copy(mesh)
    tally("keygen", "--replace", "e", "--out", lost)
    leaked = shutil.copy(lost / "routers/e/router.key", mesh.folder / "e")
    tally("keygen", "--replace", "e", "--out", lost)
    tally("pardon", "--file", lost / "pardons/e-3.pardon", *mesh.sockets("y"))
    shutil.copytree(lost / "routers/e", mesh.keys / "routers/e", dirs_exist_ok=True)
    tally("keygen", "--replace", "e", "--new-key", tally("key", "show", leaked).stdout.strip(), "--out", mesh.keys)
    mesh.kill("e")
    restart(mesh, "y")
    mesh.install("e")
    wait_until(lambda: mesh.status("y")["counters"]["rejects"].get("dead_key") or mesh.status("e")["links_up"])
    assert mesh.status("e")["links_up"] == 0
