"""A pause may fall between any two steps of a router's turn."""
import os
import re
import subprocess

from namespaces import eventually, needs_root, needs_strace
from plain_mesh import Mesh, Stream

pytestmark = [needs_root, needs_strace]

PAUSE_MS = 1200


def has_paused(router):
    return any(int(ms) >= PAUSE_MS for event in router.events("stalled") for ms in re.findall(r"(\d+) ms", event["detail"]))


def test_what_an_ingress_reads_after_a_pause_has_its_whole_lifetime(tmp_path):
    """Or it debits a sound segment with those packets. The verdict itself is left out, since a judge that lags gives none."""
    with Mesh(tmp_path, {"y-q": 1, "q-a": 1}, dead_time_ms=2000) as mesh:
        y, q, a = mesh
        mesh.start()
        with Stream(y, a) as stream:
            hold = f"strace -q -o {os.devnull} -p {y.process.pid} -P /dev/net/tun -e inject=read:delay_enter={PAUSE_MS}ms:when=1"
            with subprocess.Popen(hold.split()) as tracer:
                try:
                    eventually(lambda: has_paused(y), "y to be held as it reads its device")
                finally:
                    tracer.terminate()
            stream.flows()
        assert q.status()["counters"]["drops"].get("expired", 0) == 0
