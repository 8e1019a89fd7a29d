"""Every command that changes a router is stopped at each of its writes: by a kill, a loss of power and a full disk."""

import contextlib
import itertools
import re
import shutil
import struct
import subprocess
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

import pytest
from labs import BIN, ROOT, tally, wait_until
from plain_mesh import ask
from small_mesh import SmallMesh
from test_resume import Line

NEVER = 1 << 30
RESUME_PATIENCE_S = 5


class Stoppable(Line):
    """Of a - b - c only a runs, so no neighbour can give back what it has lost."""

    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        self.home = folder / "a"
        self.certify("abc")
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-o", folder / "disk.so", ROOT / "tests/e2e/stopping_disk.c"], check=True
        )
        for file, words in {"avoid": "avoid c", "undo": "avoid c --undo", "clear": "clear b"}.items():
            tally(*words.split(), "--keys", self.keys, "--out", folder / file)
        tally("keygen", "--replace", "c", "--out", self.keys)
        shutil.copy(next((self.keys / "pardons").iterdir()), folder / "pardon")

    def begin(self, *commands: str) -> None:
        """From an empty disk."""
        self.kill("a")
        for folder in (self.home, self.memory):
            shutil.rmtree(folder, ignore_errors=True)
        shutil.copytree(self.keys / "routers/a", self.home)
        (self.home / "synced").mkdir()
        (self.home / "fuse").touch()
        self.restart()
        assert all(self.confirms(words) for words in ("drain --link b --undo", *commands) if words)

    def restart(self, loses_power: bool = False) -> None:
        self.kill("a")
        if loses_power:
            self.machine("a").reboot()
            for file in filter(Path.is_file, (self.home / "state").iterdir()):
                synced = self.home / "synced" / file.name
                file.write_bytes(synced.read_bytes() if synced.exists() else b"")
        self.stop_at(NEVER)
        self.start("a", "env", f"LD_PRELOAD={self.folder}/disk.so", f"STOPPING={self.home}")
        assert "damaged" not in str(ask(self.socket("a"), "events")["events"])

    def stop_at(self, write: int, is_full: bool = False) -> None:
        with (self.home / "fuse").open("r+b") as fuse:
            fuse.write(struct.pack("ii", write, is_full))

    def was_stopped(self) -> bool:
        return bool(struct.unpack("ii", (self.home / "fuse").read_bytes())[0] <= 0)

    def confirms(self, words: str) -> bool:
        name, file = words.split()[0], self.folder / words.split()[-1]
        if name in ("pardon", "order"):  # `tally` would go on to ask the other routers
            with contextlib.suppress(OSError, ValueError):
                return bool(ask(self.socket("a"), name, **{name: file.read_bytes().hex()}) == {})
            return False
        command = [BIN / "tally", *words.split(), *self.sockets("a")]
        with subprocess.Popen(command, cwd=self.folder, stdout=subprocess.PIPE) as running:
            if words.startswith("drain") and running.stdout and running.stdout.readline():
                running.kill()  # it has said that the router obeys, and would now wait for a neighbour
                return True
            running.communicate()
        return running.returncode == 0

    def facts(self) -> dict[str, Any]:
        return {**self.status("a"), **ask(self.socket("a"), "credentials")}


class Case(NamedTuple):
    command: str  # on the control socket
    words: str
    is_in_force: Callable[[dict[str, Any]], object]
    after: str = ""


def is_ordered(facts: dict[str, Any], router: str) -> bool:
    return any(order["routers"] == [router] for order in facts["orders"])


LASTING = [
    Case("drain", "drain --keep", lambda facts: facts["drained"]),
    Case("drain", "drain --undo", lambda facts: not facts["drained"], after="drain --keep"),
    Case("drain", "drain --link b", lambda facts: facts["neighbors"][0]["drained_here"]),
    Case(
        "drain",
        "drain --link b --undo",
        lambda facts: not facts["neighbors"][0]["drained_here"],
        after="drain --link b",
    ),
    Case("order", "order avoid", lambda facts: is_ordered(facts, "c")),
    Case("order", "order undo", lambda facts: not is_ordered(facts, "c"), after="order avoid"),
    Case("order", "order clear", lambda facts: is_ordered(facts, "b")),
    Case("pardon", "pardon", lambda facts: facts["pardons"]),
]
# It vouches for one start, so a router may wait again after the next.
RESUME = Case("resume", "resume --despite-partition", lambda facts: facts["state"] == "running")


