"""The operator's commands against running routers, and docs/operate/incident.md's drill from the attack to the pardon."""
import json
import re
import shutil
import socketserver
import subprocess
import threading
import time

import pytest
from labs import BIN, Lab, scenario_file, tally, wait_until

SUBJECTS = ["status", "neighbors", "routes", "links", "segments", "exclusions", "congested", "protected", "drops"]
ATTACK = {"attack": {"routers": ["b"], "action": "drop", "rate": 0.2, "customer": "acme", "cover": "lie"}}


class Operator:
    def __init__(self, lab):
        self.lab = lab

    def run(self, *words, check=True):
        return tally(*words, "--lab", self.lab.folder, check=check)

    def ask(self, *words):
        return json.loads(self.run(*words, "--json", check=False).stdout)

    def path(self):
        return "".join(self.ask("path", "a", "d")["routes"][0]["routers"])

    def verdicts(self):
        return {verdict["id"]: verdict for verdict in self.ask("explain")["verdicts"] if verdict["until"] is None}


@pytest.fixture
def operator(tmp_path):
    with Lab(scenario_file(tmp_path), tmp_path / "lab") as lab:
        yield Operator(lab)


@pytest.fixture(scope="module")
def calm(tmp_path_factory):
    folder = tmp_path_factory.mktemp("calm")
    with Lab(scenario_file(folder), folder / "lab") as lab:
        yield Operator(lab)


def every_command(*words):
    yield words
    listing = tally(*words, "--help").stdout.partition("Subcommands:")[2].partition("\n\n")[0]
    for word in re.findall(r"^  (\w\S*)", listing, re.M):
        yield from every_command(*words, word)


def test_every_command_has_help_with_an_example():
    commands = list(every_command())
    assert ("show", "drops") in commands
    for words in commands:
        assert re.search(r"(?s)Example:\n.*tally ", tally(*words, "--help").stdout), words


@pytest.mark.parametrize("line, offered", [("sh", "show"), ("show ex", "exclusions"), ("explain --js", "--json"), ("drain e", "e")])
def test_bash_completes_commands_options_and_routers(calm, monkeypatch, line, offered):
    monkeypatch.setenv("TALLY_LAB", str(calm.lab.folder))
    script = f'source <("$0" completion); COMP_WORDS=("$0" {line}); COMP_CWORD={len(line.split())}; _tally "$0"; echo $COMPREPLY'
    assert subprocess.run(["bash", "-c", script, BIN / "tally"], capture_output=True, text=True).stdout.strip() == offered


@pytest.mark.parametrize("words, status, advice", [
    (["show", "status", "--socket", "/nowhere/control.sock"], 3, "check that tallyd is running"),
    (["show", "status", "--lab", "/nowhere"], 2, "tally lab up"),
    (["show", "stats"], 2, "tally show --help"),
    (["report", "/nowhere"], 2, "--out"),
    (["pardon", "--file", "/nowhere/x.pardon", "--socket", "/nowhere/control.sock"], 2, "x.pardon"),
])
def test_a_mistake_gets_one_line_with_the_next_step(words, status, advice):
    result = tally(*words, check=False)
    assert (result.returncode, result.stderr.count("\n")) == (status, 1)
    assert advice in result.stderr


@pytest.mark.parametrize("words", [["explain", "zz"], ["path", "a", "zz"], ["drain", "zz"], ["show", "routes", "-r", "zz"]])
def test_an_unknown_router_is_refused_by_name(calm, words):
    result = calm.run(*words, check=False)
    assert result.returncode == 2 and "'zz'" in result.stderr


@pytest.mark.parametrize("subject", SUBJECTS)
def test_each_subject_has_a_table_and_json(calm, subject):
    assert subject in calm.ask("show", subject)
    assert calm.run("show", subject).stdout.strip()


def test_a_table_holds_the_values_of_its_json(calm):
    rows = [[*link["ends"], str(link["cost"]), link["state"]] for link in calm.ask("show", "links")["links"]]
    assert len(rows) == 8
    heading, *lines = [line.split() for line in calm.run("show", "links").stdout.splitlines()]
    assert heading == "ENDS COST STATE DELAY_MS JITTER_MS LOSS_PERCENT LOAD_PERCENT".split()
    assert [line[:-4] for line in lines] == rows  # those four figures change between the two questions


