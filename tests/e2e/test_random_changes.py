"""Real routers lose and reorder nothing through single faults and planned changes, in an order that a seed draws.

TALLYMESH_SEEDS="2 3 4" plays other seeds.
"""
import os
import random
from collections.abc import Callable
from pathlib import Path

import pytest
from namespaces import eventually, needs_root
from random_ways import Flows, RandomWays

pytestmark = [needs_root, pytest.mark.alone]


class Changes:
    """Each returns once the mesh is whole again. No router or link is hit twice, as that would earn it a verdict."""

    def __init__(self, mesh: RandomWays, flows: Flows, dice: random.Random) -> None:
        self.mesh, self.flows, self.dice = mesh, flows, dice
        # Every other router of each long way, and the ways in turn: a route heeds only so many notices.
        p, q = (dice.sample(way[2:-1:2], 3) for way in mesh.ways[:2])
        self.victims = [name for pair in zip(p, q) for name in pair]

    def cut_for(self, name: str, device: str, packets: int) -> None:
        rule = f"type filter hook prerouting priority -450; iifname {device} drop;"
        self.mesh[name].host.run(f"nft 'table inet fault {{ chain cut {{ {rule} }}; }}'")
        self.flows.run_on(packets)
        self.mesh[name].host.run("nft delete table inet fault")

    def crash(self) -> None:
        router = self.mesh[self.victims.pop()]
        router.kill()
        self.flows.run_on(1500)
        router.start()

    def quick_restart(self) -> None:
        router = self.mesh[self.victims.pop()]
        router.process.terminate()
        router.process.wait()
        router.start()

    def stall(self) -> None:
        router = self.mesh[self.victims.pop()]
        router.pause()
        self.flows.run_on(self.dice.choice([120, 250, 900]))
        router.resume()

    def cut_link(self) -> None:
        name = self.victims.pop()
        way = next(way for way in self.mesh.ways if name in way)
        self.cut_for(name, f"to-{way[way.index(name) + self.dice.choice([-1, 1])]}", 1200)

    def cut_circuit(self) -> None:
        self.cut_for(self.dice.choice(self.dice.choice(self.mesh.bundles)), "second", 1200)

    def drain(self) -> None:
        """Of both long ways, so that all flows take the short one."""
        routers = [self.mesh[way[1]] for way in self.mesh.ways[:2]]
        for drained in (True, False):
            for router in self.dice.sample(routers, 2):
                assert router.ask("drain", drained=drained) == {}
                self.flows.run_on(400)
            eventually(lambda: ("r0" in self.mesh["a"].route_to(self.mesh["z"])) == drained, "the flows to move")

    def add_link(self) -> None:
        """Past one router, so that its way becomes the only cheapest."""
        way = self.dice.choice(self.mesh.ways[:2])
        self.mesh.join("a", way[2], cost=2)
        self.mesh.keygen()
        for name in self.dice.sample(["a", way[2]], 2):
            assert self.mesh[name].ask("reload") == {}
        eventually(lambda: self.mesh["a"].route_to(self.mesh["z"])[1] == way[2], "the new link to be used")

    def drawn(self) -> list[Callable[[], None]]:
        changes = [self.crash, self.quick_restart, self.stall, self.cut_link, self.cut_circuit, self.drain]
        return [*self.dice.sample(changes, len(changes)), self.add_link]


@pytest.mark.parametrize("seed", map(int, os.environ.get("TALLYMESH_SEEDS", "1").split()))
def test_no_packet_is_lost_or_reordered_by_one_change_at_a_time(tmp_path: Path, seed: int) -> None:
    dice = random.Random(seed)
    with RandomWays(tmp_path, dice) as mesh:
        mesh.start()
        with Flows(mesh["a"], mesh["z"]) as flows:
            flows.run_on(1500)
            assert flows.harm() == {}
            for change in Changes(mesh, flows, dice).drawn():
                change()
                mesh.converge()
                flows.run_on(500)
                assert flows.harm() == {}, change.__name__
        assert mesh["a"].status()["counters"]["reroutes"] > 0
        assert [router.name for router in mesh if router.excluded()] == []
