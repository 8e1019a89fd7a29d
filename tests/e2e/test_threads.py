"""Routers on several threads, and as full as their processors allow. The stage `tsan` runs the first again."""
import contextlib
import hashlib
import json
import os
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import yaml
from known_bug import known_bug
from namespaces import eventually, needs_root
from plain_mesh import BIN, Mesh, Stream

RELAY = BIN.parent / "bench" / "bench_relay"
UDP_SEGMENT = 103
ROW = {"a-b": 1, "b-z": 1}


def process(router):
    return router.status()["process"]


def assert_no_harm(mesh):
    assert [event for router in mesh for event in router.events("link_down")] == []
    assert {event["id"] for router in mesh for event in router.events("excluded")
            if event["verdict"] != "congested"} == set()


class Transfer:
    """One TCP flow, as fast as it goes, while the `with` block runs. Then what came must be what was sent."""

    def __init__(self, source, destination):
        with destination.host.socket() as listener:
            listener.bind((destination.address, 0))
            listener.listen()
            self.out = source.host.socket()
            self.out.settimeout(60)
            self.out.bind((source.address, 0))
            self.out.connect(listener.getsockname())
            self.into = listener.accept()[0]
        self.into.settimeout(60)
        self.received, self.is_done, self.threads = 0, False, ThreadPoolExecutor(2)

    def send(self):
        digest, block = hashlib.sha256(), os.urandom(1_000_003)
        with self.out:
            while not self.is_done:
                self.out.sendall(block)
                digest.update(block)
        return digest.digest()

    def receive(self):
        digest = hashlib.sha256()
        while data := self.into.recv(1 << 20):
            digest.update(data)
            self.received += len(data)
        return digest.digest()

    def flows(self):
        goal = self.received + (5 << 20)
        eventually(lambda: self.received > goal, "5 MB to arrive", 60)

    def __enter__(self):
        self.digests = [self.threads.submit(job) for job in (self.send, self.receive)]
        return self

    def __exit__(self, *_):
        self.is_done = True
        assert self.digests[0].result() == self.digests[1].result()


def set_threads(router, threads):
    settings = yaml.safe_load(router.config.read_text()) | {"threads": threads, "min_threads": threads}
    router.config.write_text(yaml.safe_dump(settings))
    assert router.ask("reload") == {}
    eventually(lambda: process(router)["threads"] == threads, f"{router.name} to have {threads} threads")


@needs_root
def test_threads_carry_flows_both_ways_whole_and_in_order_while_reloads_change_their_number(tmp_path):
    with Mesh(tmp_path, ROW, min_threads=3, dead_time_ms=2000) as mesh:  # a sanitizer slows it severalfold
        a, _, z = mesh
        mesh.start()
        with Stream(a, z) as thin, Transfer(a, z) as there, Transfer(z, a) as back:
            eventually(lambda: all(process(router)["helped_batches"] > 200 for router in mesh), "helpers to work", 60)
            for threads in 1, 4, 2:
                for router in mesh:
                    set_threads(router, threads)
                there.flows()
                back.flows()
        assert thin.arrived == sorted(set(thin.arrived))
        assert_no_harm(mesh)


def flood(source, destination, size, seconds, pause=0.0):
    """The kernel cuts each call's bytes into many packets, if they fit the wire."""
    with source.host.socket(socket.AF_INET, socket.SOCK_DGRAM) as out:
        out.bind((source.address, 0))
        packets = 48 if size <= 1300 else 1
        out.setsockopt(socket.SOL_UDP, UDP_SEGMENT, size if packets > 1 else 0)
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            out.sendto(bytes(size * packets), (destination.address, 9))
            time.sleep(pause)


@needs_root
def test_a_flood_of_any_size_gets_no_verdict_for_routers_on_several_threads(tmp_path):
    with Mesh(tmp_path, ROW, threads=2, min_threads=2) as mesh:
        a, _, z = mesh
        mesh.start()
        for size in 1, 36, 548, 1300, 9000:
            flood(a, z, size, seconds=4)  # the first sizes' summaries are judged while the last flow
        with Stream(a, z):
            assert z.status()["counters"]["packets_delivered"] > 200_000
        assert_no_harm(mesh)


