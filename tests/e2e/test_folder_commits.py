"""Every command that changes the operator's folder, stopped at every write, run beside another, and run on a backup."""
import collections
import contextlib
import fcntl
import os
import re
import shutil
import struct
import subprocess
from pathlib import Path

import pytest
from key_folders import summary
from labs import BIN, tally
from namespaces import Host, eventually, needs_root, needs_strace
from small_mesh import SmallMesh

pytestmark = needs_strace

ROUTERS = "routers: [{name: a, address: 192.0.2.1}, {name: b, address: 192.0.2.2}%s]\n"
LINKS = "links: [{ends: [a, b]}%s]\n"
MESH_FILES = {"two": ROUTERS % "" + LINKS % "",
              "with-c": ROUTERS % ", {name: c, address: 192.0.2.3}" + LINKS % ", {ends: [b, c]}",
              "with-d": ROUTERS % ", {name: d, address: 192.0.2.4}" + LINKS % ", {ends: [a, d]}",
              "higher-f": ROUTERS % "" + LINKS % "" + "protocol: {max_compromised: 3}\n"}
FIRST = "keygen two --out KEYS"
ROTATE = "key rotate --offline --keys KEYS"
CONFIRM = "key confirm --despite-partition --keys KEYS"
# The last command of each is the one that is tried. Those before it make its folder.
CASES = {
    "first keygen": [FIRST],
    "later keygen": [FIRST, "keygen with-c --out KEYS"],
    "keygen with a ruling": [FIRST, "keygen higher-f --out KEYS --lift a"],
    "replace": [FIRST, "keygen --replace b --out KEYS"],
    "replace by its own key": [FIRST, "keygen --replace b --new-key HALF --out KEYS"],
    "retire": [FIRST, "keygen --retire b --out KEYS"],
    "ruling": [FIRST, "keygen --out KEYS --uphold b:1"],
    "first passphrase": ["key passphrase --keys KEYS"],
    "passphrase": [FIRST, "key passphrase --keys KEYS"],
    "no passphrase": [FIRST, "key passphrase --keys KEYS", "key passphrase --remove --keys KEYS"],
    "rotate": [FIRST, ROTATE],
    "confirm": [FIRST, ROTATE, CONFIRM],
    "keep": [FIRST, "COPY", "keygen --retire a --out copy", ROTATE, CONFIRM,
             "key keep copy/pardons/a-2.pardon --keys KEYS"],
    "new key": [FIRST, "key new KEYS/noc.key"],
    "avoid": [FIRST, "avoid a --keys KEYS --out order"],
    "clear": [FIRST, "clear a b --keys KEYS --out order"],
    "pardon": ["MESH", "pardon --lift b --keys KEYS --socket a/control.sock"],
}
WRITES = "write,fsync,syncfs,fchmod,mkdir,link,linkat,rename,renameat2,unlink,unlinkat"


class Desk:
    """The folder `keys`, as it is before a case's command."""

    def __init__(self, folder: Path, case: str, stack: contextlib.ExitStack):
        self.folder, self.keys, self.saved = folder, folder / "keys", folder / "saved"
        for name, text in MESH_FILES.items():
            (folder / name).write_text(text)
        self.half = tally("key", "new", folder / "own.key").stdout.strip()
        *preparations, self.line = CASES[case]
        for line in preparations:
            if line == "COPY":
                shutil.copytree(self.keys, folder / "copy")
            elif line == "MESH":
                shutil.copytree(stack.enter_context(contextlib.closing(SmallMesh(folder))).keys, self.keys)
            else:
                assert self.run(line).returncode == 0
        if preparations:
            shutil.copytree(self.keys, self.saved)

    def reset(self) -> None:
        shutil.rmtree(self.keys, ignore_errors=True)
        if self.saved.exists():
            shutil.copytree(self.saved, self.keys)

    def command(self, line: str, fault: str | None = None) -> list:
        strace = ["strace", "-o", "trace", "-e", f"trace={WRITES}", *(["-e", f"inject={fault}"] if fault else [])]
        words = line.replace("HALF", self.half).replace("KEYS", str(self.keys)).split()
        return [*(strace if fault is not None else []), BIN / "tally", *words]

    def run(self, line: str, fault: str | None = None) -> subprocess.CompletedProcess:
        return subprocess.run(self.command(line, fault), capture_output=True, text=True, timeout=300)

    def state(self) -> dict:
        """As the next command finds it, even one that changes nothing itself."""
        self.run(FIRST + " --dry-run")
        return summary(self.keys)

    def after(self, *lines: str) -> tuple[list[int], dict]:
        self.reset()
        return [self.run(line).returncode for line in lines], self.state()

    def writes(self) -> list[tuple[str, int]]:
        self.reset()
        assert self.run(self.line, "").returncode == 0
        counts = collections.Counter(re.findall(r"^(\w+)\(", (self.folder / "trace").read_text(), re.MULTILINE))
        return [(call, number) for call, count in counts.items() for number in range(1, count + 1)]


