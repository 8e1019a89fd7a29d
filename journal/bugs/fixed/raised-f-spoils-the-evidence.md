# raised-f-spoils-the-evidence: a conviction that came after `f` was raised did not verify

**State:** fixed.

**How it showed.** Found by a tester. All routers convicted x at `f` = 3, on accusations whose certificates said 2. `tally-verify` called the file invalid, `explain` said `unproven`, and `tally pardon` refused.

**Cause.** Routers judged by the mesh's `f`, and both tools by the certificates'. A conviction by elimination followed only by the former.

**Fix.** What follows by one `f` follows by every lower one, and the file gives the highest: see the [one rule](../../decisions/one-rule-for-evidence.md). The files that were spoilt now verify as they are.
Such a finding was also not shelved when `f` rose again, as it was larger than its certificates needed, so `--uphold` did not bring it back. It is now measured by its own `f`.

**Test.** `test_one_rule.py -k raised`. It fails on the programs of a01601c2. Also `test_format_2.py` and `ThreeJudges`.

**Cost.** New evidence has format 2, which an older `tally-verify` refuses.

**Second reader.** Read the change, and ran the first case again on real routers. It holds, and no test was loosened.
