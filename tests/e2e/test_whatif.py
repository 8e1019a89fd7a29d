"""`tally whatif` forecasts from a mesh's own traffic, and the simulator takes a mesh file."""
import json
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest
from known_bug import known_bug
from labs import Lab, scenario_file, tally, wait_until
from small_mesh import NAMES, SmallMesh, mesh  # noqa: F401

Json = dict[str, Any]
# The streams run a-b-c-d and f-d. Round b, a-e-d is thin, so a drain takes a-e-f-d. g hangs off c alone.
LINKS = {"ab": (1, 4), "bc": (1, 4), "cd": (1, 4), "ae": (5, 4), "ed": (5, 1), "fd": (1, 4), "fe": (9, 4), "cg": (1, 4)}
STREAMS = {"acme": ("a", "d", 120), "globex": ("f", "d", 30), "initech": ("d", "g", 30)}
ACME_MBPS = 0.42
THIN_LINKS = LINKS | {"ed": (5, 0.3), "fe": (9, 0.8)}  # the detour is the same, and acme fills half of its link ef


def lab_of(folder: Path, links: dict[str, tuple[int, float]], **acme: int) -> Lab:
    wires = [{"ends": list(ends), "cost": cost, "delay_ms": 2, "capacity_mbps": mbps}
             for ends, (cost, mbps) in links.items()]
    streams = [{"name": name, "from": source, "to": sink, "pps": pps, **(acme if name == "acme" else {})}
               for name, (source, sink, pps) in STREAMS.items()]
    file = scenario_file(folder, topology={"routers": [{"name": name} for name in "abcdefg"], "links": wires},
                         protocol={"k": 2, "max_compromised": 1, "dead_time_ms": 2000},
                         traffic={"pps_per_router": 0, "streams": streams})
    return Lab(file, folder / "lab")


@pytest.fixture
def lab(tmp_path: Path) -> Iterator[Lab]:
    with lab_of(tmp_path, LINKS) as running:
        yield running


def whatif_until(options: list[Any], holds: Callable[[Json], bool]) -> Json:
    """Rates are those of the last seconds, which a busy machine upsets."""
    answers: list[Json] = []

    def is_so() -> bool:
        said = tally("whatif", "--json", *options, check=False)
        assert said.returncode in (0, 1, 3), said.stderr
        answers.append({**json.loads(said.stdout or "{}"), "exit": said.returncode})
        return said.returncode != 3 and holds(answers[-1])

    try:
        wait_until(is_so)
    except AssertionError as error:
        raise AssertionError(answers[-1:]) from error
    return answers[-1]


def then(answer: Json) -> dict[str, float]:
    return {row["from"] + row["to"]: row["then_percent"] for row in answer["links"] if row["then_mbps"] > 0}


def losers(answer: Json) -> dict[str, tuple[str, list[str]]]:
    return {row["from"] + row["to"]: (row["cause"], row["customers"]) for row in answer["losses"]}


def loads(lab: Lab) -> dict[str, float]:
    return {name + one["name"]: 100 * one["load"] for name in "abcdefg" for one in lab.status(name)["neighbors"]}


def test_each_links_load_is_within_ten_points_of_what_a_drain_then_does(lab: Lab) -> None:
    answer = whatif_until(["--lab", lab.folder, "--drain", "b"],
                          lambda one: len(then(one)) == 5 and one["moved_mbps"] == pytest.approx(ACME_MBPS, rel=0.1))
    assert (answer["exit"], set(then(answer))) == (0, {"ae", "ef", "fd", "dc", "cg"})
    assert not lab.status("b")["drained"]
    lab.do({"drain": ["b"]})

    def is_as_forecast() -> bool:
        """The stream is only a tenth of each link that it leaves or joins, so it must be seen to have moved too."""
        now = loads(lab)
        has_moved = now["ab"] < 2 and now["ed"] < 2 and now["ef"] > 8
        return has_moved and all(abs(load - then(answer).get(link, 0)) <= 10 for link, load in now.items())

    wait_until(is_as_forecast)


