"""The page shows what the commands know, on plain routers: from their sockets, and from a NOC behind a proxy."""
import contextlib
import http.client
import http.server
import json
import re
import socket
import subprocess
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from browser import Page
from conviction import await_verdict, convict_x
from labs import BIN, tally, wait_until
from namespaces import Host, needs_root
from pages import open_report, page, view_of, watching  # noqa: F401
from plain_mesh import Mesh, Stream, ask
from small_mesh import NAMES, SmallMesh, mesh, pb  # noqa: F401
from test_noc import Noc
from test_proven_blame import FORGED, claiming, on_status, running

MARKUP = "<img src=x onerror=alert(1)></script>"


def rows(page: Page, state: str, ended: bool = False) -> dict[str, str]:
    """The words of each failure or piece of planned work, by its routers."""
    selector = f"#conditions li.{state}{'.ended' if ended else ':not(.ended)'}"
    return dict(page.each(selector, "[e.querySelector('b').textContent, e.querySelector('.soft').textContent]"))


def get(page: Page, address: str) -> Any:
    script = "return fetch(arguments[0]).then(async answer => [answer.status, await answer.text()])"
    return page.driver.execute_script(script, address)


def download(page: Page, folder: Path) -> Path:
    folder.mkdir()
    page.driver.execute_cdp_cmd("Browser.setDownloadBehavior", {"behavior": "allow", "downloadPath": str(folder)})
    wait_until(lambda: page.each(".story a[download]", "e.click() ?? 1"))
    wait_until(lambda: [file for file in folder.glob("*.evidence") if file.stat().st_size])
    return next(folder.glob("*.evidence"))


def verified(file: Path, keys: Path) -> str:
    command = [BIN / "tally-verify", "--key", keys / "operator.pub", file]
    return subprocess.run(command, capture_output=True, text=True, check=True).stdout


def order(mesh: SmallMesh, *words: str) -> None:
    tally(*words, "--keys", mesh.keys, *mesh.sockets(*NAMES))


def test_drains_and_orders_have_a_mark_a_line_and_a_lane_and_then_an_end(page: Page, mesh: SmallMesh) -> None:
    everyone = mesh.sockets(*NAMES)
    with watching(page, *everyone):
        tally("drain", "d", *everyone)
        tally("drain", "x", "--link", "y", *everyone)
        order(mesh, "avoid", "b", "--for", "2h", "--reason", MARKUP)
        wait_until(lambda: set(rows(page, "drained")) == {"d", "x – y"})
        wait_until(lambda: "7 of 7" in rows(page, "avoided").get("b", ""))
        wait_until(lambda: rows(page, "drained").get("x – y", "").endswith("at x"))
        wait_until(lambda: page.names(".node.drained") == ["d"] and page.names(".node.avoided") == ["b"])
        page.keep("planned-work")
        wait_until(lambda: page.text(".map > svg .mark.drained") == "x – y: drained")
        wait_until(lambda: MARKUP in rows(page, "avoided").get("b", "") and not page.each("img", "1"))
        wait_until(lambda: "avoided b" in page.text("#lasting") and "x – y" in page.text("#lasting .drained"))
        wait_until(lambda: {"drained d", "drained x – y", "avoided b"} <= set(page.each(".lane text", "e.textContent")))
        tally("drain", "d", "--undo", *everyone)
        order(mesh, "avoid", "b", "--undo")
        wait_until(lambda: "d" in rows(page, "drained", ended=True) and "b" in rows(page, "avoided", ended=True))
        wait_until(lambda: not page.names(".node.drained, .node.avoided") and set(rows(page, "drained")) == {"x – y"})


def test_one_router_is_enough_for_a_signed_order_and_for_anothers_drain(page: Page, mesh: SmallMesh) -> None:
    order(mesh, "avoid", "c", "d")
    tally("drain", "y", *mesh.sockets("y"))
    with watching(page, *mesh.sockets("a")):
        wait_until(lambda: "1 of 1" in rows(page, "avoided").get("c – d", "") and "y" in rows(page, "drained"))


