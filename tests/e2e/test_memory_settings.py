"""A router asks for huge pages and brings its own allocator. It must work on hosts that allow neither."""
import sys
from pathlib import Path

import pytest
from namespaces import eventually, needs_root, needs_strace
from plain_mesh import BIN, Mesh

pytestmark = needs_root

PR_SET_THP_DISABLE = 41
PR_SET_MDWE = 65  # systemd's MemoryDenyWriteExecute, since Linux 6.3


def with_prctl(option: int) -> list[str]:
    call = f"import ctypes, os, sys; ctypes.CDLL(None).prctl({option}, *map(ctypes.c_ulong, (1, 0, 0, 0)))"
    return [sys.executable, "-c", call + "; os.execv(sys.argv[1], sys.argv[1:])"]


@pytest.mark.parametrize("before", [
    pytest.param(with_prctl(PR_SET_THP_DISABLE), id="without huge pages"),
    pytest.param(with_prctl(PR_SET_MDWE), id="without writable code"),
    pytest.param("strace -D -f --seccomp-bpf -o /dev/null -e trace=madvise -e inject=madvise:error=EPERM".split(),
                 id="when all advice is refused", marks=needs_strace),
    pytest.param(["env", "LD_PRELOAD=libc.so.6", "MALLOC_PERTURB_=165"], id="with glibc's allocator"),
])
def test_a_router_forwards_on_three_threads_and_stops_cleanly(tmp_path: Path, before: list[str]) -> None:
    with Mesh(tmp_path, {"a-b": 1, "b-c": 1}, threads=3, min_threads=3) as mesh:
        a, b, c = mesh
        mesh.keygen()
        a.start()
        c.start()
        b.process = b.host.start(*before, BIN / "tallyd", "--config", b.config)
        for far in (b, c):
            ping = f"ping -q -f -c 500 -s 1300 -w 5 -I {a.address} {far.address} >/dev/null && echo answered"
            eventually(lambda: "answered" in a.host.run(ping, check=False), f"{far.name} to answer 500 pings")
        b.process.terminate()
        assert b.process.wait(30) == 0