def forecast_and_drain(lab: Lab) -> dict[str, float]:
    """Returns once acme has left b. A new stream's rate is understated for some seconds, so it first waits for that."""
    answer = whatif_until(["--lab", lab.folder, "--drain", "b"],
                          lambda one: len(then(one)) == 5 and one["moved_mbps"] == pytest.approx(ACME_MBPS, rel=0.03))
    assert (answer["exit"], set(then(answer))) == (0, {"ae", "ef", "fd", "dc", "cg"})
    lab.do({"drain": ["b"]})
    wait_until(lambda: loads(lab)["ab"] < 2)
    return then(answer)


def misses(lab: Lab, forecast: dict[str, float]) -> dict[str, float]:
    """The loads that are over 10 points off, or 2.5 on a wide link that acme leaves or joins, at any time in 2 s.
    A load is a moving average, so at one moment it matches any forecast that is too low."""
    missed, end = {}, time.monotonic() + 2
    while time.monotonic() < end:
        missed |= {link: load for link, load in loads(lab).items()
                   if abs(load - forecast.get(link, 0)) > (2.5 if link in ("ab", "bc", "ae") else 10)}
        time.sleep(0.1)
    return missed


def test_a_thin_links_load_settles_within_ten_points_of_the_forecast(tmp_path: Path) -> None:
    with lab_of(tmp_path, THIN_LINKS, pps=40, size=1280) as lab:
        forecast = forecast_and_drain(lab)
        wait_until(lambda: not misses(lab, forecast))


def test_it_does_so_for_small_packets_too(tmp_path: Path) -> None:
    with lab_of(tmp_path, THIN_LINKS) as lab:
        forecast = forecast_and_drain(lab)
        wait_until(lambda: loads(lab)["ef"] > forecast["ef"])
        missed = misses(lab, forecast) | misses(lab, forecast)
    with known_bug("whatif-omits-datagram-headers"):
        assert missed == {}, forecast


def test_it_says_who_loses_and_why_and_ranks_the_routers(lab: Lab) -> None:
    at = ["--lab", lab.folder]
    overflow = whatif_until([*at, "--convict", "b", "--lose", "e:f", "--scale", "4"],
                            lambda one: one["lost_mbps"] == pytest.approx(4 * ACME_MBPS - 1, abs=0.2))
    assert (overflow["exit"], losers(overflow)) == (1, {"ad": ("overflow", ["acme"])})
    assert [row["from"] + row["to"] for row in overflow["links"] if row["overflows"]] == ["ed"]
    whatif_until([*at, "--convict", "b", "--scale", "4"],  # by way of f there is room
                 lambda one: one["exit"] == 0 and one["lost_at_first_mbps"] > 0 and "ef" in then(one))
    whatif_until([*at, "--drain", "g", "--scale", "100"], lambda one: one["exit"] == 1 and one["moved_mbps"] == 0)
    whatif_until([*at, "--convict", "c"], lambda one: losers(one) == {"dg": ("no way", ["initech"])})
    whatif_until([*at, "--drain", "c"], lambda one: one["exit"] == 0 and "cg" in then(one))
    whatif_until([*at, "--lose", "g"],
                 lambda one: one["exit"] == 0 and losers(one) == {"dg": ("its edge is lost", ["initech"])})
    whatif_until(at, lambda one: one["exit"] == 1 and [row["router"] for row in one["routers"][:2]] == ["c", "b"])
    wait_until(lambda: "room to convict 6 of the 7 routers" in tally("whatif", *at, check=False).stdout)
    lab.do({"crash": ["a"]})
    said = tally("whatif", *at, "--convict", "b", check=False)
    assert said.returncode == 3 and "There is room." not in said.stdout


@pytest.mark.parametrize(("options", "cause"), [
    (["--convict", "aa"], "there is no router 'aa'"), (["--drain", "a:c"], "a has no link to c"),
    (["--lose", "a:b:c"], "neither a router"), (["--scale", "0"], "--scale"), (["--scale", "nan"], "--scale"),
    (["--each", "lose", "--lose", "a"], "--each")])
def test_bad_input_is_refused_with_the_cause(mesh: SmallMesh, options: list[str], cause: str) -> None:
    def is_refused() -> bool:
        said = tally("whatif", *options, *mesh.sockets(*NAMES), check=False)
        assert said.returncode in (2, 3)
        return said.returncode == 2 and cause in said.stderr

    wait_until(is_refused)


