"""`congested` as an operator meets it: never as an exclusion, and with the neighbours' view beside the router's word."""
import json
import re
import subprocess
from contextlib import contextmanager

import pytest
from congestion import BLUFFER, STUFFER, crowded_lab
from labs import BIN, rows, tally, wait_until
from small_mesh import mesh  # noqa: F401
from test_commands import Operator
from test_page import page  # noqa: F401
from test_prometheus import alerts_at, fetch, prometheus_of
from test_proven_blame import answer, on_status, verdict as made_up

CONGESTED = ["bluffer", "busy", "stuffer"]
WITH_FULL_LINKS = ["busy", "stuffer"]
# No full link excuses what the bluffer drops until its victim is protected. That is about a segment's whole allowance.
BLUFFERS_LOSS = "lossy:b:bluffer:f"


@contextmanager
def operator_of(folder, *attacks):
    with crowded_lab(folder, "--metrics") as lab:
        for attack in attacks:
            lab.do(attack)
        operator = Operator(lab)
        wait_until(lambda: [row["held_by"] for row in operator.ask("show", "congested")["congested"]] == ["8 of 8"] * (len(attacks) + 1))
        yield operator


@pytest.fixture(scope="module")
def operator(tmp_path_factory):
    with operator_of(tmp_path_factory.mktemp("crowded"), STUFFER, BLUFFER) as operator:
        yield operator


@pytest.fixture(scope="module")
def without_bluff(tmp_path_factory):
    with operator_of(tmp_path_factory.mktemp("stuffed"), STUFFER) as operator:
        yield operator


@contextmanager
def on_page(operator, page):
    with subprocess.Popen([BIN / "tally", "web", "--port", "0", "--lab", operator.lab.folder], stdout=subprocess.PIPE, text=True) as server:
        try:
            page.open(re.search(r"http://\S+", server.stdout.readline())[0])
            yield
        finally:
            server.terminate()


def notices(routers):
    return [{"alertname": "TallymeshRouterCongested", "router": name, "severity": "info"} for name in routers]


def congestion_of(operator, router):
    return operator.verdicts()[f"congested:{router}"]["congestion"]


def exclusions_of(operator):
    """Ask last: whatever was shown before can hold no more than these."""
    excluded = [row["id"] for row in operator.ask("show", "exclusions")["exclusions"]]
    assert excluded in ([], [BLUFFERS_LOSS])
    return excluded


def told(operator, *words):
    return " ".join(operator.run(*words).stdout.split())


def test_a_busy_router_is_borne_out_with_its_full_link_and_the_ingresses_that_fill_it(operator):
    congestion = congestion_of(operator, "busy")
    [link] = congestion["links"]
    assert (congestion["reading"], link["to"], link["seen_full"]) == ("busy", "d", True)
    assert link["ingresses"]["b"] > 1 and 0.15 < link["ingresses"]["a"] < 0.5  # 3.2 and 0.48 of 3 Mbit/s
    story = told(operator, "explain", "busy")
    assert story.startswith("busy is congested.") and "They bear it out" in story and "which entered at b (" in story


# A link full of junk looks just like one that a correct router's own customers fill.
@pytest.mark.parametrize("router, to, seen_full, reading", [("stuffer", "e", True, "unclear"), ("bluffer", "f", False, "unfounded")])
def test_a_router_that_only_says_so_is_not_borne_out_even_if_it_fills_its_link_with_junk(operator, router, to, seen_full, reading):
    congestion = congestion_of(operator, router)
    [link] = congestion["links"]
    assert (congestion["reading"], link["to"], link["seen_full"]) == (reading, to, seen_full)
    story = told(operator, "explain", router)
    assert ("They leave it open" if seen_full else "They do not bear it out") in story and ("or junk" in story) == seen_full


def test_a_neighbour_that_is_not_heard_leaves_it_open(operator):
    socket = operator.lab.folder / "routers/a/control.sock"
    [verdict] = json.loads(tally("explain", "busy", "--json", "--socket", socket).stdout)["verdicts"]
    assert (verdict["congestion"]["reading"], verdict["congestion"]["not_heard"]) == ("unclear", ["b", "d"])


def test_no_command_shows_it_as_an_exclusion(without_bluff):
    assert [row["routers"] for row in without_bluff.ask("show", "congested")["congested"]] == [[name] for name in WITH_FULL_LINKS]
    assert told(without_bluff, "show", "exclusions") == "Nothing is excluded."
    assert {(row["excluded"], row["congested"]) for row in without_bluff.ask("show", "status")["status"]} == {(0, 2)}
    assert [(camp["excluded"], camp["congested"]) for camp in without_bluff.ask("agree")["sets"]] == [([], WITH_FULL_LINKS)]
    assert "exclu" not in told(without_bluff, "explain")
    assert without_bluff.run("pardon", "stuffer", check=False).returncode == 2


