"""An answer says who holds it and as of when, or that it may be behind: in words, JSON and its exit status."""
import json
import re
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
import small_mesh
from labs import pardon_but_for, tally, wait_until
from plain_mesh import ask
from small_mesh import Signer, SmallMesh, forge, mesh, pb  # noqa: F401
from test_page import page  # noqa: F401
from test_proven_blame import answer, claiming, keep_only_the_public_key, on_status, running, verdict, view_of

Json = dict[str, Any]
QUESTIONS = (["show", "exclusions"], ["show", "congested"], ["show", "links"], ["show", "segments"], ["explain"])


def signers(reply: Json) -> str:
    return "".join(one["router"] for one in reply["signed_by"])


def assert_behind(sockets: list[str], questions: tuple[list[str], ...] = QUESTIONS) -> None:
    for words in questions:
        said, as_json = (tally(*words, *sockets, *more, check=False) for more in ([], ["--json"]))
        assert said.returncode == as_json.returncode == 3 and json.loads(as_json.stdout)["may_be_behind"], words
        assert "may be behind" in said.stderr and not re.search("No verdict|Nothing is excluded", said.stdout), words


def signed(mesh: SmallMesh, names: str, query: bytes, held: bytes = b"\xff") -> list[Json]:
    """Those routers' answers, by default that they hold every item."""
    def one(signer: Signer) -> Json:
        serial = pb.Certificate.FromString(signer.certificate.body).serial
        says = pb.Holding(router=signer.id, serial=serial, query=forge.sha256(query).digest(),
                          time_ms=int(1000 * time.time()), held=held, mesh_routers=len(mesh.processes))
        return {"holding": forge.sign(says, signer.key).SerializeToString().hex(),
                "certificate": signer.certificate.SerializeToString().hex()}

    return [one(Signer(mesh.folder / name)) for name in names]


def vouching(mesh: SmallMesh, names: str, claim: Callable[..., Any]) -> Callable[..., Any]:
    """As `claim`, and it answers each query by itself, with the keys of those routers."""
    queries = {}

    def edit(request: Json, reply: Json) -> Any:
        if request["command"] != "canvass":
            return claim(request, reply)
        challenge = request["challenge"]
        if "items" in request:
            queries[challenge] = pb.Query(challenges=[challenge], items=request["items"]).SerializeToString()
        query = queries[challenge]
        return reply.update(query=query.hex(), asked=len(names), answers=signed(mesh, names, query))

    return edit


def test_an_answer_names_its_signers_and_their_time(mesh: SmallMesh) -> None:
    mesh.plant("x")
    mesh.await_blame("convicted:x", at="abcdey")
    wait_until(lambda: signers(answer("explain", *mesh.sockets("d"))) == "abcdey")  # x is a convict
    # It has restarted. While its links come up, the routers' maps differ, and some rightly sign only "in part".
    wait_until(lambda: all(mesh.status(name)["links_up"] == len(small_mesh.LINKS) for name in small_mesh.NAMES))
    for words in QUESTIONS:
        began = time.time()
        said, reply = tally(*words, *mesh.sockets("d")), answer(*words, *mesh.sockets("d"))
        assert re.search(r"Held by [a-e, ]+ and \w, as of \d{4}-.*, with f = 2\.", said.stdout + said.stderr)
        assert (reply["f"], reply["may_be_behind"]) == (2, False) and len(reply["signed_by"]) > 2
        assert all(began - 2 < one["as_of"] < time.time() + 2 for one in [reply, *reply["signed_by"]])
    [row] = answer("show", "exclusions", *mesh.sockets("d"))["exclusions"]
    assert row["ids"] == [Signer(mesh.folder / "x").id] and len(row["signed_by"]) > 2


def test_a_router_that_is_cut_off_may_be_behind_even_before_it_knows(
        mesh: SmallMesh, monkeypatch: pytest.MonkeyPatch, page: Any) -> None:
    mesh.plant("x")
    mesh.await_blame("convicted:x", at="abcde")
    mesh.processes["y"].send_signal(signal.SIGSTOP)  # to e, as if its own clock had stood still: its link looks up
    assert_behind(mesh.sockets("e"))
    wait_until(lambda: mesh.status("e")["links_up"] == 0)
    assert [row["verdict"] for row in answer("show", "exclusions", *mesh.sockets("e"))["exclusions"]] == ["convicted"]
    compared = tally("agree", "--json", *mesh.sockets(*"abe"), check=False)
    assert compared.returncode == 1 and [one["router"] for one in json.loads(compared.stdout)["silent"]] == ["e"]
    assert not answer("explain", *mesh.sockets(*"ea"))["may_be_behind"]
    keep_only_the_public_key(mesh, monkeypatch)
    assert [row["verdict"] for row in answer("show", "exclusions", *mesh.sockets("e"))["exclusions"]] == ["unproven"]
    with running("web", "--port", "0", *mesh.sockets("e")) as server:
        page.open(re.search(r"http://\S+", server.stdout.readline())[0])
        assert "may be behind: it is held only by e" in page.text("#support.warning")


