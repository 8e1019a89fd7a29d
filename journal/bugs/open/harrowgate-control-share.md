# harrowgate-control-share: Harrowgate's control traffic is over its limit of 0.5%

**State:** not reached.
**Known issue:** In `harrowgate`, control traffic is 0.51% of the data in the simulator and 0.49 to 0.64% on real routers, where the scenario allows 0.5%.

**How it showed.** [Two simulated runs](../../decisions/the-whole-storm.md#harrowgate), and a tester's three as 640 processes. It held at 537a3897. The first version had 0.32 to 0.39% on the tester's seeds.

**Cause.** Not traced.

**To try.** Compare `bench/control.py`'s table for 537a3897 with today's, and bisect the kind that has grown.

**Test.** None: it takes all 640 routers, which are a benchmark.
