"""A router with `batch_ms` hands a verdict's events to their writer before it passes the verdict on."""

import contextlib
import subprocess

import pytest
from labs import rows, wait_until
from test_resume import Line

# Once an accusation is written, the thread that sends a large datagram never returns.
HOLD = """
#define _GNU_SOURCE
#include <string.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>
static _Atomic int is_armed;
ssize_t pwrite64(int file, const void* bytes, size_t size, off64_t at) {
  if (memmem(bytes, size, "accusation/", 11)) is_armed = 1;
  return syscall(SYS_pwrite64, file, bytes, size, at);
}
int sendmmsg(int socket, struct mmsghdr* messages, unsigned count, int flags) {
  const int sent = syscall(SYS_sendmmsg, socket, messages, count, flags);
  for (int i = 0; i < sent; ++i)
    while (is_armed && messages[i].msg_len > 400) pause();
  return sent;
}
"""


def test_the_events_tell_of_a_verdict_that_has_left(tmp_path_factory: pytest.TempPathFactory) -> None:
    folder = tmp_path_factory.mktemp("m")
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", folder / "hold.so", "-"], input=HOLD, text=True, check=True)
    with contextlib.closing(Line(folder)) as mesh:
        mesh.bring_up("abcde")
        mesh.kill("d")
        with (folder / "d/tallyd.yaml").open("a") as config:
            config.write("batch_ms: 20\n")
        mesh.start("d", "env", f"LD_PRELOAD={folder}/hold.so")
        wait_until(lambda: all(mesh.status(name)["reachable_routers"] == len("abcde") for name in "abcde"))
        mesh.plant("a")
        wait_until(lambda: mesh.blamed("e") or mesh.status("e")["reachable_routers"] == 1)
        passed_on = mesh.blamed("e")  # none, if another large datagram came first
        wait_until(lambda: passed_on <= {event.get("id") for event in rows(folder / "d/events.jsonl")}, 20)
