"""An answer is not passed as current if true signatures are left out of it, or its signers only seem to be the mesh."""
import json
import shutil
import signal
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
from labs import tally, wait_until
from plain_mesh import ask
from small_mesh import Signer, SmallMesh, forge, mesh, pb  # noqa: F401
from test_proven_blame import answer, claiming, keep_only_the_public_key, running, verdict
from test_signed_answers import Json, assert_behind, vouching

Edit = Callable[[Json, Json], Any]


def hide_verdicts(request: Json, reply: Json) -> None:
    reply.update(exclusions=[], events=[])


def passing_on_two_answers(mesh: SmallMesh, name: str, convicted: list[int], claim: Edit) -> Edit:
    """It passes on what two other routers have signed, and signs that it holds just those routers convicted."""
    signer = Signer(mesh.folder / name)

    def edit(request: Json, reply: Json) -> Any:
        if request["command"] != "canvass":
            return claim(request, reply)
        whole = ask(mesh.socket(name), "canvass", challenge=request["challenge"])
        if len(whole.get("answers", [])) < 3:
            return reply.clear()
        own, *others = whole["answers"][:3]
        says = pb.Holding.FromString(pb.Signed.FromString(bytes.fromhex(own["holding"])).body)
        says.convicted[:] = convicted
        own["holding"] = forge.sign(says, signer.key).SerializeToString().hex()
        return reply.update(query=whole["query"], asked=3, answers=[own, *others])

    return edit


def test_a_liar_cannot_hide_a_conviction_by_passing_on_only_f_other_answers(mesh: SmallMesh) -> None:
    mesh.plant("x")
    mesh.await_blame("convicted:x", at="abcdey")
    liar = mesh.liar("a", passing_on_two_answers(mesh, "a", [], hide_verdicts))
    assert_behind(mesh.sockets(liar), (["explain"],))


def test_a_conviction_that_one_signer_makes_up_is_not_named_and_gives_way_to_other_signers(mesh: SmallMesh) -> None:
    liar = mesh.liar("a", passing_on_two_answers(mesh, "a", [Signer(mesh.folder / "e").id], hide_verdicts))
    assert answer("explain", *mesh.sockets(liar))["missed_convictions"] == []
    assert tally("explain", *mesh.sockets(liar, "c")).stdout.startswith("No verdict is in force.")


def rewrite(mesh: SmallMesh, keys: Path, routers: str, links: list[str]) -> None:
    plan = json.loads((mesh.folder / "mesh.yaml").read_text())
    plan.update(routers=[one for one in plan["routers"] if one["name"] in routers],
                links=[{"ends": list(ends)} for ends in links])
    (mesh.folder / "changed.yaml").write_text(json.dumps(plan))
    tally("keygen", mesh.folder / "changed.yaml", "--out", keys)


def test_a_router_that_loses_its_last_link_is_not_a_whole_mesh(
        mesh: SmallMesh, monkeypatch: pytest.MonkeyPatch) -> None:
    rewrite(mesh, mesh.keys, "abcdexy", ["ab", "bc", "cd", "da", "xa", "xc", "xy", "ya", "yb"])
    shutil.copytree(mesh.keys / "routers/e", mesh.folder / "e", dirs_exist_ok=True)
    mesh.processes["e"].send_signal(signal.SIGHUP)
    wait_until(lambda: not mesh.status("e").get("neighbors"))
    mesh.plant("x")
    mesh.await_blame("convicted:x")
    keep_only_the_public_key(mesh, monkeypatch)
    said = tally("explain", *mesh.sockets("e"), check=False)
    assert said.returncode == 3 and "No verdict" not in said.stdout


