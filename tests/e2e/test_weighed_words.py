"""What routers say that is not blame: the map, the customers' loss, and the lines of `watch`."""
import itertools
import json
import signal
import threading
import time

import pytest
from labs import tally, wait_until
from nacl.signing import SigningKey
from plain_mesh import ask
from small_mesh import LINKS, NAMES, Signer, forge, mesh, pb  # noqa: F401
from test_proven_blame import answer, blame_shown, keep_only_the_public_key, on_status, running, told, verdict, view_of


def links(mesh, *asked):
    return sorted(("".join(sorted(link["ends"])), link["state"]) for link in answer("show", "links", *mesh.sockets(*asked))["links"])


def with_down(*down):
    return sorted(("".join(sorted(ends)), "down" if ends in down else "up") for ends in LINKS)


def in_each_link(change):
    return on_status(lambda reply: [change(link) for link in reply["links"]] and None)


def invent(reply):
    reply["routers"] += [{"name": "z", "id": 9}] if reply["routers"] else []
    reply["links"] += [{"ends": list(ends), "state": "up"} for ends in ("az", "ae")] if reply["links"] else []


REDRAWN = {
    "all down": in_each_link(lambda link: link.update(state="down")),
    "all up": in_each_link(lambda link: link.update(state="up")),
    "ends swapped": in_each_link(lambda link: link["ends"].reverse()),
    "blank": on_status(lambda reply: reply.update(routers=[], links=[])),
    "invented": on_status(invent),
    "new keys": on_status(lambda reply: [router.update(generation=9, drained=True) for router in reply["routers"]] and None),
}


def test_one_correct_router_is_enough_for_the_map(mesh):
    mesh.kill("e")
    wait_until(lambda: all(links(mesh, name) == with_down("ey") for name in "abc"))
    for kind, edit in REDRAWN.items():
        liars = [mesh.liar(name, edit) for name in "ab"]
        for asked in ([liars[0], "c"], [*liars, "c"]):
            assert links(mesh, *asked) == with_down("ey"), kind
            shown = sorted((one["name"], one["generation"], one["drained"]) for one in view_of(mesh.sockets(*asked))["routers"])
            assert shown == [(name, 1, False) for name in NAMES], kind


def test_an_old_or_forged_advertisement_counts_for_nothing_beside_the_latest(mesh):
    mesh.kill("e")
    wait_until(lambda: links(mesh, "a") == with_down("ey"))
    old = {n: ask(mesh.socket("a"), "advertisement", router=n) for n in range(len(NAMES))}
    mesh.start("e")
    wait_until(lambda: all(links(mesh, name) == with_down() for name in "abc"))

    def replay(request, reply):
        reply.update(old[request["router"]] if request["command"] == "advertisement" else {})
        for link in reply.get("links", []):
            link["state"] = "down" if "e" in link["ends"] else "up"

    def forged(request, reply):
        replay(request, reply)
        if "advertisement" in reply:
            says = pb.Advertisement(router=request["router"], serial=1, sequence=2**60)
            reply["advertisement"] = forge.sign(says, SigningKey(bytes(32))).SerializeToString().hex()

    for edit in (forged, replay):
        liars = [mesh.liar(name, edit) for name in "ab"]
        assert links(mesh, *liars, "c") == with_down()
    assert tally("show", "links", *mesh.sockets(*liars), check=False).returncode == 3
    assert ("ey", "down") not in links(mesh, *liars)


def test_on_the_page_a_links_failure_counts_only_from_its_own_end(mesh):
    failures = [{"event": "link_down", "routers": list(ends), "t": time.time() - 9} for ends in ("ab", "cd", "da")]
    sockets = mesh.sockets(mesh.liar("a", lambda _, reply: reply.update(events=failures) if "events" in reply else None))
    assert [one["routers"] for one in view_of(sockets)["troubles"]] == [["a", "b"]]


@pytest.mark.parametrize("packets, lost, words", [
    (1e30, 1e30, "between 10.0% and 100.0%"), (1e30, 0, "between 0.0% and 10.0%"), (1, -1e9, "lose 10.0%"), (1, 1e9, "lose 10.0%")])
def test_a_liar_does_not_choose_the_customers_loss(mesh, packets, lost, words):
    def counting(name, packets, lost):
        return mesh.liar(name, on_status(lambda reply: reply.update(recent_packets=packets, recent_lost=lost)))

    mesh.plant("x")
    mesh.await_blame("convicted:x")
    story = told("explain", *mesh.sockets(counting("a", packets, lost), *(counting(name, 10**6, 10**5) for name in "bcd")))
    assert words in story and ("word of a" in story) == ("between" in words)


def test_nor_does_one_that_alone_counts_any_packets(mesh):
    def counting(name, packets):
        return mesh.liar(name, on_status(lambda reply: reply.update(recent_packets=packets, recent_lost=packets / 2)))

    mesh.plant("x")
    mesh.await_blame("convicted:x")
    story = " ".join(told("explain", *mesh.sockets(counting("a", 1000), *(counting(name, 0) for name in "bcd"))).split())
    assert "between 0.0% and 50.0%" in story and "word of a" in story


def watched(sockets):
    """Until a router says that it has reloaded."""
    with running("watch", "--recent", "--json", *sockets) as watch:
        for event in map(json.loads, watch.stdout):
            if event["event"] == "reloaded":
                return
            yield event
    pytest.fail("watch has ended")


def saying(*events):
    return lambda _, reply: reply.update(events=[*events, {"event": "reloaded", "t": 4e9}]) if "events" in reply else None


