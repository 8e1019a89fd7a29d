"""For each command that reads, what a complete answer must hold."""
import subprocess
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

from known_mesh import Json, KnownMesh
from labs import BIN
from small_mesh import Signer


@dataclass
class Place:
    """Where the operator asks. `names` are the routers that `options` reach, and `path` begins at the first."""
    title: str
    mesh: KnownMesh
    names: list[str]
    options: list[str]
    liars: set[str] = field(default_factory=set)

    def believed(self) -> set[str]:
        return {name for name in self.names if self.mesh.state_of(name) not in ("convicted", "revoked")}

    def hears_the_mesh(self) -> bool:
        return bool(self.mesh.majority() and self.mesh.part_of("a") & set(self.names))


def status(at: Place, reply: Json) -> None:
    assert {row["router"]: row["state"] for row in reply["status"]} == {
        name: at.mesh.state_of(name) for name in at.names}
    for row in reply["status"]:
        if row["state"] != "running":
            assert row.get("excluded") is None
        else:
            assert row["reachable_routers"] == len(at.mesh.part_of(row["router"]))
            assert row["excluded"] >= len(at.mesh.convicts) or row["router"] in reply["cut_off"]


def neighbors(at: Place, reply: Json) -> None:
    up = {(row["router"], frozenset([row["router"], row["name"]]))
          for row in reply["neighbors"] if row["state"] == "up"}
    believed = at.believed()
    assert up == {(name, ends) for ends in at.mesh.working_links() for name in ends & believed}


def are_usable(at: Place, rows: list[Json]) -> bool:
    hops = {frozenset(hop) for row in rows for hop in zip(row["routers"], row["routers"][1:])}
    return hops <= at.mesh.working_links() and not any(at.mesh.convicts & set(row["routers"][1:-1]) for row in rows)


def routes(at: Place, reply: Json) -> None:
    assert are_usable(at, reply["routes"])
    assert {(row["router"], row["egress"]) for row in reply["routes"] if row["routers"]} == {
        (name, egress) for name in at.believed() for egress in at.mesh.part_of(name) - {name}}


def path(at: Place, reply: Json) -> None:
    assert are_usable(at, reply["routes"])
    assert bool(reply["routes"]) == ("y" in at.mesh.part_of(at.names[0])) == (reply["exit"] == 0)


def trace(at: Place, reply: Json) -> None:
    path(at, {**reply, "routes": [reply] if reply["routers"] else []})
    assert [(hop["from"], hop["to"]) for hop in reply["hops"]] == list(zip(reply["routers"], reply["routers"][1:]))
    assert set(reply["routers"]) <= at.believed() & at.mesh.awake


def links(at: Place, reply: Json) -> None:
    states = {frozenset(row["ends"]): row.get("claim", row["state"]) for row in reply["links"]}
    assert set(states) == set(map(frozenset, at.mesh.links))
    assert {ends for ends in states if states[ends] not in ("down", "unreachable")} == at.mesh.working_links()


def blame(at: Place, verdicts: list[Json]) -> None:
    in_force = {one["id"] for one in verdicts if one["verdict"] in ("accused", "convicted") and not one.get("until")}
    assert in_force == {f"convicted:{name}" for name in at.mesh.convicts}


def exclusions(at: Place, reply: Json) -> None:
    blame(at, reply["exclusions"])


def incidents(at: Place, reply: Json) -> None:
    blame(at, reply["verdicts"])
    for one in reply["verdicts"]:
        if one["verdict"] == "convicted":
            keys_now = {name: at.mesh.generations[name] for name in one["routers"]}
            assert (one["generations"] == keys_now) == (one["until"] is None)
    assert {name for name in at.names if at.mesh.state_of(name) == "unreachable"} <= set(reply["not_heard"])


def explain(at: Place, reply: Json) -> None:
    incidents(at, reply)
    assert reply["crowding"]["loss"] is None  # nobody sends


def customer(at: Place, reply: Json) -> None:
    assert (reply["sent"], reply["lost"]) == (0, 0)
    assert at.believed() & at.mesh.awake == set(at.mesh.names)


def orders(at: Place, reply: Json) -> None:
    current = [row for row in reply["orders"] if not set(row["holders"]) <= set(reply["cut_off"])]
    assert {row["reason"] for row in current} == at.mesh.orders


