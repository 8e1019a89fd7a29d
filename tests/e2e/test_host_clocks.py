"""Real routers on hosts that reboot, with NTP, without it, and with a wrong clock: see testbed/machine."""

import json
import re
import subprocess
import sys
import time
from contextlib import ExitStack, closing
from pathlib import Path

import pytest
from known_mesh import KnownMesh
from labs import BIN, wait_until
from plain_mesh import Machine, ask
from small_mesh import NAMES, SmallMesh, mesh  # noqa: F401
from test_prometheus import fetch
from test_resume import Line, line  # noqa: F401

HOUR = 3600
READ_CLOCKS = """
import socket, struct, time
SO_TIMESTAMPNS = 35
out, into = socket.socketpair(type=socket.SOCK_DGRAM)
into.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
out.send(b"")
print(time.time(), struct.unpack("qq", into.recvmsg(1, 64)[1][0][2])[0], time.monotonic())
"""


def test_a_rebooted_host_has_no_mark_a_new_uptime_and_one_wall_clock_for_programs_and_datagrams(tmp_path: Path) -> None:
    machine = Machine(tmp_path / "mark")
    machine.mark.touch()
    machine.set_clock(-HOUR, synchronised=False)
    began = time.time()
    machine.reboot()
    said = subprocess.check_output(machine.command("env", "LD_PRELOAD=libm.so.6", sys.executable, "-c", READ_CLOCKS))
    wall, datagram, uptime = map(float, said.split())
    assert began - 1 <= datagram + HOUR <= wall + HOUR <= time.time()
    assert uptime < time.time() - began + 1 and not machine.mark.exists()


def reboot_without_ntp(routers: Line, names: str) -> None:
    for name in names:
        routers.machine(name).set_clock(synchronised=False)
    routers.cut_power(back=names)


def test_after_a_reboot_without_ntp_each_router_waits_for_that_or_the_operator(line: Line) -> None:  # noqa: F811
    line.bring_up("abc")
    reboot_without_ntp(line, "abc")
    wait_until(lambda: line.status("a")["reachable_routers"] == 3)
    joined = line.status("a")["uptime_s"]
    wait_until(lambda: line.status("a")["uptime_s"] > joined + 5)
    assert [line.status(name)["state"] for name in "abc"] == ["catching_up"] * 3
    line.machine("c").set_clock(synchronised=True)
    line.resume("c")
    line.await_seals("c")
    assert [line.status(name)["needs_resume_for_clock"] for name in "abc"] == [True, True, False]
    assert [line.status(name)["state"] for name in "ab"] == ["catching_up"] * 2
    line.machine("a").set_clock(synchronised=True)
    assert "takes your word" in line.resume("b").stdout
    line.await_seals("abc")


def test_chrony_without_rtcsync_bears_out_the_time(line: Line) -> None:  # noqa: F811
    for name in "abc":
        line.machine(name).set_clock(synchronised=True, writes_rtc=False)
    line.bring_up("abc")


def test_a_mesh_that_is_told_to_do_without_ntp_seals_after_a_reboot(line: Line) -> None:  # noqa: F811
    line.certify("abc", require_ntp=False)
    for _ in ("new", "with its stores"):
        reboot_without_ntp(line, "abc")
        line.await_running("abc")
        line.await_seals("abc")


def test_a_verdicts_dates_stay_when_the_mesh_steps_also_under_an_open_page(
        mesh: SmallMesh, monkeypatch: pytest.MonkeyPatch) -> None:  # noqa: F811
    monkeypatch.setenv("TALLY_KEYS", str(mesh.keys))
    mesh.plant("x")
    mesh.await_blame("convicted:x", at=NAMES)
    began = time.time()
    command = [BIN / "tally", "web", "--port", "0", *mesh.sockets(*"abcd")]
    with ExitStack() as end:
        web = end.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True))
        end.callback(web.kill)
        address = next(found[1] for said in web.stdout or [] if (found := re.search(r"http://([^/ ]+)", said)))

        def dates_on_the_page() -> list[float]:
            return [one["from"] for one in json.loads(fetch(address, "/view.json", 120))["verdicts"]]

        wait_until(lambda: dates_on_the_page() == [pytest.approx(began, abs=HOUR / 2)])
        dates = dates_on_the_page()
        for name in NAMES:
            mesh.machine(name).set_clock(-HOUR, synchronised=True)
        wait_until(lambda: all(mesh.status(name)["mesh_time"] < began - HOUR / 2 for name in NAMES))
        stepped = time.time()
        wait_until(lambda: json.loads(fetch(address, "/view.json", 120))["end"] > stepped)
        wait_until(lambda: dates_on_the_page() == dates)


def test_a_conviction_keeps_its_date_through_a_wrong_time_and_a_reboot(mesh: SmallMesh) -> None:  # noqa: F811
    def date() -> float:
        [spell] = ask(mesh.socket("a"), "events", dates=True)["dates"]
        return float(spell["from"]["at"])

    mesh.plant("x")
    mesh.await_blame("convicted:x", at=NAMES)
    given = date()
    for name in NAMES:
        mesh.machine(name).set_clock(-HOUR, synchronised=True)
    wait_until(lambda: mesh.status("a")["mesh_time"] < given - HOUR / 2)
    assert date() == given
    for name in NAMES:
        mesh.switch_off(name)
    mesh.machine("a").set_clock(0, synchronised=True)
    mesh.start("a")
    assert date() == given


def test_a_host_that_reboots_an_hour_behind_takes_the_time_of_the_mesh(line: Line) -> None:  # noqa: F811
    line.bring_up("abc")
    line.switch_off("b")
    line.machine("b").set_clock(-HOUR, synchronised=False)
    rebooted = time.time()
    line.start("b")
    wait_until(lambda: line.status("b")["mesh_time"] > rebooted and line.status("b")["needs_resume_for_clock"])
    waiting = line.status("b")
    assert (waiting["state"], waiting["sealed_epoch"], waiting["seals_from"]) == ("catching_up", 0, 0)
    line.machine("b").set_clock(synchronised=True)
    wait_until(lambda: all(line.status(name)["sealed_epoch"] > rebooted for name in "abc"))


def test_the_metrics_say_of_which_mesh_time_they_speak(tmp_path: Path) -> None:
    with closing(KnownMesh(tmp_path, 7)) as known:
        before = known.status("a")["mesh_time"]
        page = fetch(known.listeners["a"]["metrics"], "/metrics", 60).decode()
        [as_of] = re.findall(r"^tallymesh_as_of_timestamp_seconds (.+)", page, re.M)
        assert before <= float(as_of) <= known.status("a")["mesh_time"]
