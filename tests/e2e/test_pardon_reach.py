"""`tally pardon` waits for the routers that are out of touch, as they may hold a conviction that it would lift."""
import json
import re
import shutil
import signal
import time

import pytest
import small_mesh
from labs import pardon_but_for, tally, wait_until
from plain_mesh import ask
from small_mesh import NAMES, Signer, forge, mesh, pb  # noqa: F401
from test_pardons import two_convicted  # noqa: F401


def answers_in(reply):
    """To a muster: what each says, and how it was sent."""
    return [(pb.MusterAnswer.FromString(pb.Signed.FromString(bytes.fromhex(one)).body), one) for one in reply.get("answers", [])]


def as_if_cut(mesh, cut, asked="d"):
    """The socket of a router, once these are cut off from the rest. Its map and its events show nothing yet."""
    ids = {Signer(mesh.folder / name).id for name in cut}

    def edit(request, reply):
        if request["command"] == "muster":
            reply["answers"] = [sent for says, sent in answers_in(reply) if (says.router in ids) == (asked in cut)]

    return mesh.liar(asked, edit)


@pytest.mark.parametrize("cut, others, is_refused", [
    ("d", "", True), ("ye", "", False), ("bye", "", True),
    ("bye", "ac", True),  # on the same side
    ("bye", "acy", False),  # one on the other is enough, as the answers are signed
])
def test_a_pardon_waits_for_a_cut_that_no_map_shows_but_for_no_router_or_two_that_are_down(mesh, cut, others, is_refused):
    mesh.plant("x")
    mesh.await_blame("convicted:x", at=NAMES)
    result = tally("pardon", "x", "--keys", mesh.keys, *mesh.sockets(*(as_if_cut(mesh, cut, name) for name in others + "d")), check=False)
    assert ("--despite-partition" in result.stderr, result.returncode != 0) == (is_refused, is_refused), result.stderr


def test_a_pardon_is_refused_as_soon_as_routers_fall_silent(mesh):
    """Their links look up for a dead time, and for longer to routers that are paused again and again."""
    mesh.plant("x")
    mesh.await_blame("convicted:x")
    for name in "bye":
        mesh.processes[name].send_signal(signal.SIGSTOP)
    assert "out of touch with b, y and e" in tally("pardon", "x", "--keys", mesh.keys, *mesh.sockets("d"), check=False).stderr


def deny_ys_conviction(reply):
    for key in {"exclusions", "events"} & set(reply):
        reply[key] = [one for one in reply[key] if one.get("id") != "convicted:y"]


@pytest.mark.parametrize("trick", ["none", "old answers", "forged answers", "fewer routers"])
def test_the_only_router_asked_cannot_hide_a_conviction_from_a_pardon(mesh, trick):
    mesh.plant("x")
    mesh.await_blame("convicted:x", at=NAMES)
    ask(mesh.socket("d"), "muster", call=1)
    wait_until(lambda: len(ask(mesh.socket("d"), "muster")["answers"]) == len(NAMES))
    old = ask(mesh.socket("d"), "muster")["answers"]
    mesh.plant("ya", "yb")
    mesh.await_blame("convicted:x", "convicted:y")
    d = Signer(mesh.folder / "d")

    def forged(says):
        del says.convicted[:]
        return forge.sign(says, d.key).SerializeToString().hex()

    def lie(_, reply):
        deny_ys_conviction(reply)
        if "answers" in reply and trick.endswith("answers"):
            reply["answers"] = old if trick == "old answers" else [forged(says) for says, _ in answers_in(reply)]
        if "certificates" in reply and trick == "fewer routers":
            reply["certificates"] = [d.certificate.SerializeToString().hex()]

    refused = tally("pardon", "x", "--keys", mesh.keys, *mesh.sockets(mesh.liar("d", lie)), check=False)
    assert "out of touch" in refused.stderr and not (mesh.keys / "pardons").exists()


def test_a_router_tells_the_time_by_the_clock_of_its_events(mesh):
    before = time.time()
    assert before <= ask(mesh.socket("d"), "events")["now"] <= time.time()


