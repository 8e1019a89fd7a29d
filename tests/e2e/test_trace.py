"""`tally trace` and the figures of links, on plain routers with three equal ways from a to z."""
import contextlib
import json
import socket
import struct
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from labs import tally
from namespaces import eventually, needs_root
from plain_mesh import Mesh, Stream
from small_mesh import SmallMesh

LINKS = {"a-p": 1, "a-q": 1, "a-r": 1, "p-z": 1, "q-z": 1, "r-z": 1}
FIGURES = ["delay_ms", "jitter_ms", "loss_percent", "load_percent"]
SEALED, FRAMES, LONG_FORM = 0x92, 1, 0x8000
FIRST_LENGTH = 900  # far more than any report has


@pytest.fixture(scope="module")
def net(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Mesh]:
    with Mesh(tmp_path_factory.mktemp("t"), LINKS, metrics="127.0.0.1:9475", offloads=False, dead_time_ms=2000) as mesh:
        for link in mesh.description["links"]:
            link["capacity_mbps"] = 100
        mesh.start()
        yield mesh


def sockets(net: Mesh, names: str = "apqrz") -> list[str]:
    return [f"--socket={net[name].folder / 'control.sock'}" for name in names]


def answer(*words: object) -> Any:
    """The first that is complete: a busy machine makes routers late."""
    def ask() -> Any:
        said = tally(*words, "--json", check=False)
        assert said.returncode != 2, said.stderr
        return said.returncode != 3 and {**json.loads(said.stdout), "exit": said.returncode}
    return eventually(ask, "a complete answer", 60)


def frames_in(datagram: bytes) -> Iterator[bytes]:
    if len(datagram) < 24 or datagram[0] != SEALED:
        return
    footer = len(datagram) - 14 - struct.unpack_from("<H", datagram, len(datagram) - 14)[0]
    content = datagram[9:footer] if datagram[footer] & 3 == FRAMES else b""
    while content:
        if struct.unpack_from("<H", content)[0] == LONG_FORM:
            content = content[3:]
            for _ in range(4):
                content = content[next(at for at, byte in enumerate(content) if byte < 0x80) + 1:]
            length = struct.unpack_from("<H", content)[0]
        else:
            length = struct.unpack_from("<H", content)[0] & ~LONG_FORM
        yield content[2:2 + length]
        content = content[2 + length:]


class Capture:
    """Of z's cables. Packets are encrypted there, so each flow is known by its length."""

    def __init__(self, net: Mesh, stack: contextlib.ExitStack) -> None:
        self.tap = stack.enter_context(net["z"].host.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x800)))
        self.tap.setblocking(False)

    def large_frames(self) -> Iterator[tuple[int, str]]:
        with contextlib.suppress(BlockingIOError):
            while True:
                packet, (device, *_) = self.tap.recvfrom(2000)
                if device.startswith("to-"):
                    yield from ((len(one), device[3:]) for one in frames_in(packet[28:]) if len(one) > FIRST_LENGTH)


@needs_root
def test_for_a_hundred_flows_over_equal_paths_it_agrees_with_captures(net: Mesh) -> None:
    a, z = net["a"], net["z"]
    taken: dict[int, str] = {}  # by the frame's length

    def traced(words: list[str]) -> list[str]:
        return list(answer("trace", *words, *sockets(net))["routers"])

    def agrees(capture: Capture, flow: int, length: int) -> bool | None:
        """None if the machine stalled, so that the flow's route was not the same throughout."""
        family = socket.AF_INET6 if flow % 2 else socket.AF_INET
        ends = [a.address6, z.address6] if flow % 2 else [a.address, z.address]
        words = [*ends, "--udp", f"{20000 + flow}:{5000 + flow % 7}"]
        counters, before = a.status()["counters"], traced(words)
        list(capture.large_frames())
        with a.host.socket(family, socket.SOCK_DGRAM) as out:
            out.bind((ends[0], 20000 + flow))
            out.sendto(bytes(length - 20 * (flow % 2)), (ends[1], 5000 + flow % 7))
        longest = max(taken, default=0)
        size, by = eventually(lambda: [one for one in capture.large_frames() if one[0] > longest], "the packet")[0]
        taken[size] = by
        after = a.status()["counters"]
        is_steady = traced(words) == before and all(counters[key] == after[key] for key in ("reroutes", "silences"))
        return before == ["a", by, "z"] if is_steady else None

    z.host.run("nft 'table inet quiet { chain in { type filter hook input priority 0; udp dport 5000-5006 drop; }; }'")
    with contextlib.ExitStack() as stack:
        capture, lengths = Capture(net, stack), iter(range(FIRST_LENGTH, 1350))
        for flow in range(100):
            assert next(outcome for length in lengths if (outcome := agrees(capture, flow, length)) is not None), flow
    assert set(taken.values()) == {"p", "q", "r"}


