"""The host's own firewall is flushed, saved and loaded beside the router's."""
import json
import os
import re
import resource
import select
import socket
import struct
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest
from namespaces import Host, eventually, needs_root
from plain_mesh import BIN, ROOT, Mesh, Router, Stream
from test_egress_host import settle

pytestmark = needs_root
STRANGER = "203.0.113.9"
GET_TABLES, GET_RULES, GET_ELEMENTS = 1, 7, 13
LOCKED = "tallymesh_tally0_locked "
OWN = "table inet own { chain c { type filter hook input priority 0; tcp dport 23 drop; }; }"


@pytest.fixture
def pair(tmp_path: Path) -> Iterator[Mesh]:
    """With a policy rule, for which a keeps its second table."""
    with Mesh(tmp_path, {"a-b": 1}) as mesh:
        a, b = mesh
        a.host.run("ip rule add from 192.0.2.0/24 table 7; sysctl -qw net.ipv4.conf.{all,default}.rp_filter=0")
        a.host.run(f"nft '{OWN}'")
        b.host.run(f"ip address add {STRANGER} dev lo")
        mesh.start()
        eventually(lambda: "next_hops_tally0" in a.host.run("nft list tables"), "the second table")
        yield mesh


def rules_of(router: Router) -> list[str]:
    return sorted(router.host.run("nft --stateless --terse list ruleset").splitlines())


def assert_stranger_is_refused(pair: Mesh, after: str) -> None:
    a, b = pair
    into, out = (router.host.socket(socket.AF_INET, socket.SOCK_DGRAM) for router in pair)
    with into, out:
        into.bind((a.address, 0))
        out.bind((STRANGER, 0))
        a.pause()  # so the packets are there before it can have mended anything
        a.host.run(after)
        for _ in range(100):
            out.sendto(b"forged", into.getsockname())
        b.status()
        a.resume()
        settle(a, b)
        with pytest.raises(BlockingIOError):
            into.recv(100, socket.MSG_DONTWAIT)


def as_json(verb: str, kind: str, **fields: object) -> str:
    """Only so can nft name the router's table."""
    return json.dumps({"nftables": [{verb: {kind: {"family": "inet", **fields}}}]})


@pytest.mark.parametrize("change", [
    "flush ruleset",
    as_json("flush", "chain", table=LOCKED, name="sources"),
    as_json("insert", "rule", table=LOCKED, chain="sources", expr=[{"accept": None}]),
    as_json("add", "table", name=LOCKED, flags=["dormant"]),
    as_json("delete", "table", name=LOCKED),
])
def test_no_other_program_can_change_the_rules(pair: Mesh, change: str) -> None:
    before = rules_of(pair["a"])
    assert_stranger_is_refused(pair, after=f"nft {'-j' * change.startswith('{')} '{change}' || true")
    pair["a"].host.run(f"nft 'add table inet own; delete table inet own; {OWN}'")
    assert rules_of(pair["a"]) == before


def test_nothing_passes_while_the_ruleset_is_flushed(pair: Mesh) -> None:
    a, b = pair
    into, out = (router.host.socket(socket.AF_INET, socket.SOCK_DGRAM) for router in pair)
    with into, out:
        into.bind((a.address, 0))
        out.bind((STRANGER, 0))
        flushes = a.host.start("bash", "-ec", "for _ in {1..50}; do nft flush ruleset; sleep 0.03; done")
        while flushes.poll() is None:
            for _ in range(10):
                out.sendto(b"forged", into.getsockname())
            assert not select.select([into], [], [], 0.0005)[0]
        assert flushes.returncode == 0


def test_a_saved_ruleset_loads_before_the_router_has_started_and_leaves_only_the_hosts_tables(pair: Mesh) -> None:
    pair["a"].host.run(f"nft list ruleset > {pair.folder}/saved")
    pair.other_hosts.append(booting := Host())
    assert booting.run(f"nft -f {pair.folder}/saved; nft list tables") == "table inet own\n"


