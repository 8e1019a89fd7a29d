# held-accusation: a router enforces an accusation that it is not yet relaying

**State:** open.
**Known issue:** Two faulty routers that accuse themselves faster than records are relayed can get a sound segment called `unstable`.

**How it showed.** Two faulty ends spent x's budget for relaying by redating their own accusations 72 times. x kept the next one back, but refused the junk that u still passed on. Then u, x, d was `unstable`, and all three are correct.

**Cause.** A verdict is enforced after 0.25 to 0.5 s, which presumes that the neighbours have heard of it. A record may wait for many seconds.

**Not yet attempted.** Leads: let only redated accusations wait, or enforce a record only once it has been released.

**Test.** `TwoThatAccuseThemselvesFasterThanIsRelayed` is expected to fail on three seeds. Its controls pass.
It now sets `f` to 5. With 2, a finding replaces the five accusations before the budget is spent, and that case passes: a second reader kept it as `FrameNoOneIfAFindingReplacesTheAccusationsFirst`.
