"""Runs a script on the rig of testbed/promises, from the project's root."""
import json
import os
import socket
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

BIN = Path(os.environ.get("BIN", "build/bin")).resolve()
HERE = Path(__file__).resolve().parent
PROMISES = Path("testbed/promises/promises").resolve()
CONTROL = "--control" in sys.argv


def run(*command):
    return subprocess.run([str(word) for word in command], text=True, check=True, capture_output=True).stdout


def main(play):
    """Runs `play(folder)` in namespaces of its own. It returns whether the promise held, the expected value and the
    seen one."""
    if not os.environ.get("DETECTION_FOLDER"):
        with tempfile.TemporaryDirectory() as folder:
            inner = [
                "unshare",
                "--net",
                "--mount",
                "--pid",
                "--fork",
                "--kill-child",
                "--mount-proc",
                sys.executable,
                *sys.argv,
            ]
            status = subprocess.run(
                inner, env={**os.environ, "DETECTION_FOLDER": folder, "PYTHONDONTWRITEBYTECODE": "1"}
            ).returncode
        sys.exit({0: 0, 101: 1}.get(status, 2))
    try:
        folder = Path(os.environ["DETECTION_FOLDER"])
        for place in ("/run", "/dev/shm", folder):
            run("mount", "-t", "tmpfs", "-o", "size=2g", "tmpfs", place)
        run("ip", "link", "set", "lo", "up")
        holds, expected, seen = play(folder)
    except BaseException:
        traceback.print_exc()
        print("the harness failed", flush=True)
        os._exit(2)
    print(f"expected: {expected}\nseen:     {seen}", flush=True)
    os._exit(0 if holds else 101)


def compile_shim(folder, source):
    library = folder / (source.stem + ".so")
    run("cc", "-O1", "-shared", "-fPIC", "-o", library, source, "-ldl")
    return library


def plain_mesh(folder):
    """The project's own rig: plain routers in namespaces, with customers."""
    sys.path.insert(0, str(PROMISES))
    import mesh

    return mesh, mesh.Mesh("m", folder, BIN, compile_shim(folder, PROMISES / "shim.c"))


def status(folder, router):
    with socket.socket(socket.AF_UNIX) as connection:
        connection.settimeout(5)
        connection.connect(str(folder / f"{router}.sock"))
        connection.sendall(b'{"command": "status"}\n')
        return json.loads(connection.makefile().readline())


def verdicts(folder, router):
    return sorted(one["id"] for one in status(folder, router).get("exclusions", []))


def first_stream_loss(folder, zero, name="acme", host="y"):
    """For each second of sending: packets sent, and packets that the customer did not get. Call it when the clients
    have ended."""
    import clients

    sent = [one[0] for one in clients.SENT.iter_unpack((folder / f"{name}.sent").read_bytes())]
    got = {one[2] for one in clients.GOT.iter_unpack((folder / f"{host}.got").read_bytes()) if one[1] == 0}
    seconds = {}
    for number, when in enumerate(sent):
        row = seconds.setdefault(int(when - zero), [0, 0])
        row[0] += 1
        row[1] += number not in got
    return seconds


def stop_clients(mesh):
    for client in mesh.clients:
        client.terminate()
        client.wait()
