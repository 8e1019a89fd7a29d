# check-passes-bad-evidence-dir: `tallyd --check` passed an `evidence_dir` that cannot be written

**State:** fixed.

**How it showed.** A tester put it on a read-only file system, and got "is valid".

**Cause.** `require_files` left it out, and the folder of `mark` too.

**Fix.** Both are tried, so every path that a router writes is. The check exits with 3.

**Test.** `test_the_check_fails_on_a_folder_that_could_take_no_evidence` in `test_service.py`. It fails with the released programs.

**Cost.** `systemctl reload` fails until the folder is mended. A router still starts without it.