def test_a_pardon_waits_neither_for_a_site_that_was_removed_nor_for_a_convict_that_is_off(mesh):
    mesh.plant("x")
    mesh.await_blame("convicted:x")
    for name in "bye":
        mesh.kill(name)
    plan = json.loads((mesh.folder / "mesh.yaml").read_text())
    plan["routers"] = [one for one in plan["routers"] if one["name"] not in "bye"]
    plan["links"] = [one for one in plan["links"] if not set(one["ends"]) & set("bye")]
    (mesh.folder / "mesh.yaml").write_text(json.dumps(plan))
    tally("keygen", mesh.folder / "mesh.yaml", "--out", mesh.keys)
    for name in "acx":
        mesh.install(name)

    def links_up():
        return {"".join(sorted(one["ends"])) for one in ask(mesh.socket("d"), "status", full=True)["links"] if one["state"] == "up"}

    wait_until(lambda: all(one["state"] == "up" for name in "acx" for one in mesh.status(name)["neighbors"]))
    wait_until(lambda: links_up() - {"by", "ey"} == {"ad", "cd", "ax", "cx"})  # the site's last words stay
    mesh.kill("x")
    wait_until(lambda: "ax" not in links_up())
    tally("pardon", "x", "--keys", mesh.keys, *mesh.sockets("d"))


def test_a_conviction_that_comes_while_the_pardon_is_signed_is_reported_and_can_be_brought_back(two_convicted):
    mesh, handed_over = two_convicted, []
    signers = {one.id: one for one in (Signer(mesh.folder / name) for name in NAMES)}

    def signed_without_y(says):
        says.convicted[:] = [one for one in says.convicted if signers[one].name != "y"]
        return forge.sign(says, signers[says.router].key).SerializeToString().hex()

    def learn_late(request, reply):
        handed_over.append(request["command"] == "pardon")
        if not any(handed_over):
            deny_ys_conviction(reply)
        if request["command"] == "muster":  # as they were just before it came
            reply["answers"] = [signed_without_y(says) for says, _ in answers_in(reply)]

    result = tally("pardon", "x", "--keys", mesh.keys, *mesh.sockets(mesh.liar("d", learn_late)), check=False)
    assert result.returncode != 0 and "x is pardoned" in result.stdout
    assert "y is lapsed" in result.stderr
    tally(*re.findall("`tally (pardon .*?)`", result.stderr)[-1].split(), *mesh.sockets("d"))
    mesh.await_blame("convicted:y")


@pytest.mark.parametrize("site, rest_restarts", [("xpq", False), ("xpqr", True)])
def test_a_pardon_waits_for_a_site_that_is_reached_through_the_pardoned_router(monkeypatch, request, site, rest_restarts):
    """The first site is three only with that router. Of the second, a restart leaves no certificate."""
    monkeypatch.setattr(small_mesh, "LINKS", ["ab", "bc", "ca", "ax", *map("".join, zip(site, site[1:]))])
    monkeypatch.setattr(small_mesh, "NAMES", "abc" + site)
    mesh = request.getfixturevalue("mesh")
    for name in site + "abc" * rest_restarts:
        mesh.kill(name)
    for name in "abc" * rest_restarts:
        mesh.start(name)
    wait_until(lambda: all(mesh.status(name)["state"] == "running" and mesh.status(name)["links_up"] == 3 for name in "abc"))
    tally("keygen", "--replace", "x", "--out", mesh.keys)
    result = tally("pardon", "--file", mesh.keys / "pardons/x-2.pardon", *mesh.sockets(*"abc"), check=False)
    assert "out of touch" in result.stderr


@pytest.mark.parametrize("behind, has_folder, is_refused", [
    (["xp", "pq"], True, False), (["xp", "xq", "xr"], True, True), (["xp"], False, True),
], ids=["two behind it", "three behind it", "no telling"])
def test_a_convict_that_is_off_joins_the_routers_behind_it_but_is_not_counted(monkeypatch, request, tmp_path, behind, has_folder, is_refused):
    site = "".join(sorted(set("".join(behind))))
    monkeypatch.setattr(small_mesh, "LINKS", ["ab", "bc", "ca", "ax", *behind])
    monkeypatch.setattr(small_mesh, "NAMES", "abc" + site)
    mesh = request.getfixturevalue("mesh")
    mesh.plant("x")
    mesh.await_blame("convicted:x", at="abc")
    for name in site + "abc":
        mesh.kill(name)
    for name in "abc":
        mesh.start(name)
    wait_until(lambda: all(mesh.status(name)["state"] == "running" and mesh.status(name)["links_up"] == 3 for name in "abc"))
    tally("keygen", "--replace", "x", "--out", mesh.keys)
    shutil.copy(mesh.keys / "operator.pub", tmp_path)
    keys = mesh.keys if has_folder else tmp_path
    result = tally("pardon", "--file", mesh.keys / "pardons/x-2.pardon", "--keys", keys, *mesh.sockets("a"), check=False)
    assert ("out of touch" in result.stderr, result.returncode) == (is_refused, 2 if is_refused else 3), result.stderr
    assert is_refused or "not confirmed at p and q:" in result.stderr


