"""The operator's folder is a backup, or the mesh has routers that are off or gone."""
import json
import shutil
import subprocess
from pathlib import Path

import pytest
from key_folders import certificate_in
from known_bug import known_bug
from labs import BIN, tally, wait_until
from plain_mesh import ask
from small_mesh import NAMES, SmallMesh, mesh  # noqa: F401 (a fixture)
from test_rotation import (adopt_all, alarms, avoided, await_running, certify_another_cost, hand_out, other_copy,
                           restart, rotate)


def replan(mesh: SmallMesh, names: str, f: int, *words: str) -> "subprocess.CompletedProcess[str]":
    """Runs keygen with only these routers."""
    plan = json.loads((mesh.folder / "mesh.yaml").read_text())
    plan["routers"] = [one for one in plan["routers"] if one["name"] in names]
    plan["links"] = [one for one in plan["links"] if set(one["ends"]) <= set(names)]
    (mesh.folder / "later.yaml").write_text(json.dumps(plan | {"protocol": {"max_compromised": f}}))
    return tally("keygen", mesh.folder / "later.yaml", "--out", mesh.keys, *words, check=False)


def install_in_turn(mesh: SmallMesh, names: str) -> None:
    for name in names:
        mesh.install(name)
        await_running(mesh, name)


def test_a_backup_signs_no_pardon_until_it_has_the_terms_that_are_in_use(mesh: SmallMesh) -> None:
    certify_another_cost(mesh, other_copy(mesh))
    mesh.plant("d")
    mesh.await_blame("convicted:d", at="abc")
    refusal = tally("pardon", "d", *mesh.sockets(*"abc"), check=False)
    assert refusal.returncode == 2 and "older than the certificate" in refusal.stderr
    tally("keygen", mesh.folder / "costly.yaml", "--out", mesh.keys)
    tally("pardon", "d", *mesh.sockets(*"abc"))
    assert 7 in [link.cost for link in certificate_in(mesh.keys / "routers/d").links]


def test_a_backup_signs_a_pardon_though_evidence_holds_terms_that_were_taken_back(mesh: SmallMesh) -> None:
    lost = other_copy(mesh)
    certify_another_cost(mesh, lost)
    mesh.plant("d")
    mesh.await_blame("convicted:d", at="abc")
    tally("keygen", mesh.folder / "mesh.yaml", "--out", lost)
    for name in "cd":
        shutil.copy(lost / "routers" / name / "router.cert", mesh.folder / name)
        assert ask(mesh.socket(name), "reload") == {}
    latest = {(mesh.folder / name / "router.cert").read_bytes().hex() for name in "cd"}
    wait_until(lambda: latest <= set(ask(mesh.socket("c"), "signed")["certificates"]))
    done = tally("pardon", "d", *mesh.sockets(*"abc"), check=False)
    assert done.returncode == 0, done.stderr


def test_a_key_that_is_replaced_from_a_backup_brings_no_old_terms_back(mesh: SmallMesh) -> None:
    certify_another_cost(mesh, other_copy(mesh))
    tally("keygen", "--replace", "d", "--out", mesh.keys)
    done = tally("pardon", "--file", mesh.keys / "pardons/d-2.pardon", *mesh.sockets(*"abc"), check=False)
    assert done.returncode == 2 and "older than the certificate" in done.stderr
    tally("keygen", mesh.folder / "costly.yaml", "--out", mesh.keys)
    tally("pardon", "--file", mesh.keys / "pardons/d-2.pardon", *mesh.sockets(*"abc"))
    assert 7 in [link.cost for link in certificate_in(mesh.keys / "routers/d").links]


def give_d_a_prefix(mesh: SmallMesh, keys: Path) -> None:
    plan = json.loads((mesh.folder / "mesh.yaml").read_text())
    plan["routers"][NAMES.index("d")]["prefixes"] = ["10.4.0.0/16"]
    (mesh.folder / "later.yaml").write_text(json.dumps(plan))
    tally("keygen", mesh.folder / "later.yaml", "--out", keys)


def replace_d_after_only_its_own_terms_have_changed(mesh: SmallMesh) -> Path:
    lost = other_copy(mesh)
    give_d_a_prefix(mesh, lost)
    shutil.copy(lost / "routers/d/router.cert", mesh.folder / "d")
    restart(mesh, "d")
    latest = (mesh.folder / "d/router.cert").read_bytes().hex()
    wait_until(lambda: latest in ask(mesh.socket("c"), "signed")["certificates"])
    for _ in range(2):
        tally("keygen", "--replace", "d", "--out", mesh.keys)
    return Path(mesh.keys / "pardons/d-3.pardon")


def test_a_backup_is_known_by_a_certificate_that_it_has_never_seen_however_late_its_own_is(mesh: SmallMesh) -> None:
    pardon = replace_d_after_only_its_own_terms_have_changed(mesh)
    refusal = tally("pardon", "--file", pardon, *mesh.sockets(*"abc"), check=False)
    assert "older than the certificate of d" in refusal.stderr