def varint_field(number: int, value: int) -> bytes:
    return bytes([number << 3, value])


def nested_field(number: int, value: bytes) -> bytes:
    return bytes([number << 3 | 2, len(value)]) + value


def test_a_liar_speaks_only_for_routes_that_begin_with_it(mesh: SmallMesh) -> None:
    ids = {name: mesh.status(name)["id"] for name in NAMES}

    def egress(route: str, bps: bytes = b"\0\0\x80\x49") -> bytes:
        share = nested_field(1, bytes(ids[name] for name in route)) + nested_field(3, b"\0") + nested_field(4, bps)
        return nested_field(1, varint_field(1, 1) + nested_field(2, share))

    def lie(request: Json, reply: Json) -> None:
        if request["command"] == "traffic":
            not_a_number = b"\0\0\xc0\x7f"
            lies = egress("bc") + egress("ac") + egress("aba") + egress("ad", not_a_number)
            reply["traffic"] = (egress("ab") + lies).hex()

    answer = whatif_until([*mesh.sockets(mesh.liar("a", lie), *NAMES[1:]), "--drain", "d"], lambda one: True)
    assert [(row["from"], row["to"], row["then_mbps"]) for row in answer["links"]] == [("a", "b", 1.049)]


def test_a_scenario_takes_a_mesh_file_as_its_topology(tmp_path: Path) -> None:
    routers = [{"name": name, "address": f"192.0.2.{n + 1}", "prefixes": [f"10.{n}.0.0/16"] if name in "ac" else []}
               for n, name in enumerate("abcd")]
    links = [{"ends": list(ends), "capacity_mbps": 10} for ends in ("ab", "bc", "cd", "da")]
    file = tmp_path / "mesh.yaml"
    file.write_text(json.dumps({"protocol": {"k": 1}, "settings": {"dscp": 46}, "routers": routers, "links": links}))
    scenario = {"duration_s": 3, "topology": "mesh.yaml", "traffic": {"pps_per_router": 100}}
    (tmp_path / "rehearsal.yaml").write_text(json.dumps(scenario))
    tally("sim", "run", tmp_path / "rehearsal.yaml", "--out", tmp_path / "run")
    statuses = {name: json.loads((tmp_path / "run/routers" / name / "status.json").read_text()) for name in "abcd"}
    assert {name for name, one in statuses.items() if one["counters"]["packets_offered"]} == {"a", "c"}
    assert (statuses["a"]["max_adjacent"], statuses["a"]["max_compromised"]) == (1, 1)
    assert '"a" -- "b"' in tally("topology", "export", file).stdout
    said = tally("sim", "run", file, "--out", tmp_path / "none", check=False)
    assert said.returncode == 2 and "this is a mesh file" in said.stderr


def test_it_finds_no_room_on_a_link_that_it_has_not_heard_of(tmp_path: Path) -> None:
    costs = {"ap": 1, "pz": 1, "as": 2, "sz": 2, "aq": 5, "qr": 5, "rz": 5}
    topology = {"routers": [{"name": name, "customers": name in "az"} for name in "apqrsz"],
                "links": [{"ends": list(ends), "cost": cost, "delay_ms": 2, "capacity_mbps": 4}
                          for ends, cost in costs.items()]}
    traffic = {"pps_per_router": 0, "streams": [{"name": "acme", "from": "a", "to": "z", "pps": 100}]}
    file = scenario_file(tmp_path, topology=topology, traffic=traffic,
                         protocol={"k": 2, "max_compromised": 1, "dead_time_ms": 2000})
    with Lab(file, tmp_path / "lab") as lab:
        def drain_p(*heard: str) -> list[str]:
            return ["--drain", "p", *(f"--socket={lab.folder}/routers/{name}/control.sock" for name in heard)]

        whatif_until(drain_p(*"apz"), lambda one: set(then(one)) == {"as", "sz"})
        tally("drain", "s", "--link", "z", "--lab", lab.folder, check=False)
        whatif_until(drain_p(*"apqz"), lambda one: set(then(one)) == {"aq", "qr", "rz"})
        said = tally("whatif", *drain_p(*"apz"), check=False)
        assert said.returncode == 3 and "the forecast needs the word of q and r" in said.stderr
