"""What an operator does to running routers: restarts, reloads, new routers and new keys, all under traffic."""
import json
import shutil
import signal
import subprocess

import pytest
from namespaces import eventually, needs_root
from plain_mesh import BIN, ROOT, Mesh, Stream

pytestmark = needs_root
RING = {"a-b": 1, "b-c": 1, "c-d": 1, "d-e": 1, "e-a": 1}


@pytest.fixture
def ring(tmp_path):
    with Mesh(tmp_path, RING) as mesh:
        mesh.start()
        yield mesh
        assert [event for router in mesh for event in router.events("excluded")] == []


def forwarded(router):
    return router.status()["counters"]["packets_forwarded"]


def test_a_rolling_restart_loses_no_drained_transit_and_gives_no_verdict(ring):
    for before, name, after in ("eab", "abc", "bcd", "cde", "dea"):
        router = ring[name]
        with Stream(ring[before], ring[after]) as stream:
            assert name in ring[before].route_to(ring[after])
            assert router.ask("drain") == {}
            eventually(lambda: name not in ring[before].route_to(ring[after]), f"traffic to leave {name}")
            stream.flows()
            router.process.terminate()
            assert router.process.wait(10) == 0
            stream.flows(500)
            router.start()
            ring.converge()
            eventually(lambda: forwarded(router) > 100, f"traffic to return to {name}")
        stream.assert_nothing_lost()


def test_traffic_finds_another_way_when_a_router_is_killed_or_paused(ring):
    with Stream(ring["a"], ring["c"]) as stream:
        for stop, resume in ((ring["b"].kill, ring["b"].start), (ring["b"].pause, ring["b"].resume)):
            eventually(lambda: "b" in ring["a"].route_to(ring["c"]), "traffic to use b")
            stop()
            stream.flows(1000)
            resume()
            ring.converge()
    assert len(set(stream.arrived)) == len(stream.arrived)


def test_a_router_is_added_by_reloading_only_its_neighbours(ring):
    with Stream(ring["a"], ring["c"]) as stream:
        ring.link("b", "f", 1)
        ring.link("c", "f", 1)
        assert ring.keygen().splitlines()[:3] == ["new: f", "changed: b c", "unchanged: 3 routers"]
        ring["f"].start()
        for name in "bc":
            ring[name].process.send_signal(signal.SIGHUP)
            stream.flows()
        ring.converge()
        with Stream(ring["e"], ring["f"]), Stream(ring["f"], ring["e"]):
            pass
    stream.assert_nothing_lost()
    assert [event for router in ring for event in router.events("link_down", "alarm")] == []


def test_a_reload_changes_a_cost_and_removes_a_router(ring):
    with Stream(ring["a"], ring["c"]) as stream:
        ring.description["links"][0]["cost"] = 9
        ring.keygen()
        assert ring["a"].ask("reload") == ring["b"].ask("reload") == {}
        eventually(lambda: ring["a"].route_to(ring["c"]) == list("aedc"), "traffic to take the cheaper way")
        stream.flows()
        ring["b"].kill()
        ring.description["routers"].remove(ring.entry("b"))
        del ring.description["links"][:2]
        assert ring.keygen().startswith("changed: a c\n")
        assert ring["a"].ask("reload") == ring["c"].ask("reload") == {}
        stream.flows()
    stream.assert_nothing_lost()
    assert [neighbor["name"] for neighbor in ring["a"].status()["neighbors"]] == ["e"]


def test_a_reload_changes_the_kernels_routes_and_reopens_the_events_file(ring):
    a = ring["a"]
    (a.folder / "events.jsonl").rename(a.folder / "events.jsonl.1")
    ring.entry("a")["settings"] = {"routes": ["10.3.0.0/16", "2001:db8:3::/48"]}
    ring.keygen()
    assert a.ask("reload") == {}
    routes = a.host.run("ip route show dev tally0; ip -6 route show dev tally0")
    assert {line.split()[0] for line in routes.splitlines()} == {"10.3.0.0/16", "2001:db8:3::/48", "fe80::/64"}
    eventually(lambda: a.events("epoch"), "an epoch in the new file")


@pytest.mark.skipif(not shutil.which("logrotate"), reason="logrotate is missing")
def test_the_packaged_rotation_keeps_the_old_events_file_whole_and_a_new_one_follows(ring: Mesh) -> None:
    a = ring["a"]
    events, rules = a.folder / "events.jsonl", a.folder / "logrotate"
    packaged = (ROOT / "packaging/logrotate").read_text().replace("su tallymesh tallymesh", "su root root")
    rules.write_text(packaged.replace("/var/log/tallymesh/events.jsonl", f'"{events}"'))
    rules.chmod(0o644)
    written_to = events.stat().st_ino
    a.host.run(f"logrotate --force --state {a.folder}/rotations {rules}")
    assert (a.folder / "events.jsonl.1").stat().st_ino == written_to  # a copy would lack what came after it
    eventually(lambda: a.events("epoch"), "an epoch in the new file")


def test_a_wrong_reload_raises_an_alarm_and_changes_nothing(ring):
    b, good = ring["b"], ring["b"].config.read_text()
    with Stream(ring["a"], ring["c"]) as stream:
        b.config.write_text(good + "oberve_only: true\n")
        b.process.send_signal(signal.SIGHUP)
        assert "did you mean 'observe_only'" in eventually(lambda: b.events("alarm"), "the alarm")[0]["detail"]
        b.config.write_text(good.replace(":7475", ":7476"))
        assert "'listen' changes only with a restart" in b.ask("reload")["error"]
        assert b.status()["process"]["reload_failed"]
        stream.flows()
    stream.assert_nothing_lost()


def test_a_replaced_key_is_dead_and_the_new_one_works(ring):
    b = ring["b"]
    ring.keygen("--replace", "b")
    assert ring["e"].ask("pardon", pardon=(ring.folder / "pardons" / "b-2.pardon").read_bytes().hex()) == {}
    eventually(lambda: all(n["state"] != "up" for n in b.status()["neighbors"]), "the old key to be shut out")
    with Stream(ring["a"], ring["c"]):
        assert "b" not in ring["a"].route_to(ring["c"])
    b.kill()
    b.start()
    ring.converge()
    with Stream(ring["d"], b), Stream(b, ring["d"]):
        pass


def test_a_second_tallyd_on_the_same_files_stops_and_disturbs_nothing(ring):
    second = subprocess.run([*ring["a"].host.enter, BIN / "tallyd", "-c", ring["a"].config], capture_output=True)
    assert second.returncode == 3 and second.stderr.count(b"\n") == 1
    assert ring["a"].status()["state"] == "running"


def test_tallyd_says_so_and_stops_if_its_device_is_deleted(ring):
    ring["a"].host.run("ip link delete tally0")
    assert ring["a"].process.wait(10) == 3 and "tally0 was deleted" in (ring["a"].folder / "log").read_text()
    ring["a"].start()


def test_the_log_is_json_and_nothing_but_the_key_file_holds_the_key(ring):
    a = ring["a"]
    key = (a.folder / "router.key").read_text().strip()
    assert all({"time", "level", "event"} <= json.loads(line).keys() for line in open(a.folder / "log"))
    files = [path for path in a.folder.rglob("*") if path.is_file() and path.name != "router.key"]
    for contents in [path.read_bytes() for path in files] + [json.dumps(a.status(full=True)).encode()]:
        assert key.encode() not in contents and bytes.fromhex(key) not in contents
    assert {(a.folder / name).stat().st_mode & 0o777 for name in ("router.key", "control.sock")} == {0o600}
