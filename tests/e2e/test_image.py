"""The image's root folder, entered as an engine would: read-only, as its user, with one capability at most."""
import json
import os
import subprocess
from pathlib import Path

import pytest
from namespaces import eventually, needs_root
from plain_mesh import BIN, ROOT, Mesh, Router, Stream

RECIPE = dict(line.partition(" ")[::2] for line in (ROOT / "packaging/Containerfile").read_text().splitlines())
USER, GROUP = RECIPE["USER"].split(":")
ENTER = """
import ctypes, os, sys
root, user, group, has_net_admin, *command = sys.argv[1:]
libc, net_admin = ctypes.CDLL(None), 12
os.chroot(root)
os.chdir("/")
os.setgroups([])
os.setgid(int(group))
assert libc.prctl(8, 1, 0, 0, 0) == 0  # PR_SET_KEEPCAPS
os.setuid(int(user))
sets = (ctypes.c_uint32 * 6)(*[int(has_net_admin) << net_admin] * 3)
assert libc.capset((ctypes.c_uint32 * 2)(0x20080522, 0), sets) == 0
assert not int(has_net_admin) or libc.prctl(47, 2, net_admin, 0, 0) == 0  # PR_CAP_AMBIENT_RAISE
assert libc.prctl(38, 1, 0, 0, 0) == 0 and libc.prctl(1, 9, 0, 0, 0) == 0  # no new privileges, and ends with the test
os.execve(command[0], command, {})
"""


def make_image(folder: Path) -> subprocess.CompletedProcess:
    return subprocess.run([ROOT / "scripts/image", folder], env=os.environ | {"TALLYMESH_BIN": str(BIN)},
                          capture_output=True, text=True)


class Container:
    def __init__(self, router: Router, image: Path, is_edge: bool):
        self.router, self.enter = router, ["/usr/bin/python3", "-c", ENTER, str(image), USER, GROUP, str(int(is_edge))]
        volumes = "".join(f"mkdir -m 1777 {router.folder}/{n}; mount --bind {router.folder}/{n} {image}{volume}\n"
                          for n, volume in enumerate(json.loads(RECIPE["VOLUME"])))
        router.host.run(f"""
            chown {USER} {router.folder} {router.folder}/router.key
            mount --bind -o ro {image} {image}
            mount --bind -o ro {router.folder} {image}/etc/tallymesh
            {volumes}
            mount -t tmpfs tmpfs {image}/run/tallymesh
            mount -t proc -o ro proc {image}/proc
            mount -t tmpfs tmpfs {image}/dev
            mknod -m 666 {image}/dev/null c 1 3; mknod -m 666 {image}/dev/urandom c 1 9
            {f"mkdir {image}/dev/net; mknod -m 666 {image}/dev/net/tun c 10 200" if is_edge else ""}""")

    def start(self) -> None:
        with open(self.router.folder / "log", "a") as log:
            self.router.process = self.router.host.start(*self.enter, *json.loads(RECIPE["ENTRYPOINT"]), stderr=log)

    def tally(self, *arguments: str) -> str:
        command = [*self.router.host.enter, *self.enter, "/usr/bin/tally", *arguments]
        return subprocess.run(command, capture_output=True, text=True).stdout

    def capabilities(self) -> int:
        lines = Path(f"/proc/{self.router.process.pid}/status").read_text().splitlines()
        status = dict(line.split(":", 1) for line in lines)
        assert set(status["Uid"].split()) == {USER}
        return int(status["CapPrm"], 16)


@needs_root
def test_two_edges_and_a_transit_router_carry_traffic_from_the_image_and_restart(tmp_path: Path) -> None:
    if b"san_init" in (BIN / "tallyd").read_bytes():
        pytest.skip("the image is not made of programs with a sanitizer")
    assert make_image(tmp_path / "image").returncode == 0
    with Mesh(tmp_path, {"a-b": 1, "b-c": 1}) as mesh:
        mesh.description["settings"] = {"routes": ["10.0.0.0/8"], "require_ntp": False, "dead_time_ms": 2000}
        del mesh.entry("b")["prefixes"]
        mesh.keygen()
        a, b, c = containers = [Container(router, tmp_path / "image", router.name != "b") for router in mesh]
        for container in containers:
            container.start()

        def all_run() -> bool:
            a.tally("resume")  # which is refused until all have met
            return all("running" in one.tally("show", "status") for one in containers)

        eventually(all_run, "a history", 60)
        with Stream(a.router, c.router) as stream:
            assert [one.capabilities() for one in containers] == [1 << 12, 0, 1 << 12]
            b.router.process.terminate()
            assert b.router.process.wait(30) == 0
            b.start()
            eventually(all_run, "b to run again", 60)
            stream.flows()


def test_a_folder_that_exists_is_left_alone(tmp_path: Path) -> None:
    result = make_image(tmp_path)
    assert (result.returncode, list(tmp_path.iterdir())) == (2, []) and "exists" in result.stderr