@pytest.fixture(params=CASES)
def desk(request, tmp_path_factory, monkeypatch):
    folder = tmp_path_factory.mktemp("f")
    monkeypatch.chdir(folder)
    Path("words").write_text("open sesame\n")
    for variable in ("TALLY_PASSPHRASE_FILE", "TALLY_NEW_PASSPHRASE_FILE"):
        monkeypatch.setenv(variable, "words")
    with contextlib.ExitStack() as stack:
        yield Desk(folder, request.param, stack)


def sweep(desk: Desk, faults: list[str], stop) -> None:
    before, after, twice = (desk.after(*[desk.line] * times)[1] for times in range(3))
    desk.reset()
    named = re.findall(r"^(?:new|changed): .*", desk.run(desk.line).stdout, re.MULTILINE)
    outcomes = []
    for fault in faults:
        desk.reset()
        stopped = stop(fault)
        state = desk.state()
        assert state == after or (state == before and stopped.returncode != 0), fault
        outcomes.append(state == after)
        again = desk.run(desk.line)
        assert again.returncode == 0 or (state == after and "already" in again.stderr), (fault, again.stderr)
        assert summary(desk.keys) == (twice if state == after else after), fault
        assert all(line in stopped.stdout + again.stdout for line in named), fault
    assert before != after and set(outcomes) == {False, True}


def test_a_kill_at_any_write_leaves_all_or_nothing(desk: Desk):
    faults = [f"{call}:signal=KILL:when={number}" for call, number in desk.writes()]
    sweep(desk, faults, lambda fault: desk.run(desk.line, fault))


def test_a_full_disk_at_any_write_leaves_all_or_nothing(desk: Desk):
    faults = [f"{call}:error=ENOSPC:when={number}+" for call, number in desk.writes()]
    sweep(desk, faults, lambda fault: desk.run(desk.line, fault))


@needs_root
@pytest.mark.skipif(not Path("/dev/loop-control").exists(), reason="there are no loop devices")
def test_a_loss_of_power_at_any_sync_or_afterwards_leaves_all_or_nothing(desk: Desk):
    """ext4 is shut down with no data flushed: once with the names that it has logged, and once without."""
    shutdown, with_log, without_log = 0x8004587D, 1, 2
    memory = desk.folder / "memory"
    mount = f"mount -o loop,noauto_da_alloc,commit=600 {memory}/image {memory}/disk"

    def stop(fault: str) -> subprocess.CompletedProcess:
        how, _, injection = fault.partition(" ")
        host.run(f"sync -f {memory}/disk")
        stopped = desk.run(desk.line, injection)
        handle = os.open(desk.keys.parent, os.O_RDONLY)
        fcntl.ioctl(handle, shutdown, struct.pack("I", int(how)))
        os.close(handle)
        host.run(f"umount {memory}/disk; {mount}")
        return stopped

    with contextlib.closing(Host()) as host:
        host.run(f"mkdir {memory}; mount -t tmpfs tmpfs {memory}; mkdir {memory}/disk; "
                 f"truncate -s 16M {memory}/image; mkfs.ext4 -q {memory}/image; {mount}")
        desk.keys = Path(f"/proc/{host.holder.pid}/root{memory}/disk/keys")
        kills = [f"{call}:signal=KILL:when={number}" for call, number in desk.writes() if "sync" in call]
        sweep(desk, [f"{how} {kill}" for kill in [*kills, ""] for how in (with_log, without_log)], stop)


@pytest.mark.parametrize("rival", ["keygen with-d --out KEYS", ROTATE, "avoid b --keys KEYS --out other"])
def test_two_at_once_do_what_one_after_the_other_does(desk: Desk, rival: str):
    expected = desk.after(desk.line, rival)
    statuses, reversed_state = desk.after(rival, desk.line)
    desk.reset()
    with subprocess.Popen(desk.command(desk.line, "write:delay_enter=500000:when=1")) as first:
        eventually(lambda: "write(" in Path("trace").read_text(), "the first to have read the folder")
        second = desk.run(rival)
    assert ([first.returncode, second.returncode], desk.state()) in (expected, (statuses[::-1], reversed_state))


