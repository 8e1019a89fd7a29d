"""What a thief's signature has done to a router's store is undone with it."""
import json
import re
import shlex
import shutil
import subprocess
from pathlib import Path

from labs import ROOT, pardon_but_for, rows, tally, wait_until
from plain_mesh import ask
from small_mesh import NAMES, SmallMesh, mesh  # noqa: F401 (a fixture)
from test_lapsed import await_lapsed, convict_y, pardon_x_without_knowing_of_y
from test_rotation import (adopt_all, alarms, avoided, await_running, certify_another_cost, hand_out, other_copy,
                           restart, rotate)


def disown_and_restart(mesh: SmallMesh) -> None:
    done = rotate(mesh, "--disown", "--despite-partition")
    assert done.returncode == 0, done.stderr
    for name in sorted(mesh.processes):
        mesh.install(name)


def lapse_y(mesh: SmallMesh) -> None:
    convict_y(mesh)
    pardon_x_without_knowing_of_y(mesh)
    await_lapsed(mesh, "lapsed:y")


def test_a_forgery_that_was_copied_into_the_folder_is_not_taken_for_the_folders_own(mesh: SmallMesh) -> None:
    backup = shutil.copytree(mesh.keys / "routers", mesh.folder / "backup")
    certify_another_cost(mesh, other_copy(mesh))
    for name in "cd":
        shutil.copy(mesh.folder / name / "router.cert", mesh.keys / "routers" / name)
    tally("keygen", mesh.folder / "costly.yaml", "--out", mesh.keys)
    listed = rotate(mesh)
    assert listed.returncode == 2 and "the certificate of c" in listed.stdout
    refusal = rotate(mesh, "--disown")
    assert refusal.returncode == 2 and "c/router.cert" in refusal.stderr
    shutil.copytree(backup, mesh.keys / "routers", dirs_exist_ok=True)
    assert "disowned: the certificate of c" in rotate(mesh, "--disown").stdout


def test_a_conviction_comes_back_with_true_certificates_in_place_of_disowned_ones(mesh: SmallMesh) -> None:
    certify_another_cost(mesh, other_copy(mesh))
    mesh.plant("bc", "dc", "xc")
    mesh.await_blame("convicted:c", at="abdexy")
    disown_and_restart(mesh)
    mesh.await_blame("convicted:c", at="abdexy")
    restart(mesh, "a", wiped=True)
    mesh.await_blame("convicted:c", at="a")


def test_the_conviction_of_a_forged_key_leaves_no_lapse_for_the_next_true_one(mesh: SmallMesh) -> None:
    stolen = other_copy(mesh)
    tally("keygen", "--replace", "y", "--out", stolen)
    pardon_but_for("e", "--file", stolen / "pardons/y-2.pardon", *mesh.sockets("a"))
    shutil.copytree(stolen / "routers/y", mesh.folder / "y", dirs_exist_ok=True)
    convict_y(mesh)
    disown_and_restart(mesh)
    await_running(mesh, NAMES)
    assert [name for name in "abcd" if mesh.status(name)["lapsed"]] == []


def test_a_lapse_is_back_when_the_pardon_that_lifted_it_is_disowned_and_can_be_lifted_again(mesh: SmallMesh) -> None:
    lapse_y(mesh)
    tally("pardon", "--lift", "y", "--keys", other_copy(mesh), *mesh.sockets("a"))
    await_lapsed(mesh)
    disown_and_restart(mesh)
    await_running(mesh, NAMES)
    await_lapsed(mesh, "lapsed:y")
    tally("pardon", "--lift", "y", *mesh.sockets("a"))
    await_lapsed(mesh)


def test_a_lapse_is_back_when_the_pardon_that_killed_its_key_is_disowned(mesh: SmallMesh) -> None:
    lapse_y(mesh)
    stolen = other_copy(mesh)
    tally("keygen", "--replace", "y", "--out", stolen)
    ask(mesh.socket("d"), "pardon", pardon=(stolen / "pardons/y-2.pardon").read_bytes().hex())
    await_lapsed(mesh)
    disown_and_restart(mesh)
    await_lapsed(mesh, "lapsed:y")
    assert "damaged" not in alarms(mesh, "a")


def certify_f_at_e(mesh: SmallMesh, keys: Path, f: int, cost: int = 1) -> None:
    file = mesh.folder / "raised.yaml"
    plan = json.loads((mesh.folder / "mesh.yaml").read_text())
    plan["links"][-1]["cost"] = cost
    file.write_text(json.dumps(plan | {"protocol": {"max_compromised": f}}))
    tally("keygen", file, "--out", keys, "--no-convictions")
    shutil.copy(keys / "routers/e/router.cert", mesh.folder / "e")
    restart(mesh, "e")
    latest = (mesh.folder / "e/router.cert").read_bytes().hex()
    wait_until(lambda: all(latest in ask(mesh.socket(name), "signed")["certificates"] for name in NAMES))
    wait_until(lambda: all(times_risen_to(mesh, name, f) for name in "abcd"))


def times_risen_to(mesh: SmallMesh, name: str, f: int) -> int:
    return int((mesh.folder / name / "events.jsonl").read_text().count(f"max_compromised is now {f},"))


def lapse_y_by_a_forged_f(mesh: SmallMesh) -> None:
    convict_y(mesh)
    certify_f_at_e(mesh, other_copy(mesh), 32)
    await_lapsed(mesh, "lapsed:y")
    mesh.kill("e")
    await_running(mesh, "abc")