def test_terms_that_are_yet_to_be_handed_out_do_not_make_a_folder_a_backup(mesh: SmallMesh) -> None:
    give_d_a_prefix(mesh, mesh.keys)
    tally("keygen", "--replace", "d", "--out", mesh.keys)
    assert "d is pardoned" in tally("pardon", "--file", mesh.keys / "pardons/d-2.pardon", *mesh.sockets(*"abc")).stdout


def test_a_pardon_from_a_backup_is_refused_also_where_the_folder_is_not_at_hand(mesh: SmallMesh) -> None:
    pardon = replace_d_after_only_its_own_terms_have_changed(mesh)
    done = tally("pardon", "--file", pardon, "--keys", mesh.folder / "a", *mesh.sockets(*"abc"), check=False)
    assert done.returncode == 2 and "older than the certificate" in done.stderr
    assert all(ask(mesh.socket(name), "signed")["pardons"] == [] for name in "abc")


@pytest.mark.parametrize("has_folder", [False, True], ids=["no-folder", "no-whole-notes"])
def test_where_nothing_shows_that_other_terms_are_meant_the_operator_must_say_so(
        mesh: SmallMesh, has_folder: bool) -> None:
    give_d_a_prefix(mesh, mesh.keys)
    (mesh.keys / "signed.whole").unlink()
    hand_over = ["pardon", "--keys", mesh.keys if has_folder else mesh.folder / "a", *mesh.sockets(*"abc"), "--file"]
    for name in "de":
        tally("keygen", "--replace", name, "--out", mesh.keys)
    assert "e is pardoned" in tally(*hand_over, mesh.keys / "pardons/e-2.pardon").stdout
    assert "--new-terms" in tally(*hand_over, mesh.keys / "pardons/d-2.pardon", check=False).stderr
    assert "d is pardoned" in tally(*hand_over, mesh.keys / "pardons/d-2.pardon", "--new-terms").stdout


def test_a_key_from_a_backup_brings_no_old_terms_back_though_it_is_installed_before_its_pardon(mesh: SmallMesh) -> None:
    pardon = replace_d_after_only_its_own_terms_have_changed(mesh)
    mesh.install("d")
    new = (mesh.folder / "d/router.cert").read_bytes().hex()
    wait_until(lambda: all(new in ask(mesh.socket(name), "signed")["certificates"] for name in "abc"))
    done = tally("pardon", "--file", pardon, *mesh.sockets(*"abc"), check=False)
    assert "older than the certificate" in done.stderr
    without_folder = tally("pardon", "--file", pardon, "--keys", mesh.folder / "a", *mesh.sockets(*"abc"), check=False)
    assert "older than the certificate" in without_folder.stderr
    wait_until(lambda: all("the new key of d was certified from a backup" in alarms(mesh, name) for name in "abc"))
    give_d_a_prefix(mesh, mesh.keys)
    shutil.copy(mesh.keys / "routers/d/router.cert", mesh.folder / "d")
    restart(mesh, "d")
    wait_until(lambda: "d is pardoned" in tally("pardon", "--file", pardon, *mesh.sockets(*"abc"), check=False).stdout)


def test_nor_if_it_is_installed_while_the_mesh_is_down(mesh: SmallMesh) -> None:
    pardon = replace_d_after_only_its_own_terms_have_changed(mesh)
    for name in NAMES:
        mesh.kill(name)
    mesh.install("d")
    for name in "abcexy":
        mesh.start(name)
    mesh.await_running(NAMES)
    done = tally("pardon", "--file", pardon, *mesh.sockets(*"abc"), check=False)
    with known_bug("replace-from-a-backup-brings-old-terms"):
        assert "older than the certificate" in done.stderr


@pytest.mark.parametrize("left", ["", "a", "ab"])
def test_a_folder_that_has_lost_certificates_asks_as_many_routers_before_a_rotation(mesh: SmallMesh, left: str) -> None:
    shutil.rmtree(mesh.keys)
    for name in left:
        (mesh.keys / "routers" / name).mkdir(parents=True)
        shutil.copy(mesh.folder / name / "router.cert", mesh.keys / "routers" / name)
    mesh.keys.mkdir(exist_ok=True)
    shutil.copy(mesh.folder / "a/operator.pub", mesh.keys)
    for asked in ("", "ab"):
        refusal = rotate(mesh, "--no-passphrase", at=asked)
        assert refusal.returncode == 2 and ("asks 3 running routers" if left else "no certificate") in refusal.stderr
    if not left:
        assert "no certificate" in rotate(mesh, "--no-passphrase", "--offline", "--no-convictions", at="").stderr
        return
    adopt_all(mesh, "--no-passphrase")
    hand_out(mesh)


def test_a_removed_router_does_not_keep_f_high(mesh: SmallMesh) -> None:
    assert replan(mesh, NAMES, 4, "--no-convictions").returncode == 0
    install_in_turn(mesh, "e")
    wait_until(lambda: "max_compromised is now 4" in (mesh.folder / "d/events.jsonl").read_text())
    mesh.kill("e")
    assert replan(mesh, "abcdxy", 2).returncode == 0
    install_in_turn(mesh, "y")
    mesh.plant("bc", "dc", "xc")
    mesh.await_blame("convicted:c", at="abd")