def drops(at: Place, reply: Json) -> None:
    assert {row["router"]: row["unaccounted"] for row in reply["balance"]} == dict.fromkeys(at.believed(), 0)


def segments(at: Place, reply: Json) -> None:
    assert reply["excluded"] == [] and at.believed() <= at.mesh.awake - at.mesh.catching_up


def protected(at: Place, reply: Json) -> None:
    assert reply["protected"] == [] and set(at.names) == at.believed() & at.mesh.awake


def congested(at: Place, reply: Json) -> None:
    assert reply["congested"] == [] and at.hears_the_mesh()


def agree(at: Place, reply: Json) -> None:
    is_so = set(at.names) - at.mesh.convicts <= at.mesh.majority() and not at.liars
    assert reply["agree"] == (reply["exit"] == 0) == is_so


def diff(at: Place, reply: Json) -> None:
    assert at.believed() & at.mesh.awake == set(at.mesh.names)
    assert (reply["exit"], reply["equal"]) == (0, sorted(at.mesh.names))


def whatif(at: Place, reply: Json) -> None:
    assert at.hears_the_mesh()
    assert (reply["exit"], sorted(row["router"] for row in reply["routers"])) == (0, sorted(at.mesh.names))


def evidence(at: Place, reply: Json) -> None:
    assert (len(reply["files"]), reply["exit"]) == (len(at.mesh.convicts), 0 if at.mesh.convicts else 2)
    for name, file in zip(sorted(at.mesh.convicts), reply["files"]):
        command = [BIN / "tally-verify", "--key", at.mesh.desk / "operator.pub", file]
        assert f"valid: {name} convicted" in subprocess.run(command, capture_output=True, text=True, check=True).stdout
        assert Signer(at.mesh.folder / name).certificate.body in file.read_bytes()


def probes(at: Place, reply: Json) -> None:
    if reply["exit"] == 2:  # that there are none
        assert not reply["had_rounds"] and {"a", "b"} <= set(at.names) & at.mesh.awake
        return
    command = [BIN / "tally-verify", "--key", at.mesh.desk / "operator.pub", *reply["files"]]
    said = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    assert reply["exit"] == 0 and "valid: a -> b probed" in said


def watch(at: Place, reply: Json) -> None:
    assert at.hears_the_mesh()
    last = {event["id"]: event["event"] for event in reply["events"] if event["event"] in ("excluded", "readmitted")}
    shown = {one for one, event in last.items() if event == "excluded" and one.startswith(("accused", "convicted"))}
    assert shown == {f"convicted:{name}" for name in at.mesh.convicts}


def web(at: Place, reply: Json) -> None:
    incidents(at, reply)
    assert set(map(frozenset, reply["links"])) == set(map(frozenset, at.mesh.links))
    down = [set(one["routers"]) for one in reply["troubles"] if one["state"] == "down" and one["until"] is None]
    up = {frozenset(ends) for ends in reply["links"] if not any(one <= set(ends) for one in down)}
    assert up == at.mesh.working_links()
    reasons = {one["reason"] for one in reply["conditions"] if one["state"] == "avoided" and one["until"] is None}
    assert reasons == at.mesh.orders or (reply["cut_off"] and reasons >= at.mesh.orders)


Check = Callable[[Place, Any], None]
# By their words. Enough signers speak for the mesh on these,
OF_THE_MESH: dict[str, Check] = {
    "show links": links, "show exclusions": exclusions, "show congested": congested, "show orders": orders,
    "explain": explain, "explain x": explain, "agree": agree, "evidence export": evidence, "watch": watch, "web": web}
# and these take each router that is named.
OF_EACH_ROUTER: dict[str, Check] = {
    "show status": status, "show neighbors": neighbors, "show routes": routes, "show segments": segments,
    "show protected": protected, "show drops": drops, "path": path}
CUSTOMER = "explain --customer acme --since 1s"
PROBES = "evidence export a b"
CHECKS = {**OF_THE_MESH, **OF_EACH_ROUTER, CUSTOMER: customer, "diff": diff, "whatif": whatif, "trace": trace,
          PROBES: probes}
