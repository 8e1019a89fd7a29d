# bundle-member-is-lossy: a bundle that loses a member gets a verdict

**State:** not reached.
**Known issue:** If a bond or LAG loses a member while it is offered more than the rest carry, its link or its segments become `lossy` or `unstable`, though it was certified as the guide advises.

**How it showed.** docs/circuits.md admitted it. In the simulator a link of 7.2 Mbit/s that was offered 6 fell to 4, and got both verdicts. No real bond was tried.

**Cause.** That of [overcertified-link](overcertified-link.md), with no mistake by the operator: the router cannot see the members, and goes on shaping to the certified capacity.
That page's argument covers a carrier's LAG. A bond on the router's own host reports its speed, and to read that has not been tried.

**Test.** `ABundleThatLosesAMember.GetsNoVerdict` is expected to fail.

**Tried.** Such a link is now [paced](../pace.md) once it falls behind. In the simulator a wire of 4 Mbit/s, certified for 7.2, then stays up and delivers 99% of its rate. The verdict stays, and is true: the far end confirms overflow only at three quarters of the certificate.
