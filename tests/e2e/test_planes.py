"""The control plane on a thread of its own: see docs/reference/planes.md. The stage `tsan` runs the last again."""
import contextlib
import ctypes
import os
import socket
from pathlib import Path

import pytest
from known_bug import known_bug
from namespaces import eventually, needs_root
from plain_mesh import Mesh, Stream
from test_threads import Transfer

RING = {"a-m": 1, "m-z": 1, "a-n": 2, "n-z": 2}
PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT, WAIT_FOR_THREADS = 17, 0x4206, 0x4207, 0x40000000

CORES = len(os.sched_getaffinity(0))
SPARE_A_CORE = {} if CORES > 4 else {"threads": 2, "min_threads": 1}  # by default, four cores may all carry packets

needs_a_spare_core = pytest.mark.skipif(CORES <= 2, reason="two cores both carry packets")


def control_threads(router):
    tasks = Path(f"/proc/{router.process.pid}/task").iterdir()
    names = {}
    for task in tasks:
        with contextlib.suppress(OSError):  # it has ended meanwhile
            names[int(task.name)] = (task / "comm").read_text().strip()
    return sorted(thread for thread, name in names.items() if name == "control")[:1]  # those it starts inherit its name


@contextlib.contextmanager
def control_plane_hung(router):
    """As under a debugger that stops only that thread."""
    ptrace = ctypes.CDLL(None).ptrace
    ptrace.argtypes = [ctypes.c_long] * 4
    [thread] = control_threads(router)
    assert ptrace(PTRACE_SEIZE, thread, 0, 0) == ptrace(PTRACE_INTERRUPT, thread, 0, 0) == 0
    os.waitpid(thread, WAIT_FOR_THREADS)
    try:
        yield
    finally:
        ptrace(PTRACE_DETACH, thread, 0, 0)


def verdicts(mesh):
    return {event["verdict"] for router in mesh for event in router.events("excluded")}


@needs_root
@needs_a_spare_core
@pytest.mark.parametrize("settings, threads", [({}, 1), ({"threads": 1, "min_threads": 1}, 0), ({"batch_ms": 5}, 0)])
def test_control_has_a_thread_unless_the_router_is_to_share_its_core(tmp_path, settings, threads):
    with Mesh(tmp_path, {"a-z": 1}, **SPARE_A_CORE | settings) as mesh:
        mesh.start()
        assert len(control_threads(mesh["a"])) == threads


@needs_root
@needs_a_spare_core
@pytest.mark.parametrize("threads", [0, 1])
def test_control_takes_no_core_from_the_threads_that_carry_packets(tmp_path, threads):
    all_cores, cores = os.sched_getaffinity(0), SPARE_A_CORE.get("threads", 4) + threads
    with Mesh(tmp_path, {"a-z": 1}, **SPARE_A_CORE) as mesh:
        os.sched_setaffinity(0, sorted(all_cores)[-cores:])
        try:
            mesh.start()
        finally:
            os.sched_setaffinity(0, all_cores)
        assert len(control_threads(mesh["a"])) == threads


@needs_root
@needs_a_spare_core
def test_a_reload_that_gives_every_core_to_packets_ends_the_control_thread(tmp_path):
    all_cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(all_cores)[-3:])
    try:
        with Mesh(tmp_path, {"a-z": 1}, threads=2, min_threads=1) as mesh:
            mesh.start()
            assert control_threads(mesh["a"])
            mesh.description["settings"]["threads"] = 3
            mesh.keygen()
            assert mesh["a"].ask("reload") == {}
            kept = control_threads(mesh["a"])
    finally:
        os.sched_setaffinity(0, all_cores)
    with known_bug("reload-keeps-the-thread"):
        assert kept == []


@needs_root
@needs_a_spare_core
def test_a_router_whose_control_plane_hangs_has_failed_and_comes_back(tmp_path):
    with Mesh(tmp_path, RING, **SPARE_A_CORE) as mesh:
        a, m, z = mesh["a"], mesh["m"], mesh["z"]
        mesh.start()
        with Stream(a, z) as stream:
            eventually(lambda: a.route_to(z) == ["a", "m", "z"], "the cheaper way to be used", 60)
            with control_plane_hung(m):
                eventually(lambda: a.status()["links_up"] == 2, "both links of m to be given up", 30)
                stream.flows()
            mesh.converge()
            stream.flows()
        assert stream.arrived == sorted(set(stream.arrived))
        assert verdicts(mesh) <= {"unstable"}


@needs_root
@pytest.mark.skipif(len(os.sched_getaffinity(0)) <= 2, reason="two cores may both carry packets")
@pytest.mark.parametrize("carrying", [1, 2])
def test_a_first_burst_waits_for_its_route_in_the_devices_queue(tmp_path, carrying):
    burst = 2000
    with Mesh(tmp_path, {"a-z": 1}, threads=2, min_threads=carrying, dead_time_ms=2000) as mesh:
        a, z = mesh["a"], mesh["z"]
        mesh.start()
        out, into = (router.host.socket(socket.AF_INET, socket.SOCK_DGRAM) for router in (a, z))
        with out, into:
            out.bind((a.address, 0))
            into.bind((z.address, 0))
            eventually(lambda: "tally0" in a.host.run(f"ip route get {z.address} || true"), "the host's route")
            with control_plane_hung(a):
                for _ in range(burst):
                    out.sendto(b"x", into.getsockname())

            def arrived_or_shed():  # a machine that is busy may make it shed
                shed = a.status()["counters"]["drops"].get("shed", 0)
                return int(z.status()["counters"]["packets_delivered"]) + int(shed)

            eventually(lambda: arrived_or_shed() >= burst, "the whole burst")


@needs_root
@needs_a_spare_core
def test_the_threads_bear_questions_reloads_and_a_failure_under_load(tmp_path):
    with Mesh(tmp_path, RING, dead_time_ms=2000, **SPARE_A_CORE) as mesh:  # a sanitizer slows it severalfold
        a, m, z = mesh["a"], mesh["m"], mesh["z"]
        mesh.start()
        with Transfer(a, z) as there, Stream(z, a) as back:
            eventually(lambda: a.status()["counters"]["summaries"] > 0, "a summary to be signed", 60)
            for router in mesh:
                assert router.ask("reload") == {}
                assert router.status(full=True)["name"] == router.name
                router.host.run("ip route add blackhole 192.0.2.0/24")
                there.flows()
            m.kill()
            eventually(lambda: a.route_to(z) == ["a", "n", "z"], "the other way to be used", 60)
            there.flows()
            back.flows()
        assert verdicts(mesh) <= {"congested", "unstable"}
