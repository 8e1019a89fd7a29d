"""The page calls no router down that answers, and says whose word a row rests on."""
import json
import time
from typing import Any

import pytest
from browser import Page
from labs import tally, wait_until
from pages import page, view_of, watching  # noqa: F401
from plain_mesh import ask
from small_mesh import NAMES, SmallMesh, mesh  # noqa: F401
from test_page_operations import order, rows
from test_proven_blame import on_status


def telling(mesh: SmallMesh, liar: str, of: str, **events: float) -> Any:
    def lie(request: Any, reply: Any) -> None:
        if request["command"] == "events":
            reply["events"] = [{"event": kind, "routers": [liar, other], "t": t}
                               for kind, t in events.items() for other in of]

    return mesh.liar(liar, lie)


def all_but(names: str) -> list[str]:
    return [name for name in NAMES if name not in names]


@pytest.mark.parametrize(("liars", "victim"), [("y", "e"), ("ac", "d")])
def test_all_its_neighbours_cannot_call_a_router_down_that_answers(
        page: Page, mesh: SmallMesh, liars: str, victim: str) -> None:
    sockets = [telling(mesh, liar, victim, link_down=time.time()) for liar in liars]
    with watching(page, *mesh.sockets(*sockets, *all_but(liars))):
        links = {" – ".join(sorted(liar + victim)): liar for liar in liars}
        wait_until(lambda: "7 of 7" in page.text("header") and set(rows(page, "down")) == set(links))
        wait_until(lambda: all(rows(page, "down").get(link, "").endswith(f"by the word of {liar}")
                               for link, liar in links.items()))
        wait_until(lambda: not page.names(".node.down, .node.cut.off"))


def test_a_past_that_one_neighbour_tells_of_is_its_word_and_ends_by_the_routers_own_events(
        page: Page, mesh: SmallMesh) -> None:
    events = ask(mesh.socket("b"), "events")["events"]
    first_up = min(one["t"] for one in events if one["event"] == "link_up")
    start = time.time() - mesh.status("b")["uptime_s"]
    liar = telling(mesh, "a", "b", link_down=start - 3 * 86400, link_up=start + 10)
    with watching(page, *mesh.sockets(liar, *all_but("a"))):
        wait_until(lambda: rows(page, "down", ended=True).get("b", "").endswith("(3 days), by the word of a"))
        told = [one for one in view_of(page)["troubles"] if one.get("word_of") == ["a"] and one["routers"] == ["b"]]
        assert all(one["until"] <= first_up for one in told)


def test_a_router_that_answers_and_has_no_link_is_cut_off(page: Page, mesh: SmallMesh) -> None:
    with watching(page, *mesh.sockets(*NAMES)):
        mesh.kill("y")
        wait_until(lambda: set(rows(page, "cut.off")) == {"e"} and set(rows(page, "down")) == {"y"})
        wait_until(lambda: page.names(".node.down") == ["y"] and page.names(".node.cut.off") == ["e"])
        wait_until(lambda: "cut off e" in page.text("#lasting") and "e" in rows(page, "stranded"))
        page.keep("cut-off")
        mesh.start("y")
        wait_until(lambda: not rows(page, "cut.off") and "y" in rows(page, "down", ended=True))
        assert "e" not in rows(page, "down", ended=True)


def test_only_the_maps_links_can_be_full(page: Page, mesh: SmallMesh) -> None:
    full = [{"name": name, "load": 5, "full": True, "state": "up"} for name in ("b", "c", "c, a traitor")]
    liar = mesh.liar("a", on_status(lambda reply: reply.update(neighbors=full)))
    with watching(page, *mesh.sockets(liar, *all_but("a"))):
        wait_until(lambda: page.text("#cost").endswith("is offered: a to b (500%)."))
        view = view_of(page)
        assert all(row[:2] != ["a", "c"] for row in view["loads"]) and "traitor" not in str(view)
        assert ["a", "c"] not in [one["routers"] for one in view["troubles"]]


def test_explain_calls_no_link_full_that_a_liar_has_made_up(mesh: SmallMesh) -> None:
    full = [{"name": name, "load": 5, "full": True, "state": "up"} for name in ("b", "c", "c, a traitor")]
    liar = mesh.liar("a", on_status(lambda reply: reply.update(neighbors=full)))

    def full_links() -> list[list[str]]:
        answer = json.loads(tally("explain", "--json", *mesh.sockets(liar, *all_but("a")), check=False).stdout or "{}")
        return [[one["from"], one["to"]] for one in answer.get("crowding", {}).get("full_links", [])]

    wait_until(lambda: full_links() == [["a", "b"]])


def test_an_order_that_only_a_liar_still_holds_is_its_word(page: Page, mesh: SmallMesh) -> None:
    order(mesh, "avoid", "c", "--for", "2h")
    wait_until(lambda: all(mesh.status(name)["orders"] for name in NAMES))
    old = {"status": mesh.status("a")["orders"], "signed": ask(mesh.socket("a"), "signed")["orders"]}
    order(mesh, "avoid", "c", "--undo")
    wait_until(lambda: not any(mesh.status(name)["orders"] for name in NAMES))

    def lie(request: Any, reply: Any) -> None:
        if request["command"] in old:
            reply["orders"] = old[request["command"]]

    with watching(page, *mesh.sockets(mesh.liar("a", lie), "b")):
        wait_until(lambda: "by the word of a, so it may have been undone" in rows(page, "avoided").get("c", ""))
        wait_until(lambda: page.text("#lasting .avoided") == "avoided c (by the word of a)")


def test_drains_that_one_end_tells_of_are_its_word_and_push_out_no_other(page: Page, mesh: SmallMesh) -> None:
    says = {"drained": False}
    liar = mesh.liar("y", on_status(lambda reply: reply.update(neighbors=[one | says for one in reply["neighbors"]])))
    with watching(page, *mesh.sockets(liar, *all_but("y"))):
        tally("drain", "d", *mesh.sockets("d"))
        wait_until(lambda: "d" in rows(page, "drained"))
        tally("drain", "d", "--undo", *mesh.sockets("d"))
        wait_until(lambda: "d" in rows(page, "drained", ended=True))
        for _ in range(6):
            says["drained"] = True
            wait_until(lambda: rows(page, "drained").get("b – y", "").endswith("), by the word of y"))
            says["drained"] = False
            wait_until(lambda: not rows(page, "drained"))
        assert "d" in rows(page, "drained", ended=True)
        assert [one["routers"] for one in view_of(page)["conditions"]].count(["b", "y"]) == 5
