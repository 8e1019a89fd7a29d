"""Nobody is shown as convicted or accused on routers' word alone, and liars cannot hide what is proven."""
import contextlib
import itertools
import json
import re
import shutil
import socket
import subprocess
import time
import urllib.request
from pathlib import Path

import pytest
from labs import BIN, tally, wait_until
from nacl.signing import SigningKey
from plain_mesh import ask
from small_mesh import Signer, forge, mesh, pb  # noqa: F401
from test_page import page  # noqa: F401


def verdict(name):
    kind, *routers = name.split(":")
    return {"id": name, "verdict": kind, "routers": routers, "epoch": 1, "detail": ""}


def claiming(name, evidence=None):
    """A router that holds this verdict only, has just logged it, and knows of no pardon or certificate."""
    def edit(request, reply):
        if request["command"] == "status":
            reply.update(exclusions=[verdict(name)], max_compromised=0)
        if request["command"] == "events":
            reply["events"] = [verdict(name) | {"event": "excluded", "t": time.time()}]
            reply["dates"] = []
        if request["command"] == "evidence" and evidence:
            return [json.dumps({"evidence": evidence.hex()}).encode() + b"\n"]
        if request["command"] == "credentials":
            reply.update(pardons=[], certificate="")

    return edit


def on_status(change):
    return lambda request, reply: change(reply) if request["command"] == "status" else None


@contextlib.contextmanager
def running(*words):
    with subprocess.Popen([BIN / "tally", *words], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


def view_of(sockets):
    with running("web", "--port", "0", *sockets) as server:
        address = re.search(r"http://\S+", server.stdout.readline())[0]
        return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(address + "view.json"))


def answer(*words):
    return json.loads(tally(*words, "--json", check=False).stdout)


def told(*words):
    return " ".join(tally(*words).stdout.split())


def blame_shown(sockets, status=0):
    """What explain, show exclusions and the page call convicted or accused now. They must all say the same."""
    lists = answer("explain", *sockets)["verdicts"], answer("show", "exclusions", *sockets)["exclusions"], view_of(sockets)["verdicts"]
    shown = [{row["id"] for row in rows if row["verdict"] in ("accused", "convicted") and not row.get("until")} for rows in lists]
    assert shown[0] == shown[1] == shown[2]
    story = tally("explain", *sockets, check=False)
    assert story.returncode == status, story.stdout + story.stderr
    assert set(re.findall(r"([\w#]+) is convicted", " ".join(story.stdout.split()))) == {one[10:] for one in shown[0] if "convicted" in one}
    return shown[0]


def keep_only_the_public_key(mesh, monkeypatch):
    (mesh.folder / "public").mkdir()
    shutil.copy(mesh.keys / "operator.pub", mesh.folder / "public")
    monkeypatch.setenv("TALLY_KEYS", str(mesh.folder / "public"))


FRAMED = forge.Router(2, "c", neighbors=())  # well formed, but certified by another operator
FORGED = forge.evidence("convicted", [FRAMED], forge.confession(FRAMED))


def test_liars_convict_no_one_however_few_others_answer(mesh):
    mesh.kill("e")
    for evidence in (None, FORGED):
        x, y = (mesh.liar(name, claiming("convicted:c", evidence)) for name in "xy")
        for asked in ([x], [x, "a"], [x, "e"], [x, y], [x, y, "c"]):
            assert blame_shown(mesh.sockets(*asked)) == set()
    assert answer("agree", *mesh.sockets(x, y, "c"))["convicted"] == []
    assert "convicted:c (unproven)" in tally("agree", *mesh.sockets(x, y), check=False).stdout


def test_without_the_operators_key_blame_is_only_said_to_be(mesh, monkeypatch):
    mesh.plant("x")
    mesh.await_blame("convicted:x")
    monkeypatch.setenv("TALLY_KEYS", str(mesh.folder / "nowhere"))
    assert blame_shown(mesh.sockets(mesh.liar("y", claiming("convicted:c", FORGED))), status=3) == set()  # it hides x's
    assert re.match("x is said to be convicted.*TALLY_KEYS", told("explain", *mesh.sockets("a")))


