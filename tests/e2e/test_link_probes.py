"""A pilot: two routers with no customers, and two stages of plain Linux routers between them.

    a - s1 - t1 - z        Each s has a cable to each t, so there are four equal paths.
    a - s2 - t2 - z        tests/core/link_probes_test.cc has the statistics.
"""
import contextlib
import itertools
import json
import re
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from labs import BIN, tally
from namespaces import Host, eventually, needs_root
from plain_mesh import MARK, Mesh, Router
from small_mesh import SmallMesh
from test_rotation import adopt_all

STAGES = [["a"], ["s1", "s2"], ["t1", "t2"], ["z"]]
PROBES = "udp dport 7475 @th,64,8 0x94 @th,96,8 0"  # by their type and kind


class Pilot(Mesh):
    def __init__(self, folder: Path, ipv6: bool = False, **settings: Any) -> None:
        super().__init__(folder, {})
        self.description["settings"] = {
            "state_dir": "state", "events": "events.jsonl", "control_socket": "control.sock", "mark": MARK,
            "evidence_dir": "evidence", "metrics": "127.0.0.1:9475", "dead_time_ms": 2000, **settings}
        self.routers = {name: Router(name, n, folder / "routers" / name) for n, name in enumerate("az", 1)}
        self.boxes = {name: Host() for name in STAGES[1] + STAGES[2]}
        self.other_hosts += self.boxes.values()
        ends = {router.name: router.address6 if ipv6 else router.address for router in self}
        self.description["routers"] = [{"name": name, "address": address} for name, address in ends.items()]
        self.description["links"] = [{"ends": ["a", "z"], "circuit_id": "X-4711"}]
        self.addresses: dict[tuple[str, str], str] = {}  # of a host, on its cable to another
        hosts = self.boxes | {router.name: router.host for router in self}
        cables = [pair for near, far in zip(STAGES, STAGES[1:]) for pair in itertools.product(near, far)]
        for n, (near, far) in enumerate(cables, 1):
            both = [f"fd00:{n}::{end}" if ipv6 else f"172.16.{n}.{end}" for end in (1, 2)]
            self.addresses[near, far], self.addresses[far, near] = both
            own, other = ([f"{address}/{64 if ipv6 else 24}"] for address in both)
            hosts[near].cable(f"to-{far}", own, hosts[far], f"to-{near}", other)
        for stages in (STAGES, STAGES[::-1]):
            for stage, following in zip(stages, stages[1:]):
                for name in stage:
                    # All hosts of one kernel hash alike, so the second choice must split the hashes otherwise.
                    turns = following if name in self.routers or ipv6 else 2 * following
                    hops = " ".join(f"nexthop via {self.addresses[one, name]}" for one in turns)
                    hosts[name].run(f"ip route add {ends[stages[-1][0]]} {hops}")
        for host in hosts.values():
            host.run("cd /proc/sys/net; for f in ipv4/conf/*/rp_filter; do echo 0 > $f; done; "
                     "echo 1 | tee ipv?/fib_multipath_hash_policy ipv4/ip_forward ipv6/conf/all/forwarding "
                     "ipv4/icmp_errors_use_inbound_ifaddr")

    def lift_icmp_limits(self) -> None:
        for box in self.boxes.values():
            box.run("sysctl -qw net.ipv4.icmp_ratemask=0 net.ipv6.icmp.ratelimit=0")

    def spoil(self, box: str, rule: str) -> None:
        """On the way to z."""
        towards = "to-z" if box in STAGES[2] else "to-t*"
        chain = f'type filter hook forward priority 0; oifname "{towards}" {rule} counter drop;'
        self.boxes[box].run(f"nft 'table inet fault {{ chain out {{ {chain} }}; }}'")

    def repair(self, box: str) -> int:
        """How many it has dropped."""
        self.boxes[box].run("nft insert rule inet fault out accept")
        return int(re.findall(r"packets (\d+)", self.boxes[box].run("nft list table inet fault"))[0])

    def probes(self, name: str) -> dict[str, Any]:
        return dict(*self[name].status()["process"]["probes"])

    def sockets(self, names: str = "az") -> list[str]:
        return [f"--socket={self[name].folder / 'control.sock'}" for name in names]


def verify(keys: Path, file: Path) -> Any:
    said = subprocess.run([BIN / "tally-verify", "--json", "--key", keys / "operator.pub", file], capture_output=True)
    return json.loads(said.stdout)