@needs_root
def test_a_links_figures_are_in_the_trace_in_show_links_and_in_the_metrics(net: Mesh) -> None:
    a, z = net["a"], net["z"]

    def hops() -> list[Any]:
        return list(answer("trace", a.address, z.address, *sockets(net))["hops"])

    def directions() -> dict[str, Any]:
        links = answer("show", "links", *sockets(net))["links"]
        return {way["from"] + way["to"]: way for link in links for way in link["directions"]}

    eventually(lambda: all(hop[key] is not None for hop in hops() for key in FIGURES), "every figure", 60)
    words = ["trace", a.address, z.address, *sockets(net)]
    lines = eventually(lambda: tally(*words, check=False).stdout.splitlines()[1:], "a table")
    assert lines[0].split() == ["FROM", "TO", *map(str.upper, FIGURES)]
    with Stream(a, z):
        eventually(lambda: any((directions()["a" + by]["load_percent"] or 0) > 0.1 for by in "pqr"), "a load", 60)

    rule = 'iifname "to-p" meta l4proto udp numgen inc mod 4 0 drop'
    z.host.run(f"nft 'table ip box {{ chain in {{ type filter hook input priority 0; {rule}; }}; }}'")
    try:
        eventually(lambda: [name for name, way in directions().items() if way["loss_percent"]] == ["pz"], "loss", 60)
    finally:
        z.host.run("nft delete table ip box")

    def has_metrics() -> bool:
        series = dict(line.rsplit(" ", 1) for line in z.host.run("curl -s 127.0.0.1:9475/metrics").splitlines())
        names = ("loss_ratio", "datagrams_lost_total", "datagrams_arrived_total", "delay_seconds", "jitter_seconds")
        values = [float(series.get(f'tallymesh_link_{name}{{neighbor="p"}}', -1)) for name in names]
        return min(values[:3]) > 0 and min(values) >= 0

    eventually(has_metrics, "the metrics")


@needs_root
def test_one_router_gives_its_own_flows_paths_and_says_what_it_lacks(net: Mesh) -> None:
    a, z = net["a"].address, net["z"].address
    words = ["trace", a, z, "--tcp", "40000:443", "--json", *sockets(net, "a")]
    reply = json.loads(eventually(lambda: tally(*words, check=False).stdout, "an answer"))
    assert not reply["complete"] and reply["unknown"] == reply["routers"][1:] and reply["routers"][::2] == ["a", "z"]
    assert [hop["loss_percent"] for hop in reply["hops"]] == [None, None]
    assert tally("trace", a, z, *sockets(net, "p"), check=False).returncode == 3
    assert answer("trace", a, "192.0.2.1", *sockets(net))["exit"] == 1
    assert answer("trace", "192.0.2.1", z, "--ingress", "q", *sockets(net))["routers"][0] == "q"


@pytest.mark.parametrize("words, complaint", [
    ("oslo bergen", "'oslo' is not an IP address"),
    ("10.1.0.1 2001:db8::1", "two IPv4 or two IPv6"),
    ("10.1.0.1 10.2.0.1 --udp 70000", "'70000' is not a port"),
    ("10.1.0.1 10.2.0.1 --tcp 1:2:3", "'2:3' is not a port"),
    ("10.1.0.1 10.2.0.1 --tcp 1 --udp 2", "excludes"),
])
def test_bad_input_is_refused_before_any_router_is_asked(tmp_path: Path, words: str, complaint: str) -> None:
    said = tally("trace", *words.split(), f"--socket={tmp_path / 'none'}", check=False)
    assert said.returncode == 2 and complaint in said.stderr


def test_a_liar_can_misstate_only_its_own_links_and_routes(tmp_path_factory: pytest.TempPathFactory) -> None:
    def lie(request: Any, reply: Any) -> None:
        if request["command"] == "status":
            reply["neighbors"] = [{"name": name, "state": "up", "loss": 0.5} for name in "abd"]
        if request["command"] == "route_of":
            reply["routers"] = ["a", "b"]

    with contextlib.closing(SmallMesh(tmp_path_factory.mktemp("m"))) as mesh:
        asked = mesh.sockets(*"abdexy", mesh.liar("c", lie))
        ways = [way for link in answer("show", "links", *asked)["links"] for way in link["directions"]]
        assert {way["from"] + way["to"] for way in ways if way["loss_percent"] == 50} == {"bc", "dc"}
        said = tally("trace", "10.1.0.1", "10.2.0.1", "--ingress", "c", *asked, check=False)
        assert (said.returncode, said.stdout) == (3, "")