def test_routers_that_are_cut_off_together_do_not_agree(mesh: SmallMesh) -> None:
    for name in "abx":
        mesh.kill(name)
    assert_behind(mesh.sockets(*"ey"), (["agree"], ["explain"]))
    assert view_of(mesh.sockets(*"ey"))["may_be_behind"]


def test_a_liar_cannot_hide_a_conviction_in_silence(mesh: SmallMesh) -> None:
    mesh.plant("x")
    mesh.await_blame("convicted:x", at="abcdey")
    sockets = mesh.sockets(mesh.liar("a", lambda _, reply: reply.update(exclusions=[], events=[])))
    assert_behind(sockets, (["explain"],))
    assert answer("show", "exclusions", *sockets)["missed_convictions"] == ["x"]


@pytest.mark.parametrize("trick", ["an old answer", "one key thrice", "a convict's key"])
def test_a_liar_cannot_make_up_signers(mesh: SmallMesh, trick: str) -> None:
    ask(mesh.socket("a"), "canvass", challenge=1, items=[])
    wait_until(lambda: len(ask(mesh.socket("a"), "canvass", challenge=1).get("answers", [])) == 5)
    taped = ask(mesh.socket("a"), "canvass", challenge=1)
    mesh.plant("x")
    mesh.await_blame("convicted:x")
    edits = {"an old answer": lambda request, reply: reply.update(taped) if request["command"] == "canvass" else None,
             "one key thrice": vouching(mesh, "aaa", lambda *_: None),
             "a convict's key": vouching(mesh, "abx", lambda *_: None)}
    liar = mesh.liar("a", edits[trick])
    assert_behind(mesh.sockets(liar), (["show", "exclusions"],))
    assert tally("show", "exclusions", *mesh.sockets(liar, "c")).returncode == 0


def test_what_only_f_routers_sign_is_unproven(mesh: SmallMesh) -> None:
    def invent(reply: Json) -> None:
        reply["exclusions"] = [verdict("lossy:c:d")]
        for link in reply["links"]:
            link["state"] = {"cd": "lossy", "bc": "down"}.get("".join(link["ends"]), "up")

    sockets = mesh.sockets(*(mesh.liar(name, on_status(invent)) for name in "ab"))
    for rows in (answer("explain", *sockets)["verdicts"], answer("show", "exclusions", *sockets)["exclusions"]):
        assert [(row["verdict"], row["claim"]) for row in rows] == [("unproven", "lossy")]
    links = answer("show", "links", *sockets)["links"]
    assert {"".join(one["ends"]): (one["state"], one["claim"]) for one in links if one["state"] != "up"} == {
        "cd": ("unproven", "lossy"), "bc": ("unproven", "down")}
    assert "lossy:c:d (unproven)" in tally("agree", *sockets, check=False).stdout
    assert view_of(sockets)["troubles"] == []


def test_watch_calls_a_verdict_without_signers_unproven_and_names_those_of_a_true_one(mesh: SmallMesh) -> None:
    with running("watch", "--recent", "--json", *mesh.sockets(mesh.liar("y", claiming("lossy:c:d")), "c")) as watch:
        events = (event for event in map(json.loads, watch.stdout) if event.get("id"))
        assert next(events)["event"] == "unproven"
        mesh.plant("x")
        assert next(event for event in events if event["id"] == "convicted:x")["signed_by"]


def test_a_verdict_that_has_yet_to_reach_the_signers_is_waited_for(
        mesh: SmallMesh, monkeypatch: pytest.MonkeyPatch) -> None:
    mesh.plant("x")
    mesh.await_blame("convicted:x", at="abcdey")
    keep_only_the_public_key(mesh, monkeypatch)
    first = []

    def nobody_holds_it_at_first(request: Json, reply: Json) -> None:
        if request["command"] != "canvass":
            return
        first.append(request["challenge"])
        if first[0] == first[-1]:
            query = pb.Query(challenges=first[:1]).SerializeToString()
            reply.update(query=query.hex(), asked=3, answers=signed(mesh, "abc", query))

    liar = mesh.liar("a", nobody_holds_it_at_first)
    assert [row["verdict"] for row in answer("show", "exclusions", *mesh.sockets(liar))["exclusions"]] == ["convicted"]
    assert len(set(first)) > 1


