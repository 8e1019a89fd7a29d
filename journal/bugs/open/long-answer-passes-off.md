# long-answer-passes-off: in an answer of over 40 items, liars can pass off a verdict that has ended

**State:** not reached.
**Known issue:** In an answer of over some 40 verdicts or links, `f` liars and one correct router that they keep in the dark can pass off a verdict that has ended, unless it is a conviction. The answer counts as complete.

**How it showed.** By argument, when [answers got their quorum](../../decisions/most-of-the-mesh.md). It has not been played.

**Cause.** Beyond the 2`f` + 1 nearest, routers are asked about only 1 KiB of an answer. Of the rest they sign only their counts.

**To try.** Have them sign a digest of all that they hold. Or exit with 3 when the quorum has not signed for every item.

**Test.** None: it takes `f` liars that relay queries, in a mesh with a quorum of over 2`f` + 1, and no rig has those.
