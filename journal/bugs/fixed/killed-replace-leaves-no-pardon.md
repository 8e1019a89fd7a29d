# killed-replace-leaves-no-pardon: a killed `keygen --replace` certified the new key and did not revoke the old

**State:** fixed.

**Found by.** A tester.

**How it showed.** The command was killed between its two files. A second run refused the key, `keygen` said "unchanged", and the leaked key got a link again. Killed commands also left temporary files with keys in them, and a first run could leave a key without `signed.whole`.

**Cause.** Each file was replaced by itself.

**Fix.** [One lock and one commit](../../decisions/operators-folder.md): the certificate, the pardon and the notes change together. The record of the change has no name until it is whole, and temporary files have fixed names, which the next command uses up. A repeat with the same `--new-key` is still refused, as it may be a slip, but names the pardon.

**Test.** `test_folder_commits.py` stops every command at every write by a kill and by a full disk, and at every sync by a loss of power. It fails with the programs of a01601c2.

**Cost.** Three more syncs for each command, and each byte is written twice.