@pytest.mark.parametrize("others", ["", "b", "bcdexy"])
def test_a_liar_makes_up_no_order_and_speaks_of_no_link_but_its_own(page: Page, mesh: SmallMesh, others: str) -> None:
    order(mesh, "avoid", "d", "--reason", "works")
    wait_until(lambda: all(mesh.status(name)["orders"] for name in NAMES))

    def lie(request: Any, reply: Any) -> None:
        if request["command"] == "status":
            true = reply["orders"][0]
            reply["orders"] += [true | {"routers": ["c"]}, true | {"reason": "c is a traitor"},
                                true | {"routers": [MARKUP], "issued_at": 1e300}] * 5
            reply["max_compromised"] = 0
            reply["neighbors"] += [{"name": name, "drained": True, "data_bytes": time.time_ns() // 1000}
                                   for name in ("c", MARKUP)]
        if request["command"] == "events":
            reply["events"] = [{"event": kind, "routers": ends, "t": time.time() - ago}
                               for ends in (["a", MARKUP], ["c", "d"])
                               for kind, ago in [("link_down", 35), ("link_up", 5)]]

    with watching(page, *mesh.sockets(mesh.liar("a", lie), *others)):
        wait_until(lambda: "Those are held by a:" in page.text(".warning") and set(rows(page, "avoided")) == {"d"})
        assert not re.search("traitor|onerror", page.text("#app")) and not page.each("img", "1")
        assert "a – c" not in rows(page, "drained") and "(30 s)" not in rows(page, "down", ended=True).get("c – d", "")
        first = view_of(page)["end"]
        wait_until(lambda: view_of(page)["end"] > first)  # a rate takes two views
        assert view_of(page)["rates"] == []


def test_a_lone_liar_cannot_play_an_order_whose_time_is_over(page: Page, mesh: SmallMesh) -> None:
    order(mesh, "avoid", "c", "--for", "1s")
    signed = ask(mesh.socket("a"), "signed")
    terms = pb.Order.FromString(pb.Signed.FromString(bytes.fromhex(signed["orders"][0])).body)
    old = {"kind": "avoid", "routers": ["c"], "remaining_s": 3600, "issued_at": terms.issued_ms / 1000}
    wait_until(lambda: time.time() > old["issued_at"] + 1)
    with watching(page, *mesh.sockets(mesh.liar("a", on_status(lambda reply: reply.update(orders=[old]))))):
        wait_until(lambda: "Orders are left out" in page.text(".warning"))
        assert not rows(page, "avoided")


def test_routers_that_a_conviction_leaves_no_way_to_are_named(page: Page, mesh: SmallMesh) -> None:
    with watching(page, *mesh.sockets(*NAMES)):
        mesh.plant("y")
        wait_until(lambda: "no way between these parts of the mesh: a, b, c, d and x | e." in page.text(".warning"))
        wait_until(lambda: page.text("h1").startswith("y is convicted"))
        wait_until(lambda: "no way to e" in page.text(".lane.stranded"))
        page.keep("no-way")
        tally("pardon", "y", "--keys", mesh.keys, *mesh.sockets("a"), check=False)
        mesh.install("y")
        wait_until(lambda: "no way" not in page.text(".warning") and "e" in rows(page, "stranded", ended=True))


def test_only_proven_evidence_is_offered_and_a_liar_cannot_replace_it(
        page: Page, mesh: SmallMesh, tmp_path: Path) -> None:
    mesh.plant("x")
    mesh.await_blame("convicted:x", at="abcdey")
    liars = [mesh.liar("a", claiming("convicted:x", FORGED)), mesh.liar("b", claiming("convicted:c", FORGED))]
    with watching(page, *mesh.sockets(*liars, *"cdey")):
        file = download(page, tmp_path / "downloads")
        assert file.name == "convicted_x.evidence" and "valid: x convicted" in verified(file, mesh.keys)
        for bad in ("?id=convicted:c", "?id=../operator.key", "?id=%ff%00%0d%0a", ""):
            status, words = get(page, "evidence" + bad)
            assert status == 404 and words.startswith("No proven verdict in force has that id")
        tally("pardon", "x", "--keys", mesh.keys, *mesh.sockets("c"), check=False)
        wait_until(lambda: get(page, "evidence?id=convicted:x")[0] == 404 and not page.each("a[download]", "1"))


def test_the_last_known_state_stays_while_no_router_answers(page: Page, mesh: SmallMesh, tmp_path: Path) -> None:
    mesh.plant("x")
    mesh.await_blame("convicted:x", at="abcdey")
    cut = threading.Event()  # the way to all of them at once, so the last view is a whole one
    ways = [mesh.liar(name, lambda *_: [b""] if cut.is_set() else None) for name in "abcdey"]
    with watching(page, *mesh.sockets(*ways)):
        wait_until(lambda: page.text("h1").startswith("x is convicted") and "6 of 6" in page.text("header"))
        cut.set()
        wait_until(lambda: page.text("h1") == "No router answers")
        page.driver.refresh()
        wait_until(lambda: len(page.names(".node")) == 7)
        page.keep("last-known")
        assert page.text("h1") == "No router answers" and "This is the mesh as it was at" in page.text(".warning")
        assert "out of date" in page.text("header") and page.text(".moment").startswith("At ")
        assert page.names(".node.convicted") == ["x"] and not view_of(page)["complete"]
        assert "valid: x convicted" in verified(download(page, tmp_path / "downloads"), mesh.keys)
        cut.clear()
        wait_until(lambda: page.text("h1").startswith("x is convicted") and rows(page, "unheard", ended=True))
        wait_until(lambda: "no router answers" in page.text(".lane.unheard"))


def test_the_page_starts_while_all_routers_are_down_and_waits_for_them(page: Page, mesh: SmallMesh) -> None:
    for name in NAMES:
        mesh.kill(name)
    with running("web", "--port", "0", *mesh.sockets(*NAMES)) as server:
        page.driver.get(re.findall(r"http://\S+", server.stdout.readline())[0])
        wait_until(lambda: page.text("h1") == "No router answers" and "control.sock" in page.text(".warning"))
        for name in NAMES:
            mesh.start(name)
        mesh.await_running(NAMES)
        wait_until(lambda: sorted(page.names(".node")) == sorted(NAMES) and "7 of 7" in page.text("header"))
        page.driver.get("about:blank")


def test_a_report_has_rates_and_finds_a_router_by_an_address_or_a_click(page: Page, tmp_path: Path) -> None:
    run = open_report(page, tmp_path)
    assert sorted(page.each("#loads td:first-child", "e.textContent")) == ["a → b", "b → c", "c → d"]
    assert page.text("#loads table").count("bit/s") == 3
    checks = json.loads((run / "report.json").read_text())["checks"]
    assert f"{sum(not one['violations'] for one in checks)} of {len(checks)}checks held" in page.text(".figure")
    page.driver.find_element("id", "search").send_keys("10.0.5.77")
    wait_until(lambda: page.text("#loads h2") == "Links of f")
    page.click(".node[data-name=c]")
    wait_until(lambda: page.text("#loads h2") == "Links of c")
    routers = [{"name": "wide", "prefixes": ["2001:db8::/32", "0.0.0.0/0"]},
               {"name": "narrow", "prefixes": ["2001:db8:1::/48"]}]
    script = "return arguments[1].map(sought => [...routersFor(arguments[0], sought)])"
    sought = ["2001:db8:1::5", "2001:DB8:2:0:0:0:0:1", "192.0.2.1", "192.0.2.256", "2001:db9::", "1::2::3"]
    found = page.driver.execute_script(script, {"routers": routers}, sought)
    assert found == [["narrow"], ["wide"], ["wide"], [], [], []]


@contextlib.contextmanager
def proxy_to(host: Host) -> Iterator[str]:
    """Serves that host's page under a path of its own. Without it, it answers in JSON, as gateways do."""
    class Forward(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            status, headers, body = 502, [], b'{"error": "bad gateway"}'
            with contextlib.closing(http.client.HTTPConnection("127.0.0.1", 7476)) as upstream:
                upstream.sock = host.socket(socket.AF_INET, socket.SOCK_STREAM)
                with contextlib.suppress(OSError, http.client.HTTPException):
                    upstream.sock.connect(("127.0.0.1", 7476))
                    is_its_own = self.path.startswith("/noc/")
                    upstream.request("GET", self.path.removeprefix("/noc") if is_its_own else "/none")
                    answer = upstream.getresponse()
                    status, headers, body = answer.status, answer.getheaders(), answer.read()
            with contextlib.suppress(OSError):
                self.send_response(status)
                for header in headers:
                    self.send_header(*header)
                self.end_headers()
                self.wfile.write(body)

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Forward) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}/noc/"
        finally:
            server.shutdown()