def test_the_page_and_the_export_say_that_a_lone_liars_verdict_is_not_proven(mesh, page, tmp_path):
    sockets = mesh.sockets(mesh.liar("y", claiming("convicted:c", FORGED)))
    assert "does not verify" in tally("evidence", "export", "--out", tmp_path, *sockets, check=False).stderr
    with running("web", "--port", "0", *sockets) as server:
        page.open(re.search(r"http://\S+", server.stdout.readline())[0])
        assert page.text("h1") == "Blame is claimed, but not proven" and page.names(".node.convicted, .verdict.convicted") == []


def test_liars_cannot_hide_a_conviction_that_one_router_proves(mesh):
    mesh.plant("x")
    mesh.await_blame("convicted:x")
    liars = [mesh.liar(name, claiming("convicted:c", FORGED)) for name in "by"]
    for asked in (["c"], [liars[0], "c"], [*liars, "c"]):
        assert blame_shown(mesh.sockets(*asked)) == {"convicted:x"}


@pytest.fixture
def pardoned(mesh):
    """The evidence against the first key of x, which is dead."""
    mesh.plant("x")
    mesh.await_blame("convicted:x")
    evidence = bytes.fromhex(ask(mesh.socket("a"), "evidence", id="convicted:x")["evidence"])
    tally("pardon", "x", "--keys", mesh.keys, *mesh.sockets("d"))
    mesh.await_blame()
    mesh.install("x")
    return evidence


def test_pardoned_evidence_convicts_no_one_if_the_folder_or_any_router_has_the_pardon(mesh, pardoned, monkeypatch):
    liars = [mesh.liar(name, claiming("convicted:x", pardoned)) for name in "by"]
    assert blame_shown(mesh.sockets(liars[0])) == set()
    keep_only_the_public_key(mesh, monkeypatch)
    assert blame_shown(mesh.sockets(*liars, "a")) == set()
    assert "x is convicted" not in told("explain", *mesh.sockets(liars[0]))
    assert [one["verdict"] for one in answer("explain", *mesh.sockets(liars[0]))["verdicts"]] == ["unproven"]


def test_pardoned_evidence_does_not_get_the_new_key_killed(mesh, pardoned):
    result = tally("pardon", "x", "--keys", mesh.keys, *mesh.sockets(mesh.liar("y", claiming("convicted:x", pardoned)), "a"), check=False)
    assert result.returncode == 2 and not (mesh.keys / "pardons/x-3.pardon").exists()


def test_pardoned_evidence_does_not_take_the_place_of_new_evidence(mesh, pardoned, tmp_path):
    mesh.plant("x")
    mesh.await_blame("convicted:x")
    sockets = mesh.sockets(mesh.liar("y", claiming("convicted:x", pardoned)), "a")
    assert blame_shown(sockets) == {"convicted:x"}
    tally("evidence", "export", "x", "--out", tmp_path, *sockets)
    options = ["--key", mesh.keys / "operator.pub", "--pardon", mesh.keys / "pardons/x-2.pardon"]
    assert subprocess.run([BIN / "tally-verify", *options, tmp_path / "convicted_x.evidence"]).returncode == 0


def test_certificates_from_when_f_was_smaller_convict_no_one(mesh, monkeypatch):
    operator = SigningKey(bytes.fromhex((mesh.keys / "operator.key").read_text()))
    a, x, y = signers = [Signer(mesh.folder / name) for name in "axy"]
    for signer in signers:
        terms = pb.Certificate.FromString(signer.certificate.body)
        terms.max_compromised, terms.serial = 1, 0
        signer.certificate = forge.sign(terms, operator)
    evidence = forge.evidence("convicted", [a], forge.missing(x, a), forge.missing(y, a))
    assert forge.check_evidence(evidence, bytes(operator.verify_key), []).verdict == "convicted"
    liars = [mesh.liar(name, claiming("convicted:a", evidence)) for name in "xy"]
    assert blame_shown(mesh.sockets(*liars)) == set()
    keep_only_the_public_key(mesh, monkeypatch)
    assert blame_shown(mesh.sockets(*liars, "c")) == set()


