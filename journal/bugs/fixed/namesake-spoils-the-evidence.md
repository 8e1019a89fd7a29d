# namesake-spoils-the-evidence: evidence did not verify if a name in it had been used before

**State:** fixed.

**How it showed.** Found by a tester. An accusation of an earlier x was among the grounds against a new x. `tally-verify` refused the file, `explain` said `unproven`, and `tally pardon` refused.

**Cause.** The file named its routers by name only. `tally-verify` refused a name with two bearers, and `tally` took the last.

**Fix.** Format 2 gives an id and a generation with each name. One function writes the file and one reads it, side by side in `verdict/evidence`.

**Test.** `test_one_rule.py -k namesake`. It fails on the programs of a01601c2. Also `test_format_2.py`, which has files of a01601c2 too.

**Cost.** About 6 bytes for each router named. A file of format 1 with such a name must be exported again.

**Second reader.** Read the change, and ran the first case again on real routers. It holds, and no test was loosened.
