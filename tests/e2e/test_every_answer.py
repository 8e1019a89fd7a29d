"""Every reading command, the metrics, the alerts and the page's data, in every state: each is true or has status 3."""
import contextlib
import itertools
import json
import re
import shutil
import subprocess
import tempfile
import time
import traceback
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from known_mesh import Json, KnownMesh
from labs import BIN, tally, wait_until
from test_prometheus import RULES, fetch
from test_proven_blame import verdict
from true_answers import CHECKS, CUSTOMER, OF_THE_MESH, PROBES, Place

RULES_TEXT = RULES.read_text()
DO_NOT_READ = {"drain", "avoid", "clear", "order", "pardon", "resume", "report", "sim", "keygen", "key",
               "topology", "lab", "completion"}


def commands_under(*words: str) -> set[str]:
    table = tally(*words, "--help").stdout.partition("Subcommands:")[2].split("\n\n")[0]
    listed = re.findall(r"^  (\w\S*)", table, re.M)
    below = [commands_under(*words, word) for word in listed if words or word not in DO_NOT_READ]
    return set().union(*below) or {" ".join(words)}


def test_every_command_of_the_program_is_asked_here_unless_it_does_not_read() -> None:
    assert commands_under() == set(CHECKS) - {CUSTOMER, PROBES, "explain x"}


@contextlib.contextmanager
def running(at: Place, until: str, *words: str) -> Iterator[Path | None]:
    """The file of what it has said. None if it has ended, which it may only with status 3."""
    file = Path(tempfile.mkdtemp(dir=at.mesh.folder)) / "said"
    command = [BIN / "tally", *words, *at.options]
    with open(file, "w") as out, subprocess.Popen(command, stdout=out, stderr=out) as process:
        try:
            wait_until(lambda: process.poll() is not None or until in file.read_text())
            assert process.returncode in (None, 3), file.read_text()
            yield None if process.returncode else file
        finally:
            process.kill()


def ask_watch(at: Place) -> Json:
    with running(at, "Ctrl-C", "watch", "--recent", "--json") as file:
        said = file.read_text().partition("Ctrl-C")[0] if file else "may be behind"
    events = [json.loads(line) for line in said.splitlines() if line.startswith("{")]
    return {"exit": 3 if "may be behind" in said else 0, "events": events}


def ask_web(at: Place) -> Json:
    with running(at, "Ctrl-C", "web", "--port", "0") as file:
        view = json.loads(fetch(re.findall(r"http://([^/ ]+)", file.read_text())[0], "/view.json", 120)) if file else {}
    return {**view, "exit": 0 if view.get("complete") else 3}


def ask_evidence(at: Place, *ends: str) -> Json:
    folder = Path(tempfile.mkdtemp(dir=at.mesh.folder))
    said = tally("evidence", "export", *ends, "--out", folder, *at.options, check=False)
    return {"exit": said.returncode, "files": sorted(folder.iterdir()), "caveats": said.stderr}


def ask_probes(at: Place) -> Json:
    had_rounds = any(file.stat().st_size for file in at.mesh.folder.glob("a/state/probes/to-b/*.rounds"))
    return {**ask_evidence(at, "a", "b"), "had_rounds": had_rounds}


def ask(at: Place, command: str) -> Json:
    """The answer, with the status as `exit`."""
    specials = {"watch": ask_watch, "web": ask_web, "evidence export": ask_evidence, PROBES: ask_probes}
    if special := specials.get(command):
        return special(at)
    more = {"path": [at.names[0], "y"], "diff": [at.mesh.folder / "mesh.yaml", "--keys", at.mesh.keys],
            "trace": ["10.1.0.1", "10.9.0.1", "--ingress", at.names[0]]}
    said = tally(*command.split(), *more.get(command, []), "--json", *at.options, check=False)
    reply = json.loads(said.stdout or "{}")
    assert said.returncode in ((0, 1, 3) if command in ("agree", "path", "diff", "trace") else (0, 3)), said.stderr
    assert reply.get("complete", False) == (said.returncode != 3) and (said.stderr or said.returncode != 3)
    return {**reply, "exit": said.returncode}


def must_be_complete(at: Place, command: str) -> bool:
    majority = at.mesh.majority()
    if command in OF_THE_MESH:
        return bool(majority & set(at.names) - at.liars)
    takes_others = command in (CUSTOMER, "diff", "whatif", "trace", PROBES)
    return set(at.names) <= majority - at.liars and (not takes_others or at.names == at.mesh.names)


