"""An answer says "none", "0" or "up", and exits with 0, only if it has heard enough to know."""
import contextlib
import json
import shutil
import signal
import subprocess
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any

import pytest
import small_mesh
from labs import BIN, ROOT, Lab, scenario_file, tally, wait_until
from small_mesh import SmallMesh, mesh  # noqa: F401
from test_proven_blame import answer, keep_only_the_public_key, on_status, verdict

Json = dict[str, Any]


def incomplete(*words: str) -> Json:
    said, as_json = (tally(*words, *more, check=False) for more in ([], ["--json"]))
    reply = json.loads(as_json.stdout)
    assert (said.returncode, as_json.returncode, reply["complete"]) == (3, 3, False), words
    assert not said.stdout.startswith(("No ", "Nothing")), said.stdout
    return reply


@pytest.fixture
def with_a_site(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[SmallMesh]:
    """p, q and r hang off y, and are enough to sign for each other."""
    monkeypatch.setattr(small_mesh, "NAMES", "abcdxypqr")
    monkeypatch.setattr(small_mesh, "LINKS", [*small_mesh.LINKS[:-1], "yp", "pq", "qr", "rp"])
    made = SmallMesh(tmp_path)
    monkeypatch.setenv("TALLY_KEYS", str(made.keys))
    yield made
    made.close()


def cut_off(mesh: SmallMesh, site: str) -> None:
    """By the death of y."""
    mesh.kill("y")
    for part in (site, "abcdx"):
        wait_until(lambda: all(mesh.status(name)["reachable_routers"] == len(part) for name in part))


def test_what_only_each_router_knows_takes_every_router_that_is_named(mesh: SmallMesh) -> None:
    mesh.kill("e")
    for subject in ("status", "neighbors", "routes", "segments", "protected", "drops"):
        assert len(incomplete("show", subject, *mesh.sockets(*"ae"))["silent"]) == 1
        assert json.loads(tally("show", subject, "--json", *mesh.sockets("a")).stdout)["complete"]


def test_a_customer_has_sent_nothing_only_if_every_router_says_so(mesh: SmallMesh) -> None:
    words = ["explain", "--customer", "acme", "--since", "1s"]
    wait_until(lambda: answer(*words, *mesh.sockets(*"abcdexy"))["ingresses"] == [])
    assert "Check its name" in tally(*words, *mesh.sockets(*"abcdexy")).stdout
    assert incomplete(*words, *mesh.sockets(*"abcdxy"))["not_asked"] == 1
    mesh.kill("e")
    assert len(incomplete(*words, *mesh.sockets(*"abcdexy"))["silent"]) == 1


def test_a_router_that_is_behind_does_not_say_that_there_is_no_order(mesh: SmallMesh) -> None:
    cut_off(mesh, "e")
    tally("avoid", "b", "--keys", mesh.keys, *mesh.sockets("a"))
    assert incomplete("show", "orders", *mesh.sockets("e"))["may_be_behind"]
    mesh.kill("e")
    shutil.rmtree(mesh.folder / "e/state")
    mesh.start("e")
    said = tally("show", "orders", *mesh.sockets("e"), check=False)
    assert (said.returncode, said.stdout) == (3, "") and "has not caught up" in said.stderr
    [row] = answer("show", "status", *mesh.sockets("e"))["status"]
    assert (row["state"], row["excluded"]) == ("catching_up", None)


def test_an_order_and_its_replacement_each_have_their_own_holders(mesh: SmallMesh) -> None:
    order = ["avoid", "b", "--keys", mesh.keys, *mesh.sockets("a"), "--for"]
    tally(*order, "24h")
    wait_until(lambda: mesh.status("e")["orders"])
    cut_off(mesh, "e")
    tally(*order, "1h")
    rows = answer("show", "orders", *mesh.sockets(*"ea"))["orders"]
    assert [(row["holders"], row["remaining_s"] > 7200) for row in rows] == [(["e"], True), (["a"], False)]


def test_a_router_that_is_cut_off_does_not_deny_a_conviction_to_export(mesh: SmallMesh) -> None:
    words = ["evidence", "export", "x", "--out", mesh.folder / "out"]
    assert tally(*words, *mesh.sockets("e"), check=False).returncode == 2
    mesh.processes["y"].send_signal(signal.SIGSTOP)
    mesh.plant("x")
    said = tally(*words, *mesh.sockets("e"), check=False)
    assert said.returncode == 3 and "may be behind" in said.stderr and "is in force" not in said.stderr


def test_a_site_that_is_cut_off_does_not_speak_for_the_mesh(with_a_site: SmallMesh) -> None:
    cut_off(with_a_site, "pqr")
    assert incomplete("show", "exclusions", *with_a_site.sockets("q"))["cut_off"] == ["q"]
    assert answer("show", "exclusions", *with_a_site.sockets(*"pqra"))["complete"]
    compared = tally("agree", "--json", *with_a_site.sockets(*"pqrabcdx"), check=False)
    assert (compared.returncode, json.loads(compared.stdout)["not_heard"]) == (1, list("pqr"))


def test_neither_half_of_an_even_split_speaks_for_the_mesh(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    with contextlib.closing(SmallMesh(tmp_path, "abcdpqrs", "ab bc cd da dp pq qr rs sp".split())) as made:
        monkeypatch.setenv("TALLY_KEYS", str(made.keys))
        made.kill("p")
        made.plant("s")
        made.await_blame("convicted:s", at="qr")
        wait_until(lambda: all(made.status(name)["reachable_routers"] == 4 for name in "abcd"))
        assert incomplete("show", "exclusions", *made.sockets("a"))["may_be_behind"]
        both = answer("show", "exclusions", *made.sockets(*"abcdqr"))
        assert [row["id"] for row in both["exclusions"]] == ["convicted:s"]


def test_a_site_does_not_speak_for_the_mesh_however_long_its_links_look_up(with_a_site: SmallMesh) -> None:
    reach = {key: with_a_site.status("q")[key] for key in ("joined_routers", "reachable_routers", "links_up")}
    cut_off(with_a_site, "pqr")
    assert tally("avoid", "b", *with_a_site.sockets("a"), check=False).returncode == 3
    unaware = with_a_site.liar("q", on_status(lambda reply: reply.update(reach)))
    assert incomplete("show", "orders", *with_a_site.sockets(unaware))["may_be_behind"]


def test_a_liar_cannot_hide_an_order_or_a_link_that_is_down(mesh: SmallMesh) -> None:
    def all_is_well(reply: Json) -> None:
        reply["orders"] = []
        for link in reply["links"]:
            link.update(state="up", is_up=True)

    liar = mesh.sockets(mesh.liar("a", on_status(all_is_well)))
    tally("avoid", "b", *mesh.sockets("a"))
    cut_off(mesh, "e")
    for subject in ("orders", "links"):
        assert incomplete("show", subject, *liar)["may_be_behind"]
        assert answer("show", subject, *mesh.sockets("c"))["complete"]


def test_agreement_takes_the_routers_that_were_not_named_too(mesh: SmallMesh) -> None:
    tally("agree", *mesh.sockets(*"abcdexy"))
    said = tally("agree", *mesh.sockets(*"abcdxy"), check=False)
    assert said.returncode == 1 and "Not asked: 1 of the mesh's routers" in said.stdout


@pytest.mark.parametrize("command", ["status", "prove_name"])
def test_a_router_that_is_late_with_its_name_does_not_seem_to_have_no_routes(mesh: SmallMesh, command: str) -> None:
    asked = []

    def late_once(request: Json, reply: Json) -> None:
        asked.append(request["command"])
        if request["command"] == command and asked.count(command) == 1:
            slow.closing.wait(5)

    slow = mesh.liar("a", late_once)
    reply = answer("show", "routes", *mesh.sockets(slow, "b"))
    assert not reply["complete"] and "did not give its name in time" in reply["silent"][0]["why"]


def test_a_full_list_of_harm_is_a_caveat(mesh: SmallMesh) -> None:
    mesh.plant("x")
    mesh.await_blame("convicted:x")
    rows = [{"customer": f"c{n}", "routers": list("abc"), "dropped": 9} for n in range(256)]
    sockets = mesh.sockets(mesh.liar("a", on_status(lambda reply: reply.update(harm=rows))), "b")
    assert "only the 256 worst counts of harm are kept at a" in tally("explain", *sockets).stderr
    assert not any("256 worst" in caveat for caveat in answer("explain", *mesh.sockets(*"ab"))["caveats"])


def test_a_site_that_has_restarted_behind_a_cut_knows_that_it_is_not_the_mesh(with_a_site: SmallMesh) -> None:
    for name in "ypqr":
        with_a_site.kill(name)
    for name in "pqr":
        with_a_site.start(name)
    wait_until(lambda: with_a_site.status("q")["reachable_routers"] == 3)
    assert answer("show", "status", *with_a_site.sockets("q"))["cut_off"] == ["q"]


def test_an_empty_disk_in_a_site_that_has_run_on_seals_as_the_site_does_and_does_not_speak_for_the_mesh(
        with_a_site: SmallMesh) -> None:
    def seals(name: str) -> dict[int, str]:
        events = map(json.loads, (with_a_site.folder / name / "events.jsonl").read_text().split("\n")[:-1])
        return {event["epoch"]: event["excluded"] for event in events if event["event"] == "epoch"}

    cut_off(with_a_site, "pqr")
    with_a_site.plant("x")
    with_a_site.await_blame("convicted:x")
    with_a_site.kill("p")
    shutil.rmtree(with_a_site.folder / "p/state")
    with_a_site.start("p")
    wait_until(lambda: with_a_site.status("p")["sealed_epoch"] > 0)
    epoch = with_a_site.status("p")["sealed_epoch"]
    wait_until(lambda: all(epoch in seals(name) for name in "pq"))
    assert seals("p")[epoch] == seals("q")[epoch]
    assert incomplete("show", "exclusions", *with_a_site.sockets(*"pqr"))["exclusions"] == []


def test_the_link_from_a_dead_router_to_one_that_is_heard_is_not_up(with_a_site: SmallMesh) -> None:
    with_a_site.kill("p")
    for part in ("qr", "abcdxy"):
        wait_until(lambda: all(with_a_site.status(name)["reachable_routers"] == len(part) for name in part))
    links = answer("show", "links", *with_a_site.sockets(*"abcdxyq"))["links"]
    assert {"".join(sorted(link["ends"])): link["state"] for link in links if link["state"] != "up"} == {
        "py": "down", "pq": "unreachable", "pr": "unreachable"}


def test_routers_with_stale_verdicts_do_not_keep_a_conviction_from_its_signers(
        with_a_site: SmallMesh, monkeypatch: pytest.MonkeyPatch) -> None:
    cut_off(with_a_site, "pqr")
    with_a_site.plant("x")
    with_a_site.await_blame("convicted:x")
    keep_only_the_public_key(with_a_site, monkeypatch)
    stale = on_status(lambda reply: reply.update(exclusions=[verdict("unstable:p:q"), verdict("unstable:p:y")]))
    sockets = with_a_site.sockets(*(with_a_site.liar(name, stale) for name in "pqr"), *"abcd")
    rows = json.loads(tally("show", "exclusions", "--json", *sockets).stdout)["exclusions"]
    assert [row["verdict"] for row in rows] == ["convicted", "unproven", "unproven"]


def inventing_loss(route: str) -> Any:
    loss = {"customer": "acme", "cause": "ALTERED", "place": list(route), "traced_to": ["c"], "lost": 4000}
    return lambda request, reply: reply.update(losses=[loss]) if request["command"] == "customer" else None


def test_a_convicts_word_is_left_out_of_every_answer(mesh: SmallMesh) -> None:
    sockets = mesh.sockets(mesh.liar("x", inventing_loss("xcd")), *"ab")
    assert answer("explain", "--customer", "acme", *sockets)["lost"] == 4000
    mesh.plant("x")
    mesh.await_blame("convicted:x")
    reply = incomplete("explain", "--customer", "acme", *sockets)
    assert (reply["lost"], reply["losses"], reply["convicted"]) == (0, [], ["x"])
    for subject, table in (("neighbors", "neighbors"), ("routes", "routes"), ("drops", "balance")):
        assert {row["router"] for row in answer("show", subject, *sockets)[table]} == {"a", "b"}
    assert {"router": "x", "state": "convicted"} in answer("show", "status", *sockets)["status"]


def test_a_convict_is_not_believed_beside_a_router_that_has_missed_its_conviction(mesh: SmallMesh) -> None:
    cut_off(mesh, "e")
    mesh.plant("x")
    mesh.await_blame("convicted:x", at="ax")
    liar = mesh.liar("x", inventing_loss("xcd"))
    for others in ("", "e"):
        assert "convict" in incomplete("explain", "--customer", "acme", *mesh.sockets(liar, *others))["shortfall"]


def test_a_pardoned_router_with_its_old_key_is_not_called_convicted(tmp_path: Path) -> None:
    with Lab(scenario_file(tmp_path), tmp_path / "lab") as lab:
        lab.do({"attack": {"routers": ["b"], "action": "drop", "rate": 0.2, "customer": "acme", "cover": "none"}})
        wait_until(lambda: all("convicted:b" in json.dumps(lab.status(name)["exclusions"]) for name in "abcdef"))
        tally("pardon", "b", "--keys", lab.folder, "--socket", lab.folder / "routers/e/control.sock")
        reply = answer("show", "status", "--lab", lab.folder)
        assert reply["convicted"] == [] and {"router": "b", "state": "revoked"} in reply["status"]


def test_a_router_does_not_speak_of_anothers_routes(mesh: SmallMesh) -> None:
    [loss] = answer("explain", "--customer", "acme", *mesh.sockets(mesh.liar("x", inventing_loss("bcd"))))["losses"]
    assert (loss["ingress"], loss["place"], loss["traced_to"]) == ("x", [], [])
    rows = [{"routers": list("bcd")}, {"routers": list("xcd")}]
    liar = mesh.liar("x", on_status(lambda reply: reply.update(segments=rows, tallies=rows)))
    reply = answer("show", "segments", *mesh.sockets(liar))
    assert [row["routers"] for row in reply["segments"] + reply["tallies"]] == [list("xcd")] * 2


@pytest.mark.parametrize("subject, key", [("segments", "more_segments"), ("protected", "more_protections")])
def test_a_list_that_is_cut_says_so(mesh: SmallMesh, subject: str, key: str) -> None:
    sockets = mesh.sockets(mesh.liar("a", on_status(lambda reply: reply.update({key: 44}))))
    assert incomplete("show", subject, *sockets)["left_out"] == {subject: 44}
    assert "lacks 44 more, of a" in tally("show", subject, *sockets, check=False).stderr


def test_a_liar_cannot_hide_an_accusation_in_silence(mesh: SmallMesh) -> None:
    mesh.plant("xy")
    mesh.await_blame("accused:x:y", at="abcdexy")
    liar = mesh.liar("x", lambda _, reply: reply.update(exclusions=[], events=[]))
    said = tally("show", "exclusions", *mesh.sockets(liar), check=False)
    assert (said.returncode, said.stdout) == (3, "None is known here.\n")
    assert "accused:x:y" in tally("show", "exclusions", *mesh.sockets(liar, "a")).stdout


def test_loss_is_not_known_without_packets(mesh: SmallMesh) -> None:
    assert answer("explain", *mesh.sockets(*"ab"))["crowding"]["loss"] is None


def test_customers_without_a_route_lose_all(tmp_path: Path) -> None:
    traffic = {"pps_per_router": 0, "streams": [{"name": "acme", "from": "a", "to": "d", "pps": 200}]}
    with Lab(scenario_file(tmp_path, traffic=traffic), tmp_path / "lab") as lab:
        lab.do({"partition": ["d"]})
        wait_until(lambda: (answer("explain", "--lab", lab.folder)["crowding"]["loss"] or 0) > 0.8)


def test_every_one_of_thousands_of_congested_routers_is_borne_out() -> None:
    sizes = "--routers 8700 --accused 0 --blameless 0 --congested 8000 --repeats 1".split()
    said = subprocess.run([ROOT / "bench/explain.py", *sizes], stdout=subprocess.PIPE, text=True, check=True).stdout
    assert "status 0, 8020 of 8020 verdicts borne out" in said


@contextlib.contextmanager
def watching(mesh: SmallMesh, names: Iterable[Any]) -> Iterator[Callable[[], str]]:
    file = mesh.folder / "watched"
    with open(file, "w") as out:
        watch = subprocess.Popen([BIN / "tally", "watch", *mesh.sockets(*names)], stdout=out, stderr=out)
    try:
        wait_until(lambda: "watching" in file.read_text())
        yield file.read_text
    finally:
        watch.kill()
        watch.wait()


def test_watch_warns_of_a_router_that_has_not_caught_up(mesh: SmallMesh) -> None:
    for name in "ye":
        mesh.kill(name)
    shutil.rmtree(mesh.folder / "e/state")
    mesh.start("e")
    with watching(mesh, "e") as said:
        assert "has not caught up" in said() and "may be behind" in said()


def test_watch_warns_once_it_hears_only_a_router_that_is_cut_off(mesh: SmallMesh) -> None:
    cut_off(mesh, "e")
    with watching(mesh, "abcde") as said:
        assert "may be behind" not in said()
        for name in "abcd":
            mesh.socket(name).unlink()
        wait_until(lambda: "may be behind" in said())


def test_watch_does_not_repeat_a_verdict_when_a_router_restarts(mesh: SmallMesh) -> None:
    with watching(mesh, "abcde") as said:
        mesh.plant("x")
        wait_until(lambda: "convicted:x" in said())
        mesh.await_blame("convicted:x", at="abcde")
        for name in "ebe":
            before = said().count("caught_up")
            mesh.install(name)
            wait_until(lambda: said().count("caught_up") > before)
        assert said().count("convicted:x") == 1
