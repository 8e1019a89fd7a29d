# stray-wrong-victim: an altered packet was charged to another customer, and its attacker was not named

**State:** fixed.

**How it showed.** Found by a tester. Two customers shared a route, and a router altered 5% of the packets of one. In 7 runs of 15 `tally explain` named the other as the victim, and the attacker was only accused.

**Cause.** If a report fell due while the forgery was the newest packet of its run, the egress could not name it, and reported a `stray`. The ingress charged a stray to its oldest pending packet, whosever that was, and gave every copy that packet's length. The attacker knew its victim by size, and spared them all.

**Fix.** The egress keeps such a forgery for 250 ms, by when the next packet has usually shown it to be an alteration. And a stray sets no length, and no victim unless the run has had only one customer: all customers' packets are then copied, each at its own length.

**Test.** `AForgery.*`.

**Cost.** A forgery that no packet follows is reported 250 ms later. In a run with several customers, `tally explain` counts a stray against none of them.

**Second reader.** None yet.