def owns_to_a_lack(at: Place, reply: Json) -> bool:
    """`agree` does so with status 1."""
    late = set(reply.get("not_heard", [])) & (at.mesh.majority() - at.liars)
    return reply["exit"] == 3 or (reply["exit"] == 1 and bool(late))


def check_answer(at: Place, command: str) -> None:
    """A wrong answer fails at once. One that owns to a lack is asked for again: a busy machine makes routers late."""
    deadline = time.monotonic() + 60
    while owns_to_a_lack(at, reply := ask(at, command)):
        if not must_be_complete(at, command):
            return
        assert time.monotonic() < deadline, (reply.get("shortfall"), reply.get("caveats"))
    assert set(reply.get("convicted", [])) <= at.mesh.convicts and set(reply.get("revoked", [])) <= at.mesh.revoked
    CHECKS[command](at, reply)


def scrape(mesh: KnownMesh, name: str) -> dict[str, float]:
    """Checks its series. A router that is behind may lack a conviction, but only one that is cut off says 0."""
    lines = fetch(mesh.listeners[name]["metrics"], "/metrics", 60).decode().splitlines()
    series = {line.rpartition(" ")[0]: float(line.rpartition(" ")[2]) for line in lines if line[0] != "#"}
    if name in mesh.revoked:  # it takes a link for up until its neighbour's silence shows otherwise
        return {one: value for one, value in series.items() if "neighbor=" not in one}
    up = {frozenset([name, one.split('"')[1]])
          for one in series if one.startswith("tallymesh_link_up{") and series[one]}
    assert up == {ends for ends in mesh.working_links() if name in ends}, name
    assert series["tallymesh_reachable_routers"] == len(mesh.part_of(name)), name
    culprits = {one.split('"')[1] for one in series if one.startswith("tallymesh_convicted{")}
    assert culprits == mesh.convicts if name in mesh.majority() else culprits <= mesh.convicts, name
    count = series.get('tallymesh_exclusions{verdict="convicted"}')
    assert count == (len(culprits) or None if name in mesh.catching_up else len(culprits)), name
    waits = {one.split('"')[1] for one in series if one.startswith("tallymesh_needs_resume{") and series[one]}
    assert waits <= ({"history"} if name in mesh.catching_up else set()), name
    return series


def check_metrics_and_alerts(mesh: KnownMesh) -> None:
    """Prometheus evaluates the rules as if what was scraped had lasted for six minutes."""
    rows = []
    for name in mesh.names:
        for one, value in ({"up": 1, **scrape(mesh, name)} if name in mesh.awake else {"up": 0}).items():
            metric, _, labels = one.rstrip("}").partition("{")
            if metric in RULES_TEXT and not metric.endswith("_total"):
                rows.append({"series": f'{metric}{{job="tallymesh",instance="{name}",{labels}}}',
                             "values": f"{value}+0x6"})
    working = mesh.working_links()
    holds_a_void_conviction = any(map(mesh.blamed, mesh.revoked))  # its links were cut before it heard of its pardon
    wanted = [f'alertname="TallymeshRouterDown",instance="{name}"' for name in set(mesh.names) - mesh.awake]
    wanted += [f'alertname="TallymeshLinkDown",instance="{near}",neighbor="{far}"' for ends in mesh.links
               for near, far in (ends, ends[::-1]) if near in mesh.awake - mesh.revoked and {*ends} not in working]
    wanted += [f'alertname="TallymeshRouterConvicted",culprit="{name}"' for name in mesh.convicts if mesh.majority()]
    wanted += ['alertname="TallymeshConvictionDisputed"'] * holds_a_void_conviction
    # Restarts may make a link unstable. Without a majority, a conviction that is held may raise either alert.
    optional = "LinkUnstable" + ("" if mesh.majority() else "|RouterConvicted|ConvictionDisputed")
    optional += "|NeedsResume" * bool(mesh.catching_up)  # once they have waited for 20 s
    firing = f'ALERTS{{alertstate="firing",alertname!~"Tallymesh({optional})"}}'
    test = {"expr": f"count by (alertname, instance, neighbor, culprit) ({firing})",
            "eval_time": "6m", "exp_samples": [{"labels": f"{{{labels}}}", "value": 1} for labels in wanted]}
    file = mesh.folder / "alerts_test.json"
    file.write_text(json.dumps({"rule_files": [str(RULES)],
                                "tests": [{"interval": "1m", "input_series": rows, "promql_expr_test": [test]}]}))
    said = subprocess.run(["promtool", "test", "rules", file], capture_output=True, text=True)
    assert said.returncode == 0, said.stdout + said.stderr


