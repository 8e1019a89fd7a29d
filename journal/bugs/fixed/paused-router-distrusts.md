# paused-router-distrusts: a router held its own pause against its neighbours

**State:** fixed.

**How it showed.** A router that had been paused read a declaration late, and called the link to its correct author `lossy`. As a real process it also
gave up a marker before it had read the answer, and suspected a sound route.

**Cause.** Three judgments of lateness excused a router's own lag, but not its pause.

**Fix.** They excuse a pause that has just ended too.

**Test.** tests/sim/regressions/paused-router-distrusts.yaml fails without the fix, and holds with it. The suspicion shows only in real processes, and
has no test in the suite.

**Cost.** An attacker that can stall a router is safe from these three judgments for a moment afterwards. Contradictions still count.

**Second reader.** Checked that none of the three can give or withhold blame, and that contradictions in a trace are handled before the excuse.
Ran the case of real processes again, once, and no traffic moved.
