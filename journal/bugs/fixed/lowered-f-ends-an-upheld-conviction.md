# lowered-f-ends-an-upheld-conviction: lowering `f` ended a conviction for good

**State:** fixed.

**How it showed.** Found by a tester. x was convicted by elimination at `f` = 3, and upheld. With `f` = 2 it was `lapsed` at all nine routers, and `--uphold` did not bring it back.

**Cause.** A conviction by elimination needed `f` routers to explain all its accusations. So it followed by one `f` only, and the rest of the code took it to follow by every lower one.

**Fix.** It now does: see the [one rule](../../decisions/one-rule-for-evidence.md). No conviction ends by a lower `f`, upheld or not.

**Test.** `test_one_rule.py -k lower_f`. It fails on the programs of a01601c2. `ThreeJudges` demands it of every step that lowers `f`.

**Cost.** A few more searches for a finding whose accusations need more than `f` liars.

**Second reader.** Read the change, and ran the first case again on real routers. It holds, and no test was loosened.
