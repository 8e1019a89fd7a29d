# links-starve-each-others-traces

**State:** not reached.
**Known issue:** Tracing should take about a minute. Links that leave by one box share its limit on ICMP, so that three take minutes, and six may never name a faulty hop.

**How it showed.** A tester probed three links through one Linux box. A box that dropped 2% was named after 3 to 9.5 minutes, against 90 s with one link.

**Cause.** Each `HopTracer` paces itself as if it had the box's whole ration, and takes 10 s without news for a silent hop.

**To try.** Keep one budget for each first hop, and share what is known of common hops.

**Test.** [Its script](../../../tests/finds/probes/links-starve-each-others-traces) is expected to fail.
