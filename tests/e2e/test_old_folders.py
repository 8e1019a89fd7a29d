"""The operator's folder of each released format opens whole."""
import subprocess
from pathlib import Path

import pytest
import yaml
from key_folders import certificate_in, lines_of, sign_at_once, signature_id, summary
from labs import ROOT, tally

ARCHIVES = [f"old-meshes/{commit}" for commit in ("bb59a2c", "27361cb", "3b1411c", "d0ea2076", "6ca0de75")]
ROTATED = ["old-folders/a01601c2", "old-folders/6ca0de75", "old-folders/f5a8072e"]
KEYS = Path("mesh")


@pytest.fixture(autouse=True)
def unpacked(archive: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    subprocess.run(["tar", "xf", ROOT / "tests/data" / f"{archive}.tar.xz"], check=True)
    for variable in ("TALLY_PASSPHRASE_FILE", "TALLY_NEW_PASSPHRASE_FILE"):
        monkeypatch.setenv(variable, "words")


def identities() -> dict:
    return {says.name: (says.id, says.generation, says.key) for says in map(certificate_in, KEYS.glob("routers/*"))}


@pytest.mark.parametrize("archive", [*ARCHIVES, *ROTATED])
def test_it_keeps_its_keys_ids_and_signatures_through_keygen_and_a_rotation():
    before = identities()
    signed = {signature_id(file) for file in KEYS.rglob("*") if file.suffix in (".cert", ".pardon")}
    expected = {f"kept {one}" for one in signed | set(lines_of(KEYS / "signed"))}
    current, *lists = lines_of(KEYS / "operator.pub")
    tally("keygen", "mesh.yaml")
    tally("key", "rotate", "--offline", "--no-convictions")
    assert identities() == before and summary(KEYS)
    assert set(lines_of(KEYS / "operator.pub")) >= {*expected, *lists, f"retired {current}"}
    assert f"unchanged: {len(before)}" in tally("keygen", "mesh.yaml").stdout
    sign_at_once(KEYS)
    assert f"x-{before['x'][1] + 1}.pardon" in tally("keygen", "--replace", "x").stdout


@pytest.mark.parametrize("archive", ROTATED)
def test_a_key_that_it_has_revoked_is_not_certified_again():
    revoked = tally("key", "show", "revoked.key").stdout.strip()
    assert "has revoked" in tally("keygen", "--replace", "b", "--new-key", revoked, check=False).stderr


@pytest.mark.parametrize("archive", ROTATED)
def test_a_scratch_folder_gives_the_same_settings_so_the_way_back_needs_no_key() -> None:
    """The recorded files are from a folder with pardons and a rotation, of which the scratch folder knows nothing."""
    tally("keygen", "mesh.yaml", "--out", "scratch")
    for home in KEYS.glob("routers/*"):
        fresh = Path("scratch/routers", home.name, "tallyd.yaml")
        assert yaml.safe_load(fresh.read_text()) == yaml.safe_load((home / "tallyd.yaml").read_text())