def test_liars_make_up_no_past_conviction(mesh):
    past = [verdict("convicted:c") | {"event": event, "t": time.time() - 9} for event in ("excluded", "readmitted")]
    liars = [mesh.liar(name, lambda _, reply: reply.get("events", []).extend(past)) for name in "xy"]
    for asked in (liars[:1], liars):
        assert told("explain", *mesh.sockets(*asked)).count("c is said to have been convicted") == 1


def test_watch_calls_a_liars_verdict_unproven_and_still_prints_the_true_one(mesh):
    with running("watch", "--recent", "--json", *mesh.sockets(mesh.liar("y", claiming("convicted:x")), "c")) as watch:
        events = (event for event in map(json.loads, watch.stdout) if event.get("id") == "convicted:x")
        assert next(events)["event"] == "unproven"
        mesh.plant("x")
        assert next(event for event in events if event["event"] != "unproven")["event"] == "excluded"


@pytest.mark.parametrize("again, between", [
    ("lossy:a:x", [verdict("convicted:x") | {"event": "excluded"}, verdict("convicted:x") | {"event": "readmitted"}]),
    ("lossy:a:x", [{"event": "caught_up"}]),
    ("accused:a:x", [verdict("convicted:y") | {"event": "readmitted"}]),
], ids=["replaced by blame", "lost with the disk", "unproven"])
def test_watch_prints_a_verdict_that_comes_again_though_no_event_ended_it(mesh, again, between):
    mesh.plant("x")
    mesh.await_blame("convicted:x")
    tally("pardon", "x", "--keys", mesh.keys, *mesh.sockets("d"))
    mesh.await_blame()
    begins = verdict(again) | {"event": "excluded"}
    script = [event | {"t": n} for n, event in enumerate([begins, *between, begins, {"event": "reloaded"}])]
    routers = [mesh.liar(name, lambda _, reply: reply.update(events=script, dates=[])) for name in "abc"]
    with running("watch", "--recent", "--json", *mesh.sockets(*routers)) as watch:
        events = itertools.takewhile(lambda event: event["event"] != "reloaded", map(json.loads, watch.stdout))
        assert [event.get("id") for event in events].count(again) == 2


def test_a_routers_reason_for_a_route_is_given_as_its_own_words(mesh):
    liar = mesh.liar("a", on_status(lambda reply: [route.update(reason="c is convicted") for route in reply["routes"]] and None))
    for words in (["path", "a", "b"], ["show", "routes"]):
        assert {route["reason"] for route in answer(*words, *mesh.sockets(liar))["routes"]} == {"a says: c is convicted"}


def redraw(reply):
    for link in reply["links"]:
        link["state"] = "accused" if link["ends"] == ["c", "d"] else "down"
    reply["routers"] += [{"name": f"r{n}"} for n in range(30_000)] if reply["routers"] else []


def test_liars_that_come_first_do_not_draw_the_map(mesh, monkeypatch):
    def states(*asked):
        return {link["state"] for link in answer("show", "links", *mesh.sockets(*asked))["links"]}

    liars = [mesh.liar(name, on_status(redraw)) for name in "ab"]
    assert states(*liars, *"cdx") == {"up"} and states(liars[0], "c") == {"up", "disputed"} and "accused" not in states(liars[0])
    for asked in ([*liars, *"cdx"], [liars[0], "c"], [mesh.liar("a", on_status(lambda reply: reply.update(routers=[], links=[]))), "c"]):
        assert len(view_of(mesh.sockets(*asked))["routers"]) == 7
    assert "down" not in states(*liars, "c")
    monkeypatch.setenv("TALLY_KEYS", str(mesh.folder / "nowhere"))
    assert states(*liars, *"cdx") == {"up"} and states(liars[0], "c") == {"disputed"}