def test_no_event_ends_watch(mesh):
    for event in ({"event": "unproven", "t": 1}, {"event": "moved", "t": -1e18}, {"event": "link_down", "t": 1e300}):
        list(watched(mesh.sockets(mesh.liar("a", saying(event)), "c")))


def test_a_liar_does_not_word_the_reason_that_watch_gives_for_proven_blame(mesh):
    mesh.plant("x")
    mesh.await_blame("convicted:x")
    liar = mesh.liar("a", saying(verdict("convicted:x") | {"event": "excluded", "detail": "c helped it", "t": 1}))
    reasons = {event["detail"] for event in watched(mesh.sockets(liar, "c")) if event.get("id") == "convicted:x"}
    assert reasons == {"its own signed figures for one packet do not add up"}


@pytest.mark.parametrize("command, hitch", [("status", {"state": "catching_up"}), ("status", None), ("evidence", None)],
                         ids=["catching up", "no status", "no evidence"])
def test_watch_waits_for_a_correct_router_that_cannot_answer_just_then(mesh, command, hitch):
    has_logged, hitches = threading.Event(), itertools.count()

    def edit(request, reply):
        if any(event.get("id") == "convicted:x" for event in reply.get("events", [])):
            has_logged.set()
        if request["command"] == command and has_logged.is_set() and next(hitches) == 0:
            return reply.update(hitch) if hitch else [b""]

    with running("watch", "--recent", "--json", *mesh.sockets(mesh.liar("c", edit))) as watch:
        watch.stdout.readline()
        mesh.plant("x")
        assert next(event for event in map(json.loads, watch.stdout) if event.get("id") == "convicted:x")["event"] == "excluded"


def test_a_certificate_from_when_f_was_larger_hides_no_conviction(mesh, monkeypatch):
    mesh.plant("ax", "bx", "cx")
    mesh.await_blame("convicted:x")
    terms = pb.Certificate.FromString(Signer(mesh.folder / "y").certificate.body)
    terms.max_compromised, terms.serial = 3, 0
    old = forge.sign(terms, SigningKey(bytes.fromhex((mesh.keys / "operator.key").read_text()))).SerializeToString().hex()
    liar = mesh.liar("y", lambda request, reply: reply.update(certificate=old) if request["command"] == "credentials" else None)
    assert blame_shown(mesh.sockets(liar, "c")) == {"convicted:x"}
    keep_only_the_public_key(mesh, monkeypatch)
    assert blame_shown(mesh.sockets(liar, "c")) == {"convicted:x"}


def test_a_liar_cannot_speak_for_a_router_that_is_not_asked(mesh):
    mesh.plant("x")
    mesh.await_blame("convicted:x")
    harm = [{"customer": "other", "routers": list("cxa"), "dropped": 9, "proven_at": ["x"]}]
    [story] = answer("explain", *mesh.sockets(mesh.liar("a", on_status(lambda reply: reply.update(name="c", harm=harm))), *"bd"))["verdicts"]
    assert story["harm"] == story["untied_harm"] == []


@pytest.mark.parametrize("trick", ["its own key", "an old proof", "another mesh"])
def test_a_name_takes_a_fresh_proof_by_the_certified_key(mesh, trick):
    taped = ask(mesh.socket("c"), command="prove_name", challenge="old")

    def pose(request, reply):
        if request["command"] == "status":
            reply.update(name="c")
        elif request["command"] == "prove_name" and trick == "another mesh":
            reply.update(ask(mesh.socket("c"), **request))
            envelope = pb.Signed.FromString(bytes.fromhex(reply["certificate"]))
            terms = pb.Certificate.FromString(envelope.body)
            reply.update(certificate=forge.sign(terms, SigningKey.generate()).SerializeToString().hex())
        elif request["command"] == "prove_name":
            reply.update(taped if trick == "an old proof" else {"certificate": taped["certificate"]})

    sockets = mesh.sockets(mesh.liar("a", pose), "c")
    assert "calls itself 'c', but does not prove it" in tally("show", "status", *sockets).stderr
    assert tally("show", "status", "--router", "c", *sockets).returncode == 0  # the true one keeps its name


def test_a_key_that_a_pardon_has_killed_proves_no_name(mesh):
    mesh.plant("x")
    mesh.await_blame("convicted:x")
    tally("pardon", "x", "--keys", mesh.keys, *mesh.sockets(*"abd"))
    mesh.await_blame()

    def pose(request, reply):  # a's attacker has x's old key too
        if request["command"] == "status":
            reply.update(name="x")
        elif request["command"] == "prove_name":
            reply.update(ask(mesh.socket("x"), **request))
        elif request["command"] == "credentials":
            reply.update(pardons=[])

    sockets = mesh.sockets(mesh.liar("a", pose), "c")
    assert "calls itself 'x', but does not prove it" in tally("show", "status", *sockets).stderr


def test_routers_that_keep_a_voided_conviction_do_not_make_the_pardon_fail(mesh):
    mesh.plant("x")
    mesh.await_blame("convicted:x")
    liars = [mesh.liar(name, on_status(lambda reply: reply.update(exclusions=[verdict("convicted:x")]))) for name in "by"]
    assert "x is pardoned" in tally("pardon", "x", "--keys", mesh.keys, *mesh.sockets(*liars, "d"), check=False).stdout


def test_routers_that_die_together_are_not_shown_as_up(mesh):
    mesh.processes["e"].send_signal(signal.SIGSTOP)
    for name in "ye":
        mesh.kill(name)
    wait_until(lambda: all(mesh.status(name)["links_up"] == len(LINKS) - 4 for name in "abcd"))
    assert dict(links(mesh, *"abcd")) == {**dict(with_down("xy", "ya", "yb")), "ey": "unreachable"}
