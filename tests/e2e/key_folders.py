"""What an operator's folder holds, read without `tally`, in a form that leaves out what is random or dated."""
import hashlib
import re
import sys
from pathlib import Path

from labs import ROOT, tally
from nacl.signing import SigningKey

sys.path.insert(0, str(ROOT / "tests" / "checker"))
from forge import pb  # noqa: E402 (found only now)


def public_half(file: Path) -> str:
    words = file.read_text().split()
    return words[1] if words[0] == "locked-1" else bytes(SigningKey(bytes.fromhex(words[0])).verify_key).hex()


def signature_id(file: Path) -> str:
    envelope = pb.Signed.FromString(file.read_bytes())
    return hashlib.sha256(envelope.signature + envelope.body).hexdigest()


def certificate_in(home: Path):
    return pb.Certificate.FromString(pb.Signed.FromString((home / "router.cert").read_bytes()).body)


def lines_of(file: Path) -> list[str]:
    return file.read_text().splitlines() if file.exists() else []


def router_in(home: Path) -> tuple:
    says = certificate_in(home)
    assert not (home / "router.key").exists() or public_half(home / "router.key") == says.key.hex()
    assert lines_of(home / "operator.pub") == lines_of(home.parents[1] / "operator.pub")
    links = [(link.name, link.cost) for link in says.links]
    return says.id, says.generation, says.max_compromised, links, lines_of(home / "tallyd.yaml")


def summary(keys: Path) -> dict:
    """Fails unless the files agree with each other."""
    files = [file for file in keys.rglob("*") if file.is_file() and file.name != "unfinished"]
    public, signed = lines_of(keys / "operator.pub"), lines_of(keys / "signed")
    assert not public or public[0] == public_half(keys / "operator.key")
    return {"files": sorted(re.sub(r"\d{10}", "DATE", str(file.relative_to(keys))) for file in files),
            "routers": {file.parent.name: router_in(file.parent) for file in files if file.name == "router.cert"},
            "unnoted": sorted(file.name for file in files
                              if file.suffix in (".cert", ".pardon") and signature_id(file) not in signed),
            "locked": {file.name: file.read_text().startswith("locked") for file in keys.glob("*.key*")
                       if public_half(file)},
            "lines": [len(public), len(signed), len(lines_of(keys / "certified"))]}


def sign_at_once(keys) -> None:
    """After a rotation, without the wait for the routers."""
    tally("key", "confirm", "--keys", keys, "--despite-partition")
