"""A mesh in which m, run as tallyd-next, drops packets and is convicted."""
import subprocess
from pathlib import Path

from namespaces import eventually
from plain_mesh import BIN, Mesh, Stream

# Every way from a to z has a spare, and m has three neighbours to accuse it.
LINKS = {"a-p": 1, "a-r": 2, "p-m": 1, "r-m": 1, "m-q": 1, "m-s": 1, "q-z": 1, "s-z": 2, "p-s": 5, "r-q": 5}


def convict_m(mesh: Mesh) -> None:
    """Every router must convict it, and exclude nothing without it."""
    eventually(lambda: "m" in mesh["a"].route_to(mesh["z"]), "traffic to use m")
    with Stream(mesh["a"], mesh["z"]):
        mesh["m"].ask("trial", drop_every=20)
        for router in mesh:
            eventually(lambda: "convicted:m" in router.excluded(), f"{router.name} to convict m", 60)
    assert all("m" in verdict.split(":") for router in mesh for verdict in router.excluded())


def verified_evidence(mesh: Mesh, holder: str, folder: Path) -> bytes:
    """Of m's conviction, as that router exports it. Fails unless tally-verify takes it."""
    subprocess.run([BIN / "tally", "evidence", "export", "--out", folder, "--socket", "control.sock"],
                   cwd=mesh[holder].folder, check=True)
    evidence = folder / "convicted_m.evidence"
    subprocess.run([BIN / "tally-verify", "--key", folder / "operator.pub", evidence], check=True)
    return evidence.read_bytes()
