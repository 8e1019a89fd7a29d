"""Where the operator's key lies, and how its passphrase was saved."""
import os
import subprocess
from pathlib import Path

import pytest
from labs import BIN, tally
from nacl.pwhash import argon2id
from nacl.secret import SecretBox
from nacl.signing import SigningKey

KEY = Path("mesh/operator.key")


@pytest.fixture(autouse=True)
def folder(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("TALLY_NEW_PASSPHRASE_FILE", "saved")
    monkeypatch.setenv("TALLY_PASSPHRASE_FILE", "typed")
    for name in ("saved", "typed"):
        Path(name).write_text("open sesame\n")
    Path("mesh.yaml").write_text("routers: [{name: a, address: 192.0.2.1}, {name: b, address: 192.0.2.2}]\n"
                                 "links: [{ends: [a, b]}]\n")
    tally("keygen", "mesh.yaml")


@pytest.mark.parametrize("command", ["passphrase", "rotate --offline"])
def test_no_key_is_written_in_place_of_a_link(command: str) -> None:
    KEY.symlink_to(KEY.rename("on-a-stick").absolute())
    refusal = tally("key", *command.split(), check=False)
    assert refusal.returncode == 2 and "symbolic link" in refusal.stderr
    assert KEY.is_symlink() and list(KEY.parent.glob("*operator.key*")) == [KEY]


@pytest.mark.parametrize("mishap", ["none", "forgotten", "lost"])
def test_the_old_key_signs_its_retirement_if_it_can_and_is_replaced_anyway(mishap: str) -> None:
    rotate = ("key", "rotate", "--offline", "--no-convictions", "--passphrase")
    tally(*rotate)
    if mishap == "forgotten":
        Path("typed").write_text("open barley\n")
    if mishap == "lost":
        KEY.unlink()
    assert ("has not signed its retirement" in tally(*rotate).stdout) == (mishap != "none")
    for file in (KEY.with_suffix(".pub"), KEY.parent / "routers/a/operator.pub"):
        kinds = [line.split()[0] for line in file.read_text().splitlines()]
        assert (kinds.count("retired"), kinds.count("retirement")) == (2, 2 if mishap == "none" else 1)


def test_a_slip_in_the_old_passphrase_rotates_nothing_but_an_empty_one_does(monkeypatch: pytest.MonkeyPatch) -> None:
    def rotate_typing(words: bytes) -> int:
        terminal, its_end = os.openpty()
        command = ["setsid", "--ctty", "--wait", BIN / "tally", "key", "rotate", "--offline", "--no-convictions"]
        with subprocess.Popen(command, stdin=its_end) as running:
            os.close(its_end)
            shown = b""
            while not shown.endswith(b"operator.key: "):
                shown += os.read(terminal, 1024)
            os.write(terminal, words + b"\n")
        os.close(terminal)
        return running.returncode

    tally("key", "passphrase")
    before = KEY.read_text()
    monkeypatch.delenv("TALLY_PASSPHRASE_FILE")
    assert rotate_typing(b"open barley") == 2 and KEY.read_text() == before
    assert rotate_typing(b"") == 0 and KEY.read_text() != before


def test_a_byte_order_mark_is_no_part_of_a_passphrase() -> None:
    Path("saved").write_text("open sesame\r\n", encoding="utf-8-sig")
    tally("key", "passphrase")
    assert tally("key", "passphrase", "--remove", check=False).returncode == 0


def test_a_new_passphrase_in_utf_16_is_refused() -> None:
    Path("saved").write_text("open sesame\r\n", encoding="utf-16")
    assert "UTF-16" in tally("key", "passphrase", check=False).stderr


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig"])
def test_a_key_that_was_locked_with_the_mark_still_opens(encoding: str) -> None:
    bare, salt, nonce = KEY.read_text(), os.urandom(16), os.urandom(24)
    seed = bytes.fromhex(bare)
    secret = argon2id.kdf(32, "open sesame".encode("utf-8-sig"), salt, opslimit=3, memlimit=256 << 20)
    fields = bytes(SigningKey(seed).verify_key), salt, nonce, SecretBox(secret).encrypt(seed, nonce).ciphertext
    KEY.write_text(" ".join(["locked-1", *(field.hex() for field in fields)]))
    Path("typed").write_text("open sesame\n", encoding=encoding)
    tally("key", "passphrase", "--remove")
    assert KEY.read_text() == bare