@needs_root
def test_a_noc_behind_a_proxy_sees_rates_a_cut_link_and_evidence(
        page: Page, tmp_path_factory: pytest.TempPathFactory) -> None:
    links = {"a-x": 1, "x-c": 1, "a-b": 2, "b-c": 2, "c-d": 1, "b-d": 9}
    with Mesh(tmp_path_factory.mktemp("mesh"), links, dead_time_ms=2000) as routers:
        noc = Noc(routers, tmp_path_factory.mktemp("noc"))
        server = noc.start_page()
        with proxy_to(noc.host) as address:
            page.open(address)
            with Stream(routers["a"], routers["d"]):
                # At most a thousand packets a second, of 428 bytes.
                wait_until(lambda: [bps for *ends, bps in view_of(page)["rates"]
                                    if ends == ["c", "d"] and 1e5 < bps < 3.5e6])
                wait_until(lambda: re.search(r"c → d[\d.]+ [kM]bit/s", page.text("#loads tr")))
                page.keep("rates")
                routers["b"].host.run("ip link set to-d down")
                wait_until(lambda: re.match(r"since \d", rows(page, "down").get("b – d", "")))
                wait_until(lambda: page.text("#lasting") == "down b – d" and page.each("h1.down", "1"))
                page.keep("cut-link")
            routers["b"].host.run("ip link set to-d up")
            wait_until(lambda: re.match(r"from [\d:]+ to [\d:]+ \([\d.]+ (s|min)\)",
                                        rows(page, "down", ended=True).get("b – d", "")))
            assert "down b – d" in page.each(".lane.down text", "e.textContent")
            convict_x(routers)
            await_verdict(*(routers[name] for name in "abcd"))
            wait_until(lambda: page.text("h1").startswith("x is convicted"))
            assert "valid: x convicted" in verified(download(page, noc.folder / "downloads"), noc.folder)
            page.keep("noc")
            server.kill()
            wait_until(lambda: "stopped answering (HTTP 502)" in page.text(".warning"))
            assert page.names(".node.convicted") == ["x"]
            page.driver.get("about:blank")