def test_a_disowned_f_ends_though_the_router_that_had_it_is_off(mesh: SmallMesh) -> None:
    lapse_y_by_a_forged_f(mesh)
    disown_and_restart(mesh)
    await_running(mesh, "abcd")
    mesh.await_blame("convicted:y")


def test_neighbours_seal_alike_while_only_one_is_rid_of_a_disowned_f(mesh: SmallMesh) -> None:
    def seals(name: str) -> dict[int, str]:
        events = rows(mesh.folder / name / "events.jsonl")
        return {one["epoch"]: one["excluded"] for one in events if one["event"] == "epoch" and one["epoch"] > since}

    lapse_y_by_a_forged_f(mesh)
    assert rotate(mesh, "--disown", "--despite-partition").returncode == 0
    hand_out(mesh)
    restart(mesh, "d")
    mesh.await_blame("convicted:y", at="d")
    since = mesh.status("d")["mesh_time"]
    wait_until(lambda: len(seals("d")) > 3)
    for name in sorted(mesh.processes.keys() - {"d"}):
        restart(mesh, name)
    wait_until(lambda: seals("c").keys() & seals("d").keys())
    of_c, of_d = seals("c"), seals("d")
    assert [epoch for epoch in of_c.keys() & of_d.keys() if of_c[epoch] != of_d[epoch]] == []


def raise_f_by_a_certificate_that_is_then_replaced(mesh: SmallMesh) -> None:
    other = other_copy(mesh)
    for cost in (1, 7):
        certify_f_at_e(mesh, other, 4, cost)
    await_running(mesh, NAMES)
    tally("avoid", "d", "--keys", other, *mesh.sockets(*NAMES))


def test_a_true_f_outlasts_the_disowning_of_something_else(mesh: SmallMesh) -> None:
    raise_f_by_a_certificate_that_is_then_replaced(mesh)
    codes = [line.split()[0] for line in rotate(mesh).stdout.splitlines() if "the certificate of" in line]
    assert rotate(mesh, "--disown", "--adopt", *codes).returncode == 0
    hand_out(mesh)
    restart(mesh, "d")
    await_running(mesh, "d")
    assert times_risen_to(mesh, "d", 4) == 1 and "max_compromised from" not in alarms(mesh, "d")


def test_a_router_names_a_rise_of_f_that_a_rotation_has_left_out(mesh: SmallMesh) -> None:
    raise_f_by_a_certificate_that_is_then_replaced(mesh)
    assert rotate(mesh, "--offline", at="").returncode == 0
    mesh.kill("e")
    hand_out(mesh)
    wait_until(lambda: "the rise of max_compromised from 2" in alarms(mesh, "d"))
    assert adopt_all(mesh, command="keep", at="d").count("kept: the certificate of e") == 2


def test_an_order_is_back_when_those_that_replaced_it_are_disowned_unless_it_was_undone(mesh: SmallMesh) -> None:
    stolen = other_copy(mesh)
    for words in (["d"], ["e"], ["e", "--undo"]):
        tally("avoid", *words, *mesh.sockets(*NAMES))
    for words in (["d", "--for", "1h"], ["d", "--undo"], ["e"]):
        tally("avoid", *words, "--keys", stolen, *mesh.sockets(*NAMES))
    assert rotate(mesh, "--disown").returncode == 0
    mesh.kill("b")
    hand_out(mesh)
    assert avoided(mesh, "a") == {"d"}
    for name in NAMES:
        mesh.kill(name)
    mesh.start("b")
    wait_until(lambda: avoided(mesh, "b") == {"d"})


def test_an_order_that_is_back_reaches_a_router_that_never_had_it_and_is_reloaded_last(mesh: SmallMesh) -> None:
    mesh.kill("e")
    tally("avoid", "d", *mesh.sockets("y"))
    tally("avoid", "d", "--undo", "--keys", other_copy(mesh), *mesh.sockets("y"))
    mesh.start("e")
    await_running(mesh, "e")
    wait_until(lambda: ask(mesh.socket("e"), "signed")["orders"])
    assert rotate(mesh, "--disown", at="abce").returncode == 0
    for name in "ye":
        shutil.copy(mesh.keys / "operator.pub", mesh.folder / name)
    assert ask(mesh.socket("y"), "reload") == {}
    wait_until(lambda: mesh.status("e")["counters"]["rejects"].get("out_of_window"))
    assert ask(mesh.socket("e"), "reload") == {}
    wait_until(lambda: avoided(mesh, "e") == {"d"})


def test_the_guides_way_back_leaves_only_what_release_020_reads_and_no_disowned_order(mesh: SmallMesh) -> None:
    tally("avoid", "d", "--keys", other_copy(mesh), *mesh.sockets("a"))
    assert rotate(mesh, "--disown").returncode == 0
    hand_out(mesh)
    file = mesh.folder / "a/operator.pub"
    guide = (ROOT / "docs/operate/maintenance.md").read_text()
    for command in re.findall(r"`(sed .*?) /etc/tallymesh/operator.pub`", guide):
        subprocess.run([*shlex.split(command), file], check=True)
    assert {line.split()[0] for line in file.read_text().splitlines()[1:]} == {"retired", "kept"}
    restart(mesh, "a")
    await_running(mesh, "a")
    assert avoided(mesh, "a") == set()