@pytest.fixture
def once_a_pair(mesh: SmallMesh) -> Edit:
    """Two liars that sign under the certificates of a mesh of two, which the operator's folder has outgrown."""
    rewrite(mesh, mesh.keys, "ab", ["ab"])
    for name in "ab":
        shutil.copy(mesh.keys / "routers" / name / "router.cert", mesh.folder / name)
    rewrite(mesh, mesh.keys, "abcd", ["ab", "bc", "cd", "da"])
    return vouching(mesh, "ab", hide_verdicts)


def test_certificates_from_when_the_mesh_was_a_pair_give_way_to_the_folder(mesh: SmallMesh, once_a_pair: Edit) -> None:
    assert_behind(mesh.sockets(mesh.liar("a", once_a_pair)), (["explain"],))


def test_certificates_from_when_the_mesh_was_a_pair_give_way_to_another_router(
        mesh: SmallMesh, once_a_pair: Edit, monkeypatch: pytest.MonkeyPatch) -> None:
    keep_only_the_public_key(mesh, monkeypatch)
    assert len(answer("explain", *mesh.sockets(mesh.liar("a", once_a_pair), "c"))["signed_by"]) > 2


def changing(before: Edit, after: Edit) -> Edit:
    """A router whose news changes once it has been asked for signatures."""
    asked = []

    def edit(request: Json, reply: Json) -> None:
        if request["command"] == "canvass":
            asked.append(True)
        elif request["command"] == "status":
            (after if asked else before)(request, reply)

    return edit


def test_a_verdict_that_replaces_another_while_the_tool_waits_is_not_left_out(mesh: SmallMesh) -> None:
    def holding(name: str) -> Edit:
        return lambda _, reply: reply.update(exclusions=[verdict(name)])

    router = mesh.liar("a", changing(holding("unstable:a:b"), holding("lossy:a:b")))
    assert [row["claim"] for row in answer("show", "exclusions", *mesh.sockets(router))["exclusions"]] == ["lossy"]


def test_a_link_that_turns_from_down_to_unstable_while_the_tool_waits_is_not_shown_as_up(mesh: SmallMesh) -> None:
    def showing(state: str) -> Edit:
        def edit(request: Json, reply: Json) -> None:
            for link in reply["links"]:
                if link["ends"] == ["a", "b"]:
                    link.update(state=state, is_up=False)

        return edit

    links = answer("show", "links", *mesh.sockets(mesh.liar("a", changing(showing("down"), showing("unstable")))))
    assert [link["state"] for link in links["links"] if link["ends"] == ["a", "b"]] == ["unproven"]


def test_watch_doubts_a_verdict_that_a_liar_logs_and_does_not_hold(mesh: SmallMesh) -> None:
    def edit(request: Json, reply: Json) -> Any:
        return claiming("lossy:c:d")(request, reply) if request["command"] == "events" else None

    with running("watch", "--recent", "--json", *mesh.sockets(mesh.liar("y", edit))) as watch:
        event = json.loads(watch.stdout.readline())
    assert event["id"] == "lossy:c:d" and "signed_by" not in event
    assert event["event"] == "unproven"


def test_blame_that_is_made_up_does_not_stand_in_for_what_the_signers_hold(mesh: SmallMesh) -> None:
    mesh.plant("xy")
    mesh.await_blame("accused:x:y", at="abcdexy")
    assert_behind(mesh.sockets(mesh.liar("x", claiming("accused:c:d"))), (["show", "exclusions"],))


def test_a_liar_cannot_have_a_true_conviction_doubted_by_giving_it_a_namesake(mesh: SmallMesh) -> None:
    mesh.plant("x")
    mesh.await_blame("convicted:x", at="abcdey")
    evidence = bytes.fromhex(ask(mesh.socket("a"), "evidence", id="convicted:x")["evidence"])
    liar = mesh.liar("a", claiming(f"convicted:x#{Signer(mesh.folder / 'x').id}", evidence))
    reply = answer("explain", *mesh.sockets(liar))
    [story] = reply["verdicts"]
    assert reply["may_be_behind"] or story["verdict"] == "convicted"