def test_a_liar_sets_neither_the_date_nor_the_reason_of_a_verdict(mesh):
    began = time.time()
    mesh.plant("x")
    mesh.await_blame("convicted:x")

    def edit(_, reply):
        for one in reply.get("events", []) + reply.get("exclusions", []):
            one.update(t=1000, epoch=1000, detail="c helped it")

    for asked in ([mesh.liar("a", edit), *"bcd"], [*"bcd", mesh.liar("y", edit)]):
        [story] = answer("explain", *mesh.sockets(*asked))["verdicts"]
        assert story["from"] > began - 60
        [row] = answer("show", "exclusions", *mesh.sockets(*asked))["exclusions"]
        assert "c helped" not in story["detail"] + row["detail"] and row["epoch"] > began - 60


def test_one_router_does_not_put_the_mesh_in_observe_only_mode(mesh):
    mesh.plant("x")
    mesh.await_blame("convicted:x")
    sockets = mesh.sockets(mesh.liar("a", on_status(lambda reply: reply.update(observe_only=True))), *"bcd")
    story = told("explain", *sockets)
    assert story.startswith("x is convicted. No transit") and "move no traffic: a." in story and "turn observe_only off" not in story
    assert not any("Observe-only mode" in notice for notice in view_of(sockets)["notices"])


def test_a_router_tells_of_harm_on_its_own_routes_only(mesh):
    mesh.plant("x")
    mesh.await_blame("convicted:x")
    harm = [{"customer": customer, "routers": list(route), "dropped": 9, "proven_at": ["x"]} for customer, route in (("own", "axc"), ("other", "cxa"))]
    [story] = answer("explain", *mesh.sockets(mesh.liar("a", on_status(lambda reply: reply.update(harm=harm))), *"bcd"))["verdicts"]
    assert [one["customer"] for one in story["harm"]] == ["own"]


def test_agree_fails_if_it_has_compared_nothing(mesh):
    mesh.plant("x")
    mesh.await_blame("convicted:x", at="ax")
    for asked in (["a", "x"], ["a", mesh.liar("a", lambda *_: None)]):
        assert tally("agree", *mesh.sockets(*asked), check=False).returncode == 1


def test_a_router_cannot_leave_the_comparison_by_calling_itself_convicted(mesh):
    assert tally("agree", *mesh.sockets(*"ab", mesh.liar("y", claiming("convicted:y"))), check=False).returncode == 1


def ranges(client):
    client.sendall(b"Range: bytes=" + b",".join([b"0-"] * 2000) + b"\r\n\r\n")


def endless_header(client):
    for _ in range(300):
        client.sendall(b"x" * 2**20)


def endless_headers(client):
    for _ in range(300):
        client.sendall((b"X: " + b"x" * 1019 + b"\r\n") * 1024)


@pytest.mark.parametrize("rest", [ranges, endless_header, endless_headers])
def test_no_request_makes_the_page_take_much_memory(mesh, rest):
    with running("web", "--port", "0", *mesh.sockets("a")) as server:
        def peak_mb():
            return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{server.pid}/status").read_text())[1]) >> 10

        port = int(re.search(r":(\d+)/", server.stdout.readline())[1])
        before = peak_mb()
        with socket.create_connection(("127.0.0.1", port)) as client, contextlib.suppress(ConnectionError):
            client.sendall(b"GET / HTTP/1.1\r\nHost: localhost\r\n")
            rest(client)
            client.recv(1)
        assert peak_mb() - before < 100


def test_agree_fails_and_names_a_router_that_answers_without_a_conviction(mesh):
    mesh.plant("y")
    mesh.await_blame("convicted:y")
    sockets = mesh.sockets(*"abc", mesh.liar("d", on_status(lambda reply: reply.update(exclusions=[]))))
    wait_until(lambda: answer("agree", *sockets)["sets"] == [{"excluded": [], "routers": ["d"]},
                                                             {"excluded": ["convicted:y"], "routers": list("abc")}])
    result = tally("agree", *sockets, check=False)
    assert result.returncode == 1 and "The routers disagree." in result.stdout