def test_a_bluff_is_no_exclusion_either_and_only_the_segment_that_lost_the_packets_can_be_one(operator):
    assert [row["routers"] for row in operator.ask("show", "congested")["congested"]] == [[name] for name in CONGESTED]
    statuses, camps = operator.ask("show", "status")["status"], operator.ask("agree")["sets"]
    listed, story = told(operator, "show", "exclusions"), told(operator, "explain")
    excluded = exclusions_of(operator)
    assert excluded or (listed == "Nothing is excluded." and "exclu" not in story)
    assert all(row["excluded"] <= len(excluded) and row["congested"] == 3 for row in statuses)
    assert camps and all(camp["excluded"] in ([], excluded) and camp["congested"] == CONGESTED for camp in camps)
    assert operator.run("pardon", "stuffer", check=False).returncode == 2


def test_it_is_stored_first_and_people_see_it_declared(operator):
    kinds = [row["event"] for row in rows(operator.lab.folder / "routers/busy/events.jsonl") if row.get("id") == "congested:busy"]
    assert kinds[0] == "stored" and "announced" in kinds
    command = ["timeout", "60", BIN / "tally", "watch", "--recent", "--json", "--lab", operator.lab.folder]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as watch:
        event = next(event for event in map(json.loads, watch.stdout) if event.get("id") == "congested:busy")
        watch.terminate()
    assert event["event"] == "declared"


def test_an_ingress_shows_whom_it_protects(operator):
    def protected():
        return {(row["router"], row["customer"], row["egress"]) for row in operator.ask("show", "protected")["protected"]}

    wait_until(lambda: {("a", "bank", "e"), ("b", "shop", "f")} <= protected())
    assert "bank from a to e" in told(operator, "explain")


def test_prometheus_has_one_notice_for_each_and_no_other_alert(without_bluff, tmp_path):
    text = fetch(rows(without_bluff.lab.folder / "targets.json", whole=True)[0]["targets"][0], "/metrics").decode()
    assert {line.split()[1] for line in text.splitlines() if line.startswith("tallymesh_exclusions")} == {"0"}
    with prometheus_of(without_bluff.lab.folder, tmp_path) as address:
        wait_until(lambda: sorted((alert["labels"] for alert in alerts_at(address)), key=str) == notices(WITH_FULL_LINKS))


def test_prometheus_has_the_same_notice_for_a_bluff(operator, tmp_path):
    def is_for_the_loss(alert):
        return alert["labels"]["alertname"] == "TallymeshLinkLossy" and exclusions_of(operator)

    text = fetch(rows(operator.lab.folder / "targets.json", whole=True)[0]["targets"][0], "/metrics").decode()
    counts = [int(line.split()[1]) for line in text.splitlines() if line.startswith("tallymesh_exclusions")]
    assert counts and sum(counts) <= len(exclusions_of(operator))
    with prometheus_of(operator.lab.folder, tmp_path) as address:
        wait_until(lambda: sorted((one["labels"] for one in alerts_at(address) if not is_for_the_loss(one)), key=str) == notices(CONGESTED))


def test_the_page_marks_them_and_excludes_nothing(without_bluff, page):
    with on_page(without_bluff, page):
        page.keep("congested")
        assert page.text("h1").startswith("Nothing is excluded; ") and page.text("h1").endswith(" are congested")
        assert sorted(page.names(".node.congested")) == WITH_FULL_LINKS and page.each(".map > svg .mark.full", "1")
        assert page.text(".reading").startswith("They ") and "exclude" not in page.text("aside")


def test_the_page_tells_a_bluff_from_a_busy_router(operator, page):
    with on_page(operator, page):
        assert page.text("h1").endswith(" are congested") and sorted(page.names(".node.congested")) == CONGESTED
        title, aside = page.text("h1"), page.text("aside")
        if not exclusions_of(operator):
            assert title.startswith("Nothing is excluded; ") and "do not bear it out" in aside and "exclude" not in aside
        page.click(".node[data-name=busy]")
        wait_until(lambda: "They bear it out" in page.text(".reading") and "busy to d" in page.text(".load"))
        page.click(".node[data-name=bluffer]")
        wait_until(lambda: "do not bear it out" in page.text(".reading"))


@pytest.mark.parametrize("started_after, not_heard", [(0.9, []), (1.1, ["b"])])
def test_a_neighbour_is_heard_if_it_started_within_the_second_that_dates_the_verdict(mesh, started_after, not_heard):
    def young(reply):
        epoch = int(reply["mesh_time"]) - 3
        reply.update(exclusions=[made_up("congested:a") | {"epoch": epoch}], uptime_s=reply["mesh_time"] - epoch - started_after)

    [story] = answer("explain", "a", *mesh.sockets(mesh.liar("b", on_status(young))))["verdicts"]
    assert story["congestion"]["not_heard"] == not_heard


@pytest.mark.parametrize("uptimes, not_heard", [((9, 600), ["b"]), ((9, 12), []), ((90, 600), [])],
                         ids=["restarted", "all are young", "restarted long before"])
def test_a_neighbour_that_restarted_between_the_overflow_and_the_verdict_does_not_refute_it(mesh, uptimes, not_heard):
    def up_for(name, seconds):
        return mesh.liar(name, on_status(lambda reply: reply.update(
            exclusions=[made_up("congested:a") | {"epoch": int(reply["mesh_time"]) - 3}], uptime_s=seconds)))

    [story] = answer("explain", "a", *mesh.sockets(*map(up_for, "bd", uptimes)))["verdicts"]
    assert story["congestion"]["not_heard"] == not_heard