def test_the_lab_is_found_in_the_working_folder_or_by_the_environment(calm, monkeypatch):
    monkeypatch.setenv("TALLY_LAB", str(calm.lab.folder))
    monkeypatch.setenv("TALLY_ROUTER", "c")
    assert [row["router"] for row in json.loads(tally("show", "status", "--json").stdout)["status"]] == ["c"]
    monkeypatch.delenv("TALLY_LAB")
    monkeypatch.chdir(calm.lab.folder.parent)
    assert "running" in tally("show", "status").stdout


def test_segments_are_those_of_the_routes_in_use(calm):
    def segments():
        rows = calm.ask("show", "segments")["segments"]
        return {"".join(row["routers"]) for row in rows if row["packets"] > 0 and row["penalty"] == 0}

    wait_until(lambda: {"abc", "cba", "bcd", "dcb", "abcd", "dcba"} <= segments())


def test_a_segments_account_shows_what_is_not_yet_confirmed_and_what_never_was(operator):
    def account():
        return next((row for row in operator.ask("show", "segments", "-r", "a")["segments"] if row["routers"] == list("abc")), {})

    wait_until(lambda: (row := account()) and 0 < row["unconfirmed"] < row["sent"])
    assert account()["debits"] == 0
    operator.lab.do({"attack": {"routers": ["b"], "action": "drop", "rate": 0.2, "customer": "acme", "cover": "congestion"}})
    wait_until(lambda: account()["debits"] > 0)
    assert re.search(r"ROUTERS +SENT +UNCONFIRMED +DEBITS +PENALTY\n", operator.run("show", "segments").stdout)


def test_a_healthy_router_cannot_be_pardoned_by_mistake(calm):
    assert calm.run("pardon", "c", check=False).returncode == 2
    assert calm.run("evidence", "export", "c", check=False).returncode == 2
    assert "No verdict names c" in calm.run("explain", "c").stdout


@pytest.fixture
def liar(tmp_path_factory):
    """A control socket that gives one answer, which the test sets, to every question."""
    class Answer(socketserver.StreamRequestHandler):
        def handle(self):
            self.rfile.readline()
            self.wfile.write(json.dumps(self.server.answer).encode() + b"\n")

    with socketserver.UnixStreamServer(str(tmp_path_factory.mktemp("x") / "s"), Answer) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        yield server
        server.shutdown()


def beside(liar, calm, *words, status=0):
    honest = [f"--socket={calm.lab.folder}/routers/{name}/control.sock" for name in "ac"]
    said = tally(*words, f"--socket={liar.server_address}", *honest, check=False)
    assert said.returncode == status, said.stderr
    return said.stdout


@pytest.mark.parametrize("answer", [[], {"name": "x"}, {"name": "x", "neighbors": 7}, {"error": 7}])
def test_a_router_that_talks_nonsense_costs_only_its_own_answer(calm, liar, answer):
    liar.answer = answer
    assert beside(liar, calm, "show", "status", status=3).count("running") == 2
    assert "No verdict" in beside(liar, calm, "explain")


def test_one_routers_false_verdict_is_doubted_and_cannot_reach_the_terminal(calm, liar):
    verdict = {"id": "convicted:c", "verdict": "convicted", "routers": ["c"], "detail": "\x1b[2J"}
    liar.answer = {"name": "x", "exclusions": [verdict], "process": {"kernel_drops": {}}, "events": [], "boot": "", "next": 0}
    story = beside(liar, calm, "explain", "c")
    assert story.startswith("c is said to be convicted, but not by most") and "Nothing can be shown" in story
    assert "[2J" not in beside(liar, calm, "show", "exclusions")
    verdict.update(id="lossy:c", verdict="lossy")  # of this kind, its words are quoted
    assert "?[2J" in beside(liar, calm, "show", "exclusions")


def test_drops_are_counted_by_reason_and_add_up(operator):
    operator.lab.do({"crash": ["d"]})
    wait_until(lambda: any(row["where"] == "router" for row in operator.ask("show", "drops")["drops"]))
    assert [row["unaccounted"] for row in operator.ask("show", "drops")["balance"]] == [0] * 5


def test_a_drained_router_loses_its_transit_until_that_is_undone(operator):
    operator.run("drain", "b")
    wait_until(lambda: operator.path() == "aed")
    operator.run("drain", "b", "--undo")
    wait_until(lambda: operator.path() == "abcd")


def test_a_paused_router_is_named_and_the_others_still_answer(operator):
    operator.lab.do({"pause": ["f"]})
    states = {row["router"]: row["state"] for row in operator.ask("show", "status")["status"]}
    assert states == dict.fromkeys("abcde", "running") | {"f": "unreachable"}
    assert operator.ask("explain")["not_heard"] == ["f"]


