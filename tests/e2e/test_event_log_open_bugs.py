"""What the events file gets wrong."""
import re
import subprocess
from pathlib import Path

from conviction import VERDICT, await_verdict, convict_x, mesh  # noqa: F401 (a fixture)
from known_bug import known_bug
from labs import tally
from namespaces import eventually, needs_root, needs_strace
from plain_mesh import Mesh

pytestmark = needs_root


@needs_strace
def test_a_verdict_that_was_passed_on_is_in_the_events_when_its_router_crashes(mesh: Mesh) -> None:  # noqa: F811
    c = mesh["c"]
    mesh.start()
    # So that the crash always comes before the write.
    holding = f"strace -f -o /dev/null -P {c.folder}/events.jsonl -e trace=write -e inject=write:delay_enter=5s"
    tracer = c.host.start(*holding.split(), "-p", str(c.process.pid), stderr=subprocess.PIPE)
    assert b"attached" in tracer.stderr.readline()
    convict_x(mesh)
    await_verdict(mesh["d"])  # only c can have told it
    c.process.kill()
    tracer.kill()
    c.process.wait()
    eventually(lambda: mesh["d"].events("stored") and mesh["d"].events("excluded"), "d to tell of it")
    logged = [event["id"] for event in c.events("stored")]
    c.start()
    eventually(lambda: VERDICT[0] in [event["id"] for event in c.events("excluded")], "the next start to log it")
    [spell] = c.ask("events", dates=True)["dates"]
    assert spell["from"]["at"] < mesh["d"].events("excluded")[0]["t"]
    with known_bug("events-lost-in-a-crash"):
        assert logged == VERDICT


def test_a_verdict_ends_after_it_began_though_the_clocks_have_gone_back(tmp_path: Path) -> None:
    with Mesh(tmp_path, {"a-b": 1, "b-c": 1, "a-c": 1}) as ring:
        a, b, c = ring
        ring.start()

        def is_unstable_after_a_flap() -> bool:
            b.host.run("ip link set to-c down")
            eventually(lambda: any(one["state"] == "down" for one in b.status()["neighbors"]), "the link to fail")
            b.host.run("ip link set to-c up")
            ring.converge()
            return "unstable:b:c" in a.excluded()

        eventually(is_unstable_after_a_flap, "a verdict", 120)
        for router in ring:
            router.machine.set_clock(-3600, synchronised=False)
        sockets = [f"--socket={router.folder / 'control.sock'}" for router in ring]
        tally("clear", "b", "c", "--keys", tmp_path, sockets[0])
        eventually(lambda: all(router.events("readmitted") for router in ring), "the verdict to end", 60)
        told = tally("explain", *sockets, check=False).stdout
        began, ended, rest = re.findall(r"unstable from (.{19})\S* until (.{19})(.*)", told)[-1]
        assert began <= ended and "The clock was set back" not in rest
