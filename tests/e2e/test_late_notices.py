"""The kernel uses a new route a moment before it tells of it. Here that moment lasts for as long as a file exists."""
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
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
ssize_t recv(int socket, void* bytes, size_t size, int flags) {
  return is_late(socket) ? (errno = EAGAIN, -1) : syscall(SYS_recvfrom, socket, bytes, size, flags, 0, 0);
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


@pytest.fixture(params=[4, 6])
def one_table(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[Sites]:
    with Mesh(tmp_path, {"a-red": 1, "a-blue": 1}, dead_time_ms=2000) as mesh:
        sites = Sites(mesh)
        mesh.start()
        restart_with_late_notices(sites.a, tmp_path / "late")
        mesh.converge()
        sites.begin(request.param)
        sites.await_links()
        yield sites


@pytest.fixture
def sites(one_table: Sites) -> Sites:
    one_table.ip("route add unreachable {P} metric 9999 table 1020", "rule add pref 100 iif from-blue table 1020",
                 "rule add pref 101 iif from-blue unreachable")
    eventually(one_table.is_noting_next_hops, "the kernel's notes")
    return one_table


def test_a_packet_by_a_route_of_which_the_kernel_has_yet_to_tell_takes_no_other_tables(
    sites: Sites, tmp_path: Path
) -> None:
    assert sites.send("red") == "red"
    (tmp_path / "late").touch()
    sites.change(TO_BLUE)
    assert "red" not in {sites.send("blue") for _ in range(20)}
    assert sites.send("red") == "red" and sites.a.events("alarm") == []


def test_nor_does_one_whose_addresses_have_long_gone_by_both(sites: Sites, tmp_path: Path) -> None:
    """The router has heard that blue's route went, and not that it is back."""
    sites.nft("nat hook postrouting priority srcnat", "{ip} daddr {P} snat {ip} to {NAT}")
    sites.nft("filter hook postrouting priority 200", "meta nfproto ipv6 udp dport 9000 @nh,16,16 set 7", chain="d")
    sites.ip(TO_BLUE)
    until = time.monotonic() + 1.5  # the kernel notes a move for a second
    while time.monotonic() < until:
        assert sites.send("red") in ("red", None) and sites.send("blue") in ("blue", None)
    sites.ip("route delete {P} via {BLUE} table 1020")
    (tmp_path / "late").touch()
    sites.change(TO_BLUE)
    assert "red" not in {sites.send("blue") for _ in range(5)}


def test_nor_does_one_by_the_hosts_first_other_table(one_table: Sites, tmp_path: Path) -> None:
    (tmp_path / "late").touch()
    one_table.change(TO_BLUE, "rule add pref 100 iif from-blue table 1020")
    reached = one_table.send("blue")
    with known_bug("tenant-race"):
        assert reached != "red"