def test_agree_fails_while_a_router_is_silent(operator):
    operator.run("agree")
    operator.lab.do({"pause": ["f"]})
    result = operator.run("agree", check=False)
    assert result.returncode == 1 and "Not every router answered" in result.stdout


def test_agree_fails_while_a_router_is_cut_off_from_the_news(operator):
    operator.run("agree")
    operator.lab.do({"partition": ["f"]})
    operator.lab.do(ATTACK)

    def singles_out_f():
        """It answers with the old set until it sees its links fail, and from then on says that it may be behind."""
        answer = operator.ask("agree")
        informed = [camp["routers"] for camp in answer["sets"] if camp["excluded"]]
        is_behind = "f may be behind" in json.dumps(answer["silent"])
        assert not any("f" in routers for routers in informed)
        return informed and ({"excluded": [], "routers": ["f"]} in answer["sets"] or is_behind)

    wait_until(singles_out_f)
    assert operator.run("agree", check=False).returncode == 1


def test_watch_prints_a_verdict_once_though_every_router_logs_it(operator):
    operator.lab.do(ATTACK)
    wait_until(lambda: operator.verdicts().get("convicted:b", {}).get("holders") == 5)
    command = ["timeout", "60", BIN / "tally", "watch", "--recent", "--json", "--lab", operator.lab.folder]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as watch:
        assert "watching" in watch.stderr.readline()
        operator.lab.do({"cut": [["a", "f"]]})
        seen = []
        for event in map(json.loads, watch.stdout):
            seen.append((event["event"], event.get("id") or "".join(sorted(event.get("routers", [])))))
            if seen[-1] == ("link_down", "af"):
                break
        watch.terminate()
    assert seen.count(("excluded", "convicted:b")) == 1 and seen[-1] == ("link_down", "af")


def test_the_drill_goes_from_attack_to_verified_evidence_to_pardon(operator, tmp_path, monkeypatch):
    operator.lab.do(ATTACK)
    wait_until(lambda: operator.verdicts().get("convicted:b", {}).get("holders") == 5)
    wait_until(lambda: operator.verdicts()["convicted:b"]["harm"])
    harm = operator.verdicts()["convicted:b"]["harm"][0]
    assert (harm["customer"], harm["routers"]) == ("acme", list("abcd")) and harm["dropped"] > 0
    assert "b" not in harm["new_route"] and "b" not in operator.path()
    story = operator.run("explain", "b").stdout
    assert story.startswith("b is convicted") and "acme" in story and "a > b > c > d" in story and "b signed" in story
    operator.run("agree")

    monkeypatch.setenv("PATH", str(BIN), prepend=":")
    advice = re.search(r"Verify it +(.*)", story)[1]
    verified = subprocess.run(advice, shell=True, cwd=tmp_path, capture_output=True, text=True)
    assert verified.returncode == 0, verified.stdout + verified.stderr

    operator.run("pardon", "b")
    wait_until(lambda: not operator.verdicts() and operator.path() == "abcd")
    assert "b was convicted" in operator.run("explain", "b").stdout


def test_a_deployment_is_pardoned_with_only_sockets_and_the_operators_keys(operator, tmp_path):
    keys, home = tmp_path / "keys", operator.lab.folder / "routers"
    shutil.copytree(operator.lab.folder, keys, ignore=shutil.ignore_patterns("*.sock", "state"))
    socket = ["--socket", home / "e/control.sock"]
    operator.lab.do(ATTACK | {"for_s": 10})
    wait_until(lambda: operator.verdicts().get("convicted:b", {}).get("holders") == 5)
    assert json.loads(tally("explain", "b", "--json", *socket).stdout)["not_heard"] == list("abcdf")
    assert "--keys" in tally("pardon", "b", *socket, check=False).stderr

    tally("pardon", "b", "--keys", keys, *socket)
    wait_until(lambda: not operator.verdicts() and operator.ask("path", "a", "d")["routes"])
    assert "b" not in operator.path()  # its old key is dead
    tally("pardon", "--file", keys / "pardons/b-2.pardon", "--socket", home / "a/control.sock")

    attack = json.loads((operator.lab.folder / "faults.jsonl").read_text().splitlines()[0])
    wait_until(lambda: time.time() > attack["until"])  # or b would attack with its new key, and be convicted again
    for name in ("router.key", "router.cert"):
        shutil.copy(keys / "routers/b" / name, home / "b")
    operator.lab.do({"crash": ["b"], "for_s": 0.1})
    wait_until(lambda: operator.path() == "abcd")
    assert not operator.verdicts()