@pytest.mark.parametrize("desk", ["passphrase"], indirect=True)
def test_a_prompt_that_waits_through_a_rotation_does_not_bring_the_old_key_back(desk: Desk):
    os.mkfifo("keyboard")
    typed = os.environ | {"TALLY_NEW_PASSPHRASE_FILE": "keyboard"}
    with subprocess.Popen(desk.command(desk.line), env=typed) as prompt, open("keyboard", "w") as keyboard:
        rotation = subprocess.Popen(desk.command(ROTATE), stderr=subprocess.PIPE, text=True)
        notice = rotation.stderr.readline()
        keyboard.write("other words\n")
    rotation.communicate()
    assert summary(desk.keys)["locked"] == {"operator.key": True, "operator.key.retired-1": True}
    assert (prompt.returncode, rotation.returncode) == (0, 0) and "waiting for another command" in notice


@pytest.mark.parametrize("desk", [case for case, lines in CASES.items() if "--keys" in lines[-1]], indirect=True)
def test_the_folder_that_is_named_comes_before_that_of_the_environment(desk: Desk, monkeypatch):
    expected = desk.after(desk.line)
    monkeypatch.setenv("TALLY_KEYS", "elsewhere")
    assert desk.after(desk.line) == expected


@pytest.mark.parametrize("desk", ["no passphrase"], indirect=True)
def test_a_key_that_is_lost_is_replaced_by_a_locked_one(desk: Desk):
    (desk.keys / "operator.key").unlink()
    assert desk.run(ROTATE).returncode == 0
    assert summary(desk.keys)["locked"] == {"operator.key": True}


def copy_routers_files_into_backup(desk: Desk) -> None:
    shutil.copytree(desk.keys / "routers", desk.saved / "routers", dirs_exist_ok=True)
    desk.reset()


IN_USE = [case for case, lines in CASES.items() if len(lines) > 1]


@pytest.mark.parametrize("desk", IN_USE, indirect=True)
def test_a_backup_from_before_a_rotation_signs_nothing_and_takes_no_router_back(desk: Desk):
    def contents() -> dict:
        return {file: file.read_bytes() for file in desk.keys.rglob("*")
                if file.is_file() and file not in desk.keys.glob("*.key")}

    assert desk.run(ROTATE).returncode == 0
    copy_routers_files_into_backup(desk)
    before = contents()
    done = desk.run(desk.line)
    assert contents() == before
    assert desk.line.startswith(("key passphrase", "key new")) or "this key is retired" in done.stderr


@pytest.mark.parametrize("desk", [case for case in IN_USE if case != "confirm"], indirect=True)  # that cannot sign yet
def test_a_backup_with_the_routers_files_gives_them_what_the_latest_folder_would(desk: Desk):
    for line in ("keygen with-d --out KEYS", "keygen --replace b --out KEYS"):
        assert desk.run(line).returncode == 0
    shutil.copytree(desk.keys / "routers", desk.saved / "routers", dirs_exist_ok=True)
    assert desk.run(desk.line).returncode == 0
    expected = desk.state()["routers"]
    statuses, state = desk.after(desk.line)
    assert (statuses, state["routers"]) == ([0], expected)


@pytest.mark.parametrize("desk", ["ruling", "rotate"], indirect=True)
def test_the_latest_key_works_when_it_is_put_back_into_such_a_backup(desk: Desk):
    assert desk.run(ROTATE).returncode == 0
    latest = (desk.keys / "operator.pub").read_text().split()
    shutil.copy(desk.keys / "operator.key", desk.saved)
    copy_routers_files_into_backup(desk)
    done = desk.run(desk.line)
    assert done.returncode == 0, done.stderr
    assert set(latest) <= set((desk.keys / "routers/a/operator.pub").read_text().split())


@pytest.mark.parametrize("desk", ["keep"], indirect=True)
def test_a_routers_first_certificate_is_shown_with_no_date(desk: Desk):
    assert desk.run("keygen --replace a --out copy").returncode == 0
    assert desk.run("keygen with-c --out copy").returncode == 0
    assert "serial 1 (undated)" in desk.run("key keep copy/routers/c/router.cert --keys KEYS").stdout


def test_an_empty_name_means_the_working_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("two").write_text(MESH_FILES["two"])
    tally("keygen", "two", "--out", "")
    assert Path("routers/a/router.cert").exists()


def commands(*words: str) -> list[str]:
    text = tally(*words, "--help").stdout
    inner = re.findall(r"^  ([a-z][\w-]*)", text.partition("Subcommands:")[2].partition("Example")[0], re.MULTILINE)
    if inner:
        return [command for name in inner for command in commands(*words, name)]
    return [" ".join(words)] if words[0].startswith("key") or re.search(r"^ +--keys\b", text, re.MULTILINE) else []


def test_every_command_that_takes_the_folder_is_among_the_cases():
    tried = [lines[-1] for lines in CASES.values()]
    only_read = ["diff", "key show"]
    assert [one for one in commands() if not any(line.startswith(one + " ") for line in tried)] == only_read
