"""The kernel uses a new route a moment before it tells of it. Here that moment lasts for as long as a file exists."""
import subprocess
from pathlib import Path

from known_bug import known_bug
from namespaces import eventually, needs_root
from plain_mesh import BIN, Mesh, Router
from test_routing_tables import TO_BLUE, Sites

pytestmark = needs_root
LATE = """
#define _GNU_SOURCE
#include <errno.h>
#include <linux/netlink.h>
#include <poll.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>
static int is_late(int socket) {
  struct sockaddr_nl own = {0};
  socklen_t size = sizeof own;
  return getsockname(socket, (void*)&own, &size) == 0 && own.nl_family == AF_NETLINK && own.nl_groups != 0 &&
         access(getenv("LATE"), F_OK) == 0;
}
ssize_t recvmsg(int socket, struct msghdr* message, int flags) {
  return is_late(socket) ? (errno = EAGAIN, -1) : syscall(SYS_recvmsg, socket, message, flags);
}
int poll(struct pollfd* all, nfds_t count, int wait_ms) {
  if (count != 1 || !is_late(all->fd)) return syscall(SYS_poll, all, count, wait_ms);
  return usleep(wait_ms == 0 ? 0 : 100000), 0;
}
"""


def restart_with_late_notices(router: Router, file: Path) -> None:
    library = file.with_suffix(".so")
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", library, "-"], input=LATE, text=True, check=True)
    router.kill()
    preloaded = f'LATE={file} LD_PRELOAD="$LD_PRELOAD {library}" exec "$@"'
    router.process = router.host.start("sh", "-c", preloaded, "sh", BIN / "tallyd", "--config", router.config)
    eventually(router.status, "the router to answer")


def test_a_packet_by_a_route_of_which_the_kernel_has_yet_to_tell_takes_no_other_tables(tmp_path: Path) -> None:
    with Mesh(tmp_path, {"a-red": 1, "a-blue": 1}, dead_time_ms=2000) as mesh:
        sites = Sites(mesh)
        mesh.start()
        restart_with_late_notices(sites.a, tmp_path / "late")
        mesh.converge()
        sites.begin(4)
        sites.await_links()
        sites.ip("route add unreachable {P} metric 9999 table 1020", "rule add pref 100 iif from-blue table 1020")
        eventually(sites.is_noting_next_hops, "the kernel's notes")
        assert sites.send("red") == "red"
        (tmp_path / "late").touch()
        sites.change(TO_BLUE)
        seen = {sites.send("blue") for _ in range(20)}
    with known_bug("route-before-its-notice"):
        assert "red" not in seen