def places(mesh: KnownMesh, *others: str) -> list[Place]:
    """A NOC, the router a, and these."""
    noc = Place("a NOC", mesh, mesh.names, [f"--mesh={mesh.desk / 'mesh.yaml'}"])
    return [noc, *(Place(name, mesh, [name], mesh.sockets(name)) for name in ("a", *others))]


def blame_b_in_place_of_x(request: Json, reply: Json) -> None:
    if request["command"] == "status":
        reply["exclusions"] = [verdict("convicted:b")]
    if "events" in reply:
        reply["events"] = [event for event in reply["events"] if "convicted:x" not in json.dumps(event)]


def faults(mesh: KnownMesh) -> Iterator[tuple[str, list[Place]]]:
    yield "sound", places(mesh)
    mesh.kill("d")
    mesh.order("d is dead")
    yield "dead", places(mesh, "d")
    mesh.mend()
    mesh.pause("b")
    yield "paused", places(mesh, "b")
    mesh.mend()
    mesh.kill("y")
    mesh.convict("x")
    mesh.order("e is cut off")
    yield "cut off", places(mesh, "e")
    mesh.kill("e")
    shutil.rmtree(mesh.folder / "e/state")
    mesh.start("e")
    mesh.catching_up = {"e"}
    yield "catching up", places(mesh, "e")
    mesh.mend()


def incidents(mesh: KnownMesh) -> Iterator[tuple[str, list[Place]]]:
    socket, mesh_file = mesh.lie("c", blame_b_in_place_of_x)
    yield "lying", [Place("a NOC", mesh, mesh.names, [f"--mesh={mesh_file}"], {"c"}),
                    Place("c", mesh, ["c"], [f"--socket={socket}"], {"c"})]
    mesh.pardon("x")
    yield "pardoned", places(mesh)
    mesh.reinstall("x")
    yield "sound with a new key", places(mesh, "x")
    mesh.convict("x")
    yield "convicted again", places(mesh, "x")


def outages(mesh: KnownMesh) -> Iterator[tuple[str, list[Place]]]:
    for name in mesh.names[1:]:
        mesh.kill(name)
    yield "all but one dead", places(mesh)
    mesh.kill("a")
    yield "all dead", places(mesh)
    mesh.catching_up = set(mesh.names) - {"e"}
    for name in mesh.catching_up:
        mesh.switch_off(name)
        mesh.start(name)
    yield "waiting for resume", places(mesh)
    mesh.resume("a")
    mesh.catching_up = set()
    yield "resumed", places(mesh)


def wrong_answers(mesh: KnownMesh, everywhere: list[Place]) -> Iterator[str]:
    """Four operators ask at once, or all if each must wait out a paused router."""
    with ThreadPoolExecutor(64 if mesh.paused else 4) as pool:
        asked = {f"`{command}` at {at.title}": pool.submit(check_answer, at, command)
                 for command, at in itertools.product(CHECKS, everywhere) if command != "agree" or len(at.names) > 1}
        asked["the metrics and alerts"] = pool.submit(check_metrics_and_alerts, mesh)
    for what, done in asked.items():
        if error := done.exception():
            yield f"{what}: {''.join(traceback.format_exception(error, limit=-1))}"


def check_state(mesh: KnownMesh, state: str, everywhere: list[Place]) -> None:
    """If a stalled machine has broken a link meanwhile, the rig did not know the truth, and asks once more."""
    for _ in range(3):
        failures = mesh.failures_of_working_links()
        mesh.settle()
        wrong = list(wrong_answers(mesh, everywhere))
        if not wrong or failures == mesh.failures_of_working_links():
            break
    assert not wrong, "\n".join([state, *wrong])


@pytest.mark.parametrize("size", [7, 72])
def test_every_answer_is_true_or_says_that_it_may_not_be(
        size: int, tmp_path_factory: pytest.TempPathFactory, monkeypatch: pytest.MonkeyPatch) -> None:
    with contextlib.closing(KnownMesh(tmp_path_factory.mktemp("m"), size)) as mesh:
        monkeypatch.setenv("TALLY_KEYS", str(mesh.desk))
        for state, everywhere in itertools.chain(faults(mesh), incidents(mesh), outages(mesh)):
            check_state(mesh, state, everywhere)
