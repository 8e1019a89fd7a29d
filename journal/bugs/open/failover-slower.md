# failover-slower: a failover on a busy link can take 81 to 91 ms, where 75 are promised

**State:** not reached.
**Known issue:** A failover on a busy link can stop packets for 81 to 91 ms, where row 98 of the promises allows 75. None is lost.

**How it showed.** Two runs of three in [0.4.0's last check](../../runs/last-check-0.4.0-promises.md). The median gap there rose from 51 ms at 0d33c3a5 to 61 ms. `bench/failover.py` gave 42 ms for both.

**Cause.** Not known. That page has one wrong guess.

**To try.** Bisect the play `failover` on quiet cores, with clients that send every millisecond.

**Test.** None: it is a time on real routers, which row 98 of `promise-check` measures on quiet cores.