def export(folder: Path, *words: object) -> tuple[str, Path]:
    """A busy machine makes routers late."""
    def attempt() -> str:
        said = tally("evidence", "export", *words, "--out", folder, check=False)
        assert said.returncode in (0, 3), said.stderr
        return str(said.stdout) if said.returncode == 0 else ""

    text = eventually(attempt, "an export", 60)
    return text, Path(re.findall(r"Wrote (\S+)\. ", text)[0])


@needs_root
def test_a_box_is_named_and_the_case_outlasts_its_repair_and_a_reboot(
        tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("TALLY_KEYS", str(tmp_path))
    with Pilot(tmp_path, probe={"pps": 1000}) as pilot:
        pilot.lift_icmp_limits()
        pilot.start()
        a, z, box = pilot["a"], pilot["z"], pilot.addresses["s2", "a"]
        assert "tally0" not in a.host.run("ip link")
        pilot.spoil("s2", f"{PROBES} ip dscp af31 ip length 1500")
        eventually(lambda: pilot.probes("a").get("losing_at") == box, "the box to be named", 120)
        eventually(lambda: any(f"At {box}:" in one["detail"] for one in a.events("alarm")), "the alarm", 120)
        series = f'tallymesh_probes_losing{{neighbor="z",hops="{box}"}} 1'
        eventually(lambda: series in a.host.run("curl -s 127.0.0.1:9475/metrics"), "the metric")
        shown = eventually(lambda: tally("show", "neighbors", *pilot.sockets("a"), check=False).stdout, "a to answer")
        assert "a > z (X-4711) loses probes" in shown
        dropped = pilot.repair("s2")

        def has_counted_them() -> bool:
            counts = pilot.probes("a")
            least = 0 if counts["void_rounds"] else 0.9 * dropped  # a machine that stalls costs a round
            return bool(least <= counts["lost"] <= 1.1 * dropped)

        eventually(has_counted_them, "the counts to be the box's own", 120)
        assert pilot.probes("z")["losing_at"] is None

        for router in pilot:
            router.kill()
            router.machine.reboot()
        z.machine.set_clock(-3 * 86400, synchronised=False)
        z.start()
        text, file = export(tmp_path / "case", "a", "z", *pilot.sockets("z"))
        assert f"At {box}: " in text and "probes of 1472 bytes or more with DSCP 26 were lost" in text
        result = verify(tmp_path, file)
        assert (result["valid"], result["verdict"], result["routers"]) == (True, "probed", ["a", "z"])
        assert re.findall(r"across (\S+),", " ".join(result["facts"]))[0] == box
        assert "this is no blame" in result["does_not_prove"]
        sent, arrived = map(int, re.findall(r"(\d+) probes sent, (\d+) arrived", text)[0])
        assert result["facts"][1] == f"z got {arrived:,} of them, and missed {sent - arrived:,}."
        edited = bytearray(file.read_bytes())
        edited[-70] ^= 1
        file.write_bytes(edited)
        assert not verify(tmp_path, file)["valid"]


@needs_root
def test_a_full_disk_pushes_out_no_rounds(tmp_path: Path) -> None:
    with Pilot(tmp_path, probe={"pps": 1000}) as pilot:
        z = pilot["z"]
        probes = z.state / "probes"
        # The old file is sparse, and leaves room in the quota for just one more.
        z.host.run(f"mkdir -p {probes}; mount -t tmpfs -o size=1m tmpfs {probes}; cd {probes}; mkdir from-a; "
                   "truncate -s 63M from-a/00000001.rounds; head -c 1M /dev/zero > filler")
        pilot.start()
        folder = Path(f"/proc/{z.host.holder.pid}/root{probes}/from-a")
        eventually(lambda: max(folder.iterdir()).name > "00000002.rounds", "a second try to keep a round", 120)
        assert (folder / "00000001.rounds").exists()


class ProbedMesh(SmallMesh):
    """On loopback. Only the link between a and b asks for probes."""

    first_port = 23000

    def link_of(self, ends: str) -> dict[str, Any]:
        return {"ends": list(ends), "probe": True} if ends == "ab" else {"ends": list(ends)}


@pytest.fixture(scope="module")
def probed(tmp_path_factory: pytest.TempPathFactory) -> Iterator[ProbedMesh]:
    plan = {"pps": 1000, "sizes": [64]}
    with contextlib.closing(ProbedMesh(tmp_path_factory.mktemp("m"), "abc", ["ab", "bc"], probe=plan)) as mesh:
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("TALLY_KEYS", str(mesh.keys))
            eventually(lambda: has_rounds(mesh.folder / "a", "to-b"), "a round at its sender", 120)
            eventually(lambda: has_rounds(mesh.folder / "b", "from-a"), "and at its receiver", 120)
            yield mesh


def has_rounds(router: Path, direction: str) -> bool:
    return any(file.stat().st_size for file in (router / "state/probes" / direction).glob("*.rounds"))


def test_a_link_is_probed_only_if_it_is_named(probed: ProbedMesh) -> None:
    lists = [[one["neighbor"] for one in probed.status(name)["process"]["probes"]] for name in "abc"]
    assert lists == [["b"], ["a"], []]
    assert not (probed.folder / "c/state/probes").exists()


def test_an_end_that_lies_can_neither_alter_a_case_nor_hide_it(probed: ProbedMesh, tmp_path: Path) -> None:
    def spoil(request: Any, reply: Any) -> None:
        if request["command"] == "probes":
            reply["evidence"] = reply["evidence"][:-2] + ("00" if reply["evidence"][-2:] != "00" else "01")

    def hide(request: Any, reply: Any) -> None:
        if request["command"] == "probes":
            reply["evidence"] = ""

    for lie in (spoil, hide):
        _, file = export(tmp_path, "a", "b", *probed.sockets(probed.liar("a", lie), "b"))
        assert verify(probed.keys, file)["valid"]


def test_no_probes_are_said_to_be_on_record_only_if_both_ends_are_heard(probed: ProbedMesh) -> None:
    def status(*words: str) -> int:
        return int(tally("evidence", "export", *words, check=False).returncode)

    eventually(lambda: status("b", "c", *probed.sockets(*"abc")) == 2, "status 2")
    eventually(lambda: status("a", "b", "--from", "2001-01-01T02:00", "--to", "1d", *probed.sockets(*"ab")) == 2, "2")
    eventually(lambda: status("a", "q", *probed.sockets("a")) == 2, "no router q")
    assert status("b", "c", *probed.sockets("b")) == status("a", "b", *probed.sockets("c")) == 3


@pytest.mark.parametrize("words, complaint", [
    ("a a", "name the two ends"),
    ("a b --from yesterday", "--from takes a local time"),
    ("a b --to 2027-13-01", "--to takes a local time"),
    ("a b --from 1h --to 2h", "--from must lie before --to"),
    ("a --from 1h", "requires NEIGHBOR"),
])
def test_bad_input_is_refused_before_any_router_is_asked(tmp_path: Path, words: str, complaint: str) -> None:
    said = tally("evidence", "export", *words.split(), f"--socket={tmp_path / 'none'}", check=False)
    assert said.returncode == 2 and complaint in said.stderr


def test_a_rotation_from_a_lost_folder_keeps_the_certificates_of_stored_rounds(
        tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("TALLY_KEYS", str(tmp_path / "mesh"))
    with contextlib.closing(ProbedMesh(tmp_path, "abc", ["ab", "bc"], probe={"pps": 1000, "sizes": [64]})) as mesh:
        eventually(lambda: has_rounds(mesh.folder / "a", "to-b"), "a round at its sender", 120)
        (tmp_path / "case").mkdir()
        _, case = export(tmp_path / "case", "a", "b", *mesh.sockets(*"ab"))
        text = (tmp_path / "mesh.yaml").read_text()
        (tmp_path / "mesh.yaml").write_text(text.replace('"probe": true', '"probe": true, "cost": 7'))
        tally("keygen", tmp_path / "mesh.yaml", "--out", mesh.keys)
        for name in "abc":
            mesh.kill(name)
        for name in "abc":
            mesh.install(name)
        mesh.await_running("abc")
        for name in ("operator.key", "signed", "signed.whole"):
            (mesh.keys / name).unlink()
        offline = shutil.copytree(mesh.keys, tmp_path / "offline")
        adopt_all(mesh, "--no-passphrase")
        assert verify(mesh.keys, case)["valid"]
        tally("key", "rotate", "--keys", offline, "--offline", "--no-convictions", "--no-passphrase")
        assert "kept: the certificate of a" in tally("key", "keep", "--keys", offline, case).stdout
        assert verify(offline, case)["valid"]