def test_a_large_set_in_a_firewall_that_keeps_changing_holds_up_neither_packets_nor_routes(tmp_path: Path) -> None:
    with Mesh(tmp_path, {"a-b": 1}) as mesh:
        a, b = mesh
        listed = ",".join(f"{20 + (n >> 16)}.{n >> 8 & 255}.{n & 255}.0/25" for n in range(100_000))
        blocklist = f"set blocked {{ type ipv4_addr; flags interval; elements = {{ {listed} }}; }}"
        (tmp_path / "own").write_text(f"table inet own {{ {blocklist}; chain bans {{ }}; }}")
        a.host.run(f"nft -f {tmp_path}/own; ip link add spare up type veth; ip address add 172.17.0.1/16 dev spare")
        mesh.start()
        with Stream(b, a) as stream:
            bans = a.host.start("bash", "-c", "while nft add rule inet own bans drop; do sleep 0.05; done")
            stream.flows(2000)  # for longer than the router takes to look at its firewall again
            a.host.run(f"ip rule add table 7; ip route add 192.0.2.0/24 via {b.address} table 7")
            eventually(lambda: a.egress_for("192.0.2.1") == "b", "the route to be followed")
            stream.flows()
        assert bans.poll() is None


@pytest.mark.parametrize("load", ["nft flush ruleset; nft -f saved", "(echo flush ruleset; cat saved) | nft -f -"])
def test_a_saved_ruleset_loads_and_costs_no_packet(pair: Mesh, load: str) -> None:
    a, b = pair
    before = rules_of(a)
    with Stream(b, a) as stream:
        a.host.run(f"cd {pair.folder}; nft list ruleset | sed s/to-b/outdated/ > saved")
        a.host.run(f"cd {pair.folder}; for _ in 1 2 3; do {load}; done")
        stream.flows()
    stream.assert_nothing_lost()
    eventually(lambda: rules_of(a) == before, "the rules to be as they were")


def test_tables_that_a_crash_has_left_go_with_the_next_run(pair: Mesh) -> None:
    a = pair["a"]
    a.kill()
    a.host.run("ip rule delete table 7")
    a.start()
    eventually(lambda: "next_hops" not in a.host.run("nft list tables"), "the second table to go")
    a.process.terminate()
    assert a.process.wait(30) == 0 and a.host.run("nft list tables") == "table inet own\n"


def test_tables_that_were_saved_beside_0_2_0_go_each_time_that_they_are_loaded(pair: Mesh) -> None:
    a = pair["a"]
    before = rules_of(a)
    for _ in range(2):
        a.host.run(f"nft -f {ROOT}/tests/data/ruleset-a01601c2.nft")
        eventually(lambda: rules_of(a) == before, "the outdated rules to go")


def test_a_router_that_must_change_its_rules_with_its_last_descriptor_lives(tmp_path: Path) -> None:
    with Mesh(tmp_path, {"a-b": 1}) as mesh:
        a = mesh["a"]
        mesh.start()
        before, usual = rules_of(a), resource.prlimit(a.process.pid, resource.RLIMIT_NOFILE)
        a.pause()
        used = {int(name) for name in os.listdir(f"/proc/{a.process.pid}/fd")}
        free = sorted(set(range(max(used) + 3)) - used)
        resource.prlimit(a.process.pid, resource.RLIMIT_NOFILE, (free[1], usual[1]))
        a.host.run("ip link add spare up type veth; ip link set veth0 up; ip address add 198.18.1.3/24 dev spare")
        a.resume()
        eventually(lambda: a.process.poll() or a.events("alarm") or rules_of(a) != before, "it to try")
        assert a.process.poll() is None
        resource.prlimit(a.process.pid, resource.RLIMIT_NOFILE, usual)
        eventually(lambda: rules_of(a) != before and "draft" not in a.host.run("nft list tables"), "the new rules")


# Makes and deletes an empty table, by netlink, as nft itself would have to read all the chains first.
CHURN = """
import socket, struct, time
def message(kind, flags, family, subsystem, rest=b""):
    return struct.pack("IHHII", 20 + len(rest), kind, flags, 0, 0) + struct.pack("!BxH", family, subsystem) + rest
kernel = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, 12)
table = [message(10 << 8 | kind, 1, 1, 0, struct.pack("HH4s", 8, 1, b"new")) for kind in (0, 2)]
print(flush=True)
while kernel.send(message(16, 1, 0, 10) + b"".join(table) + message(17, 1, 0, 10)):
    time.sleep(0.001)
"""