def test_a_router_that_is_listed_again_does_not_hide_that_f_is_raised(mesh: SmallMesh) -> None:
    assert replan(mesh, NAMES, 4, "--no-convictions").returncode == 0
    assert replan(mesh, "abcdxy", 2).returncode == 0
    assert "this raises max_compromised" in replan(mesh, NAMES, 4).stderr


def test_a_mesh_with_f_routers_left_rotates_if_all_of_them_are_asked(mesh: SmallMesh) -> None:
    for name in "cdex":
        tally("keygen", "--retire", name, "--out", mesh.keys)
    for name in "cdexy":
        mesh.kill(name)
    wait_until(lambda: all(mesh.status(name)["reachable_routers"] == 2 for name in "ab"))
    assert rotate(mesh, at="ab").returncode == 2
    assert rotate(mesh, "--despite-partition", at="a").returncode == 2
    assert rotate(mesh, "--despite-partition", at="ab").returncode == 0


def test_a_rotation_does_not_wait_for_a_retired_router_whose_certificate_nobody_holds(mesh: SmallMesh) -> None:
    mesh.kill("e")
    tally("keygen", "--retire", "e", "--out", mesh.keys)
    tally("pardon", "--file", mesh.keys / "pardons/e-2.pardon", *mesh.sockets(*"abcdxy"))
    for step in (mesh.kill, mesh.start):
        for name in "abcdxy":
            step(name)
    await_running(mesh, "abcdxy")
    done = rotate(mesh)
    assert done.returncode == 0, done.stderr


def test_an_order_that_a_rotation_has_left_out_is_named_and_comes_back_once_it_is_kept(mesh: SmallMesh) -> None:
    tally("avoid", "d", "--keys", other_copy(mesh), *mesh.sockets(*NAMES))
    assert rotate(mesh, "--offline", at="").returncode == 0
    hand_out(mesh)
    assert avoided(mesh, "a") == set()
    assert "kept: the order to avoid d" in adopt_all(mesh, command="keep", at="a")
    wait_until(lambda: "the order about d" in alarms(mesh, "a"))
    hand_out(mesh)
    assert avoided(mesh, "a") == {"d"}


def verify_d(mesh: SmallMesh) -> int:
    file = mesh.folder / "x/evidence/convicted_d.evidence"
    return subprocess.run([BIN / "tally-verify", "--key", mesh.keys / "operator.pub", file], check=False).returncode


def pardon_d_and_wipe_it_with_b_and_e(mesh: SmallMesh, is_signed_offline: bool) -> None:
    lost = other_copy(mesh)
    certify_another_cost(mesh, lost)
    latest = (mesh.folder / "d/router.cert").read_bytes().hex()
    wait_until(lambda: all(latest in ask(mesh.socket(name), "signed")["certificates"] for name in NAMES))
    mesh.plant("d")
    mesh.await_blame("convicted:d", at="abcx")
    if is_signed_offline:
        tally("keygen", "--replace", "d", "--out", lost)
    words = ["--file", lost / "pardons/d-2.pardon"] if is_signed_offline else ["d"]
    tally("pardon", *words, "--keys", lost, *mesh.sockets(*"abc"))
    shutil.copytree(lost / "routers/d", mesh.folder / "d", dirs_exist_ok=True)
    closed = mesh.status("x")["mesh_time"] + 8
    wait_until(lambda: mesh.status("x")["sealed_epoch"] > closed)
    for name in "dbe":
        restart(mesh, name, wiped=True)
        await_running(mesh, name)


def test_a_rotation_asks_for_the_evidence_of_a_pardoned_conviction_and_routers_miss_it(mesh: SmallMesh) -> None:
    pardon_d_and_wipe_it_with_b_and_e(mesh, is_signed_offline=False)
    code = rotate(mesh, at="dbe").stderr.partition("--adopt ")[2][:24]
    assert "the evidence on which d was convicted" in rotate(mesh, "--adopt", code, at="dbe").stderr
    adopt_all(mesh, "--despite-partition", at="dbe")
    assert verify_d(mesh) != 0
    hand_out(mesh)
    wait_until(lambda: "convicted:d needs" in alarms(mesh, "x"))
    adopt_all(mesh, command="keep", at="x")
    assert verify_d(mesh) == 0


def test_a_rotation_spoils_no_evidence_that_its_pardon_does_not_mention(mesh: SmallMesh) -> None:
    pardon_d_and_wipe_it_with_b_and_e(mesh, is_signed_offline=True)
    before = (mesh.keys / "operator.pub").read_text()
    code = rotate(mesh, at="dbe").stderr.partition("--adopt ")[2][:24]
    assert "only a, c, x, y may still have" in rotate(mesh, "--adopt", code, at="dbe").stderr
    assert (mesh.keys / "operator.pub").read_text() == before
    adopt_all(mesh, at=NAMES)
    assert verify_d(mesh) == 0
