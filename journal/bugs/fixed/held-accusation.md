# held-accusation: a router enforces an accusation that it is not yet relaying

**State:** fixed.

**How it showed.** Two faulty ends spent x's budget for relaying by redating their own accusations 72 times. x kept the next one back, but refused the junk that u still passed on. Then u, x, d was `unstable`, and all three are correct.

**Cause.** A verdict is enforced after 0.25 to 0.5 s, which presumes that the neighbours have heard of it. A record may wait for many seconds.

**Fix.** A record that changes who is blamed is relayed at once. Only those that repeat or redate blame wait for the budget. Findings bound how many of the first kind there can be.

**Test.** `TwoThatAccuseThemselvesFasterThanIsRelayed.FrameNoOne` fails on three seeds without it. It sets `f` to 5. With 2, a finding replaces the five accusations before the budget is spent: a second reader kept that case as `FrameNoOneIfAFindingReplacesTheAccusationsFirst`.

**Cost.** One more comparison of the blame in force for each accusation.

**Second reader.** A tester read the change, and saw new blame spread through a real mesh with no false verdict, as under [accusation-race](accusation-race.md). The budget for relaying was not spent there, so only the test above shows the fix itself.