def test_an_answer_with_more_items_than_fit_one_query_is_signed_to_its_end(
        mesh: SmallMesh, monkeypatch: pytest.MonkeyPatch) -> None:
    mesh.plant("x")
    mesh.await_blame("convicted:x", at="abcdey")
    keep_only_the_public_key(mesh, monkeypatch)
    filling = [verdict(f"lossy:router-{n}:its-neighbour") for n in range(700)]
    liar = mesh.liar("a", on_status(lambda reply: reply.update(exclusions=filling + reply["exclusions"])))
    reply = answer("show", "exclusions", *mesh.sockets(liar))
    assert [row["id"] for row in reply["exclusions"] if row["verdict"] != "unproven"] == ["convicted:x"]
    assert not reply["may_be_behind"]


def test_many_operators_at_once_all_get_their_answers(mesh: SmallMesh) -> None:
    with ThreadPoolExecutor(6) as operators:
        replies = list(operators.map(lambda n: answer(*QUESTIONS[n % len(QUESTIONS)], *mesh.sockets("d")), range(36)))
    assert [reply["may_be_behind"] for reply in replies] == [False] * 36


@pytest.fixture
def three(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(small_mesh, "NAMES", "abx")
    monkeypatch.setattr(small_mesh, "LINKS", ["ab", "bx", "xa"])


def test_in_a_mesh_of_no_more_than_f_all_but_the_convicts_will_do(three: None, mesh: SmallMesh) -> None:
    assert signers(answer("explain", *mesh.sockets("a"))) == "abx"
    mesh.kill("x")
    assert_behind(mesh.sockets("a"), (["explain"],))
    mesh.plant("x")
    mesh.await_blame("convicted:x", at="ab")
    assert tally("explain", *mesh.sockets("a")).stdout.startswith("x is convicted")


@pytest.mark.parametrize("passed_on", ["", "acd"])
def test_f_liars_and_one_router_that_is_cut_off_do_not_pass_a_pardoned_conviction(
        mesh: SmallMesh, monkeypatch: pytest.MonkeyPatch, passed_on: str) -> None:
    mesh.plant("x")
    mesh.await_blame("convicted:x", at="abcde")
    evidence = bytes.fromhex(ask(mesh.socket("a"), "evidence", id="convicted:x")["evidence"])
    mesh.kill("y")  # as if it held the pardon back from e, and passed on the queries
    pardon_but_for("e and y", "x", "--keys", mesh.keys, *mesh.sockets("d"))
    mesh.await_blame()
    keep_only_the_public_key(mesh, monkeypatch)

    def edit(request: Json, reply: Json) -> Any:
        if request["command"] != "canvass":
            return claiming("convicted:x", evidence)(request, reply)
        reply.clear()
        reply.update(ask(mesh.socket("e"), **request))
        if "query" in reply:
            query = bytes.fromhex(reply["query"])
            answers = reply["answers"] + signed(mesh, "by", query) + signed(mesh, passed_on, query, held=b"")
            reply.update(asked=len(answers), answers=answers)
        return None

    liar = mesh.sockets(mesh.liar("b", edit))
    [story] = answer("explain", *liar)["verdicts"]
    assert story["signed_by"] == ["b", "e", "y"]
    assert_behind(liar, (["explain"], ["show", "exclusions"]))


def test_routers_that_stood_still_together_do_not_answer_for_the_mesh(mesh: SmallMesh) -> None:
    """To a, x and y it is as if their own clocks had stood still: their links look up, and they are more than f."""
    reach = {key: mesh.status("a")[key] for key in ("joined_routers", "reachable_routers", "links_up")}
    for name in "bcde":
        mesh.processes[name].send_signal(signal.SIGSTOP)
    reply = answer("explain", *mesh.sockets(mesh.liar("a", on_status(lambda reply: reply.update(reach)))))
    assert (signers(reply), reply["quorum"], reply["complete"]) == ("axy", 5, False)


def test_silence_changes_the_status_and_not_a_conviction(mesh: SmallMesh, monkeypatch: pytest.MonkeyPatch) -> None:
    mesh.plant("x")
    mesh.await_blame("convicted:x", at="abcdey")
    keep_only_the_public_key(mesh, monkeypatch)
    for dead, status in (("ey", 0), ("d", 3)):
        for name in dead:
            mesh.kill(name)
        said = tally("show", "exclusions", "--json", *mesh.sockets("a"), check=False)
        assert (said.returncode, json.loads(said.stdout)["exclusions"][0]["verdict"]) == (status, "convicted")
