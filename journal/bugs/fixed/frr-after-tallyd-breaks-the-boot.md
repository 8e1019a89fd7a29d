# frr-after-tallyd-breaks-the-boot: the manual's order of units could leave `tallyd` out of a boot

**State:** fixed.

**How it showed.** Found by a tester, under systemd 252. With `After=tallyd.service` on FRR, as the manual advised, `tallyd` was not started in 5 of 8 boots.

**Cause.** FRR comes before `network.target`, and `tallyd` after it. systemd breaks such a cycle by leaving out one of its jobs.

**Fix.** The advice was the fault, and is withdrawn. The changelog says to remove the line. No order is needed: an older test starts both daemons before `tallyd`, and they resolve their next hops all the same.

**Not chosen.** To start `tallyd` before the network would make the advice work. But it could then not wait for `time-sync.target` either, and would start before its addresses at every boot.

**Test.** `test_the_order_that_the_manual_gives...` in [test_guide.py](../../../tests/e2e/test_guide.py) applies the manual's advice to Debian's units. It fails with the old manual. The tester's script adds the line itself, and so still shows the cycle.

**Cost.** None.

**Tried by a tester.** Without the line, 3 of 3 boots under systemd 252 started both, and 10 of 10 pings crossed.
As second reader: the fault lay in the advice and in no program, so to withdraw it is the fix. A host that took the advice keeps the cycle until its operator follows the changelog.
