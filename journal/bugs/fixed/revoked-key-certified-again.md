# revoked-key-certified-again: `keygen --replace --new-key` took a key that a pardon had revoked

**State:** fixed.

**Found by.** A tester.

**How it showed.** A router came back from an old image, and the operator gave its old key as the new one. The leaked key had links again.

**Cause.** The tool compared a key only with the latest certificates, and a pardon named only a generation.

**Fix.** The folder notes each key that it certifies, in `certified`, and refuses one of a dead generation, for `--new-key` and in the mesh file. For a key from before that file, it signs the identity again and looks for the signature in `signed`, which works back to the last rotation. A backup may never have seen the key, so a pardon now also names it, and routers give it no link.

**Test.** `test_a_key_that_it_has_revoked_is_not_certified_again` in `test_old_folders.py`, and `test_a_revoked_key_gets_no_link_though_a_backup_that_never_knew_it_certifies_it` in `test_rotation.py`. Both fail with the programs of a01601c2. Also `CertifiesNoRevokedKeyAgain` in `key_folder_test.cc`.

**Cost.** 34 bytes in a pardon, and a look through the pardons when a neighbour shows a new identity.