either_kind_of_link = pytest.mark.parametrize("capacity", [{"capacity_mbps": 1000}, {}], ids=["certified", "measured"])


@contextlib.contextmanager
def row_with_a_slow_router(folder, capacity, rules):
    """Each full datagram that it sends passes a firewall of so many rules."""
    with Mesh(folder, {"a-b": 1, "b-slow": 1, "slow-z": 1}, offloads=False, threads=1, min_threads=1) as mesh:
        mesh["slow"].host.run("nft 'add table ip slow; add chain ip slow out { type filter hook output priority 0; };"
                              " add rule ip slow out ip length < 1000 accept'")
        mesh["slow"].host.lengthen("ip slow out", rules)
        for link in mesh.description["links"]:
            link |= capacity
        mesh.start()
        yield mesh


@needs_root
@pytest.mark.alone  # routers that get a sixth of a core stall, and lose their links
@either_kind_of_link
def test_a_transit_router_that_is_sent_more_than_it_can_carry_slows_its_neighbour_down(tmp_path, capacity):
    with row_with_a_slow_router(tmp_path, capacity, rules=500) as mesh:
        a, b, slow, z = mesh
        with ThreadPoolExecutor(1) as thread:
            sent = thread.submit(flood, a, z, 1300, seconds=25)
            eventually(lambda: process(slow)["input_limit_bps"] > 0, "a limit")
            sent.result()
        assert_no_harm(mesh)
        assert sum(neighbor["queue_drops"] for neighbor in b.status()["neighbors"]) > 10_000
        eventually(lambda: process(slow)["input_limit_bps"] == 0, "the limit to be lifted")


@needs_root
@either_kind_of_link
def test_it_does_so_in_time_even_if_its_socket_holds_seconds_of_its_work(tmp_path, capacity):
    with row_with_a_slow_router(tmp_path, capacity, rules=20000) as mesh:
        flood(mesh["a"], mesh["z"], 1300, seconds=25, pause=0.001)
        assert_no_harm(mesh)


def harmed_rows(folder, capacities, load, at_once):
    """Side by side, rows whose slow router has seconds of work in its socket. How many lose a link or get a verdict."""
    def is_harmed(number, capacity):
        (folder / str(number)).mkdir()
        with row_with_a_slow_router(folder / str(number), capacity, rules=20000) as mesh:
            load(mesh["a"], mesh["z"])
            verdicts = {event["verdict"] for router in mesh for event in router.events("excluded")} - {"congested"}
            assert verdicts <= {"unstable", "lossy"}
            return bool(verdicts) or any(router.events("link_down") for router in mesh)

    with ThreadPoolExecutor(at_once) as threads:
        return sum(threads.map(is_harmed, range(len(capacities)), capacities))


def floods(a, z):
    with Stream(z, a):
        for _ in range(7):
            flood(a, z, 1300, seconds=3, pause=0.001)
            time.sleep(5)


@needs_root
@pytest.mark.alone  # the next test has crowded cores
def test_it_does_so_for_flood_after_flood_with_traffic_the_other_way(tmp_path):
    assert harmed_rows(tmp_path, 4 * [{"capacity_mbps": 1000}], floods, max(1, len(os.sched_getaffinity(0)) // 2)) == 0


@needs_root
def test_it_does_so_even_with_four_such_rows_on_one_core(tmp_path):
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {max(cores)})
    try:
        harmed = harmed_rows(tmp_path, 4 * [{"capacity_mbps": 1000}], floods, at_once=4)
    finally:
        os.sched_setaffinity(0, cores)
    with known_bug("repeated-floods"):
        assert harmed == 0


@pytest.mark.skipif(not RELAY.exists(), reason="the benchmarks are not built")
@pytest.mark.parametrize("harm", ["drop", "alter"])
def test_threads_at_their_full_rate_that_harm_a_thousandth_of_one_customers_packets_are_convicted(harm):
    options = "--sizes 1300 --pairs 3 --customers 200 --threads 3 --sink-threads 2 --window-bytes 500000 --seconds 0.5"
    result = json.loads(subprocess.check_output([RELAY, "router", f"--{harm}", *options.split()], timeout=90))
    assert result["convicted_s"] is not None
    assert result["wrongly_blamed"] == 0
