# stray-wrong-victim: an altered packet was charged to another customer, and its attacker was not named

**State:** fixed.

**How it showed.** Found by a tester. Two customers shared a route, and a router altered 5% of the packets of one. In 7 runs of 15 `tally explain` named the other as the victim, and the attacker was only accused.

**Cause.** If a report fell due while the forgery was the newest packet of its run, the egress could not name it, and reported a `stray`. The ingress charged a stray to its oldest pending packet, whosever that was, and gave every copy that packet's length. The attacker knew its victim by size, and spared them all.

**Fix.** The egress reports a forgery at once, and names it even beyond the numbers that the report covers. The ingress counts it as altered, unless the real packet comes after all. And a stray sets no length, and no victim unless the run has had only one customer: all customers' packets are then copied, each at its own length.

**Tried.** To keep the forgery for the next report. But the egress's own trace has the link accused within milliseconds, so no further packet comes, and no later report gets back: the attacker escaped in 4 runs of 8.

**Test.** `AForgery.*`.

**Cost.** A report's `forged` may reach beyond its count, and the first alterations in a run take two reports each. In a run with several customers, `tally explain` counts a stray against none of them.

**Second reader.** A tester reran the first case on real routers. In 10 runs of 10 the attacker was convicted within half a second, and `tally explain` named the right customer. Forgeries with an altered number were only read through, not run.