def load_many_chains(host: Host, folder: Path) -> None:
    chains = "".join(f"chain c{n} {{ }}\n" for n in range(20_000))
    (folder / "own").write_text(f"table inet own {{\n{chains}}}")
    host.run(f"nft -f {folder}/own")


def test_the_firewall_is_made_beside_many_chains_that_keep_changing(tmp_path: Path) -> None:
    with Mesh(tmp_path, {"a-b": 1}) as mesh:
        a = mesh["a"]
        mesh.keygen()
        load_many_chains(a.host, tmp_path)
        one_core = ["taskset", "-c", str(min(os.sched_getaffinity(0)))]  # so neither runs for long without the other
        check = f"{' '.join(one_core)} prlimit --cpu=4 {BIN}/tallyd --check --config {a.config}"
        assert "is valid" in a.host.run(check, timeout=300)
        churn = a.host.start(*one_core, sys.executable, "-c", CHURN, stdout=subprocess.PIPE)
        assert churn.stdout.readline()
        assert "is valid" in a.host.run(check, check=False, timeout=300)


def listed(host: Host, question: int, of_set: bytes = b"") -> bytes:
    """The kernel's own answer about the router's table, or about all tables. nft would begin again at each change."""
    names = struct.pack("HH28s", 32, 1, LOCKED.encode()) + (struct.pack("HH12s", 16, 2, of_set) if of_set else b"")
    with host.socket(socket.AF_NETLINK, socket.SOCK_RAW, 12) as kernel:
        kernel.send(struct.pack("IHHIIBxxx", 20 + len(names), 10 << 8 | question, 0x301, 0, 0, 1) + names)
        answer = b""
        while answer[-20:-14] != struct.pack("IH", 20, 3) and answer[4:6] != struct.pack("H", 2):  # done, or an error
            answer += kernel.recv(1 << 16)
        return answer


def rules_with_sets(host: Host) -> bytes:
    rules = listed(host, GET_RULES)
    return rules + b"".join(listed(host, GET_ELEMENTS, name) for name in set(re.findall(rb"__set\d+", rules)))


def test_a_router_starts_and_guards_a_new_wire_beside_many_chains_that_keep_changing(tmp_path: Path) -> None:
    with Mesh(tmp_path, {"a-b": 1}) as mesh:
        a = mesh["a"]
        load_many_chains(a.host, tmp_path)
        churn = a.host.start(sys.executable, "-c", CHURN, stdout=subprocess.PIPE)
        assert churn.stdout.readline()
        mesh.start()
        for process in (churn, a.process):  # so neither runs for long without the other
            a.host.run(f"taskset --all-tasks -pc {min(os.sched_getaffinity(0))} {process.pid}")
        assert b"spare" not in rules_with_sets(a.host)
        a.host.run("ip link add spare up type veth; ip link set veth0 up; ip address add 198.18.1.3/24 dev spare")
        eventually(lambda: b"spare" in rules_with_sets(a.host), "the new wire to be guarded")
        eventually(lambda: b"draft" not in listed(a.host, GET_TABLES), "the draft to go")
        assert churn.poll() is None


@pytest.mark.parametrize("ipv6", [False, True], ids=["ipv4", "ipv6"])
def test_a_hub_has_no_more_rules_than_a_leaf_and_its_saved_ruleset_loads(tmp_path: Path, ipv6: bool) -> None:
    """The kernel tries one rule after the other, so each costs every packet something."""
    links = {f"hub-n{n}": 1 for n in range(6)}
    with Mesh(tmp_path, links, over_ipv6=links if ipv6 else ()) as mesh:
        mesh.start()

        def listing(router: Router, *wires: str) -> str:
            def guarded() -> str:
                table = router.host.run("nft list ruleset | sed -n '/^table inet tallymesh_tally0_locked/,/^}/p'")
                return table if all(f'"{wire}"' in table for wire in wires) else ""
            return eventually(guarded, "every wire to be guarded")

        def rules_in(table: str) -> int:
            return sum(chain.count("\n") for chain in re.findall(r"^\tchain .*?^\t}", table, re.M | re.S))

        of_hub = listing(mesh["hub"], *(f"to-n{n}" for n in range(6)))
        assert rules_in(of_hub) == rules_in(listing(mesh["n0"], "to-hub")) > 0
        mesh["hub"].host.run(f"nft list ruleset > {tmp_path}/saved && unshare --net nft -f {tmp_path}/saved")