@pytest.fixture
def router(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Stoppable]:
    made = Stoppable(tmp_path_factory.mktemp("m"))
    yield made
    made.close()


def test_every_command_that_changes_a_router_has_a_case() -> None:
    listed = re.findall(r'"(\w+)", CommandKind::kChange', (ROOT / "src/daemon/api/commands.cc").read_text())
    assert set(listed) == {case.command for case in [*LASTING, RESUME]}


@pytest.mark.parametrize("fault", ["kill", "power", "full"])
@pytest.mark.parametrize("case", LASTING, ids=lambda case: case.words)
def test_what_was_confirmed_is_in_force_wherever_a_command_is_stopped(
    router: Stoppable, case: Case, fault: str
) -> None:
    for write in itertools.count(1):
        router.begin(case.after)
        assert not case.is_in_force(router.facts())
        router.stop_at(write, is_full=fault == "full")
        is_confirmed = router.confirms(case.words) or router.confirms(case.words)
        was_stopped = router.was_stopped()
        router.restart(loses_power=fault == "power")
        assert case.is_in_force(router.facts()) or not is_confirmed, f"stopped at write {write}"
        assert router.confirms(case.words)
        router.restart(loses_power=True)
        assert case.is_in_force(router.facts()), f"repeated after a stop at write {write}"
        if not was_stopped:
            break
    assert is_confirmed
    assert write > 1


@pytest.mark.parametrize("fault", ["kill", "power", "full"])
def test_a_resume_that_is_stopped_can_be_repeated(router: Stoppable, fault: str) -> None:
    router.begin()
    router.install("b")  # a router that is quite alone cannot be resumed
    wait_until(lambda: router.status("a")["uptime_s"] > RESUME_PATIENCE_S)
    router.stop_at(1, is_full=fault == "full")
    router.confirms(RESUME.words)
    wait_until(router.was_stopped)
    router.restart(loses_power=fault == "power")
    assert router.confirms(RESUME.words)
    wait_until(lambda: RESUME.is_in_force(router.facts()))


@pytest.mark.usefixtures("either_reboot")
def test_two_commands_at_once_are_both_in_force_after_a_loss_of_power(router: Stoppable) -> None:
    for pair in itertools.combinations_with_replacement(LASTING, 2):
        if pair[0].words == pair[1].after:
            continue  # one undoes the other
        router.begin(*(case.after for case in pair))
        with ThreadPoolExecutor() as pool:
            assert all(pool.map(router.confirms, [case.words for case in pair]))
        router.restart(loses_power=True)
        assert all(case.is_in_force(router.facts()) for case in pair), pair


def test_a_router_that_boots_sixty_days_ahead_acts_on_an_order_that_it_has_missed(tmp_path: Path) -> None:
    with contextlib.closing(SmallMesh(tmp_path)) as mesh:
        mesh.kill("b")
        tally("clear", "b", "c", "--keys", mesh.keys, *mesh.sockets("a"))
        mesh.machine("b").set_clock(60 * 86400, synchronised=False)
        mesh.start("b")
        wait_until(lambda: any(one["event"] == "ordered" for one in ask(mesh.socket("b"), "events")["events"]))


def test_an_order_from_a_file_is_said_to_last_for_what_is_left_of_it(tmp_path: Path) -> None:
    with contextlib.closing(SmallMesh(tmp_path, "ab", ["ab"])) as mesh:
        tally("avoid", "b", "--for", "50s", "--keys", mesh.keys, "--out", tmp_path / "short")
        signed = mesh.status("a")["uptime_s"]
        wait_until(lambda: mesh.status("a")["uptime_s"] > signed + 1)
        assert re.search(r"For [1-4]?\d s", tally("order", tmp_path / "short", *mesh.sockets("a")).stdout)