def test_a_pardon_waits_for_a_site_that_the_mesh_file_has_moved_but_no_router_has(monkeypatch, request):
    monkeypatch.setattr(small_mesh, "LINKS", ["ab", "bc", "ca", "ap", "px", "xy"])
    monkeypatch.setattr(small_mesh, "NAMES", "abcpxy")
    mesh = request.getfixturevalue("mesh")
    for name in "pxyabc":
        mesh.kill(name)
    for name in "abc":
        mesh.start(name)
    wait_until(lambda: all(mesh.status(name)["state"] == "running" and mesh.status(name)["links_up"] == 3 for name in "abc"))
    file = mesh.folder / "mesh.yaml"
    file.write_text(file.read_text().replace('["p", "x"]', '["b", "x"]'))
    tally("keygen", file, "--out", mesh.keys)
    tally("keygen", "--replace", "x", "--out", mesh.keys)
    result = tally("pardon", "--file", mesh.keys / "pardons/x-2.pardon", *mesh.sockets(*"abc"), check=False)
    assert "out of touch" in result.stderr


def test_the_only_router_asked_cannot_hide_a_site_by_certificates_from_before_it_was_linked(monkeypatch, request):
    monkeypatch.setattr(small_mesh, "LINKS", ["ab", "bc", "ca", "ax", "bx", "cx"])
    monkeypatch.setattr(small_mesh, "NAMES", "abcx")
    mesh = request.getfixturevalue("mesh")
    mesh.plant("x")
    mesh.await_blame("convicted:x", at="abc")
    file = mesh.folder / "mesh.yaml"
    plan = json.loads(file.read_text())
    plan["routers"] += [{"name": name, "address": "%s:%d" % (plan["routers"][0]["address"].split(":")[0], ord(name))} for name in "pqr"]
    plan["links"] += [{"ends": list(ends)} for ends in ("ap", "pq", "qr")]
    file.write_text(json.dumps(plan))
    tally("keygen", file, "--out", mesh.keys)
    # Nothing is installed. a could show just the same if it had its new files, and the site were running.
    assert "out of touch with p, q and r" in tally("pardon", "x", *mesh.sockets("a"), check=False).stderr
    tally("pardon", "x", *mesh.sockets(*"abc"))  # one of these is correct, and would have the later certificates


def test_the_folder_of_a_retired_router_does_not_stop_the_pardon_of_a_convict_that_is_off(monkeypatch, request):
    monkeypatch.setattr(small_mesh, "LINKS", ["ab", "bc", "ca", "ax", "xp", "ar"])
    monkeypatch.setattr(small_mesh, "NAMES", "abcxpr")
    mesh = request.getfixturevalue("mesh")
    file = mesh.folder / "mesh.yaml"
    plan = json.loads(file.read_text())
    del plan["routers"][-1], plan["links"][-1]
    file.write_text(json.dumps(plan))
    tally("keygen", file, "--out", mesh.keys)
    tally("keygen", "--retire", "r", "--out", mesh.keys)
    tally("pardon", "--file", mesh.keys / "pardons/r-2.pardon", *mesh.sockets("a"))
    mesh.plant("x")
    mesh.await_blame("convicted:x", at="abc")
    for name in "rxpabc":
        mesh.kill(name)
    for name in "abc":
        mesh.install(name)
    wait_until(lambda: all(mesh.status(name)["state"] == "running" and mesh.status(name)["links_up"] == 3 for name in "abc"))
    pardon_but_for("p", "x", *mesh.sockets(*"abc"))
