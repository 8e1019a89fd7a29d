# bundle-member-is-lossy: a bundle that loses a member gets a verdict

**State:** tried and failed.
**Known issue:** If a bond or LAG loses a member while it is offered more than the rest carry, its link or its segments become `lossy` or `unstable`, though it was certified as the guide advises.

**How it showed.** docs/circuits.md admitted it. In the simulator a link of 7.2 Mbit/s that was offered 6 fell to 4, and got both verdicts. No real bond was tried.

**Cause.** That of [overcertified-link](overcertified-link.md), with no mistake by the operator: the router cannot see the members, and goes on shaping to the certified capacity.
That page's argument covers a carrier's LAG, and all that a host sends into its own bond: the far end has only the sender's word for it, which a dropper could give too.

**Test.** `ABundleThatLosesAMember.GetsNoVerdict` is expected to fail.

**Tried.** Such a link is now [paced](../../decisions/pace.md) once it falls behind. In the simulator a wire of 4 Mbit/s, certified for 7.2, then stays up and delivers 99% of its rate. The verdict stays, and is true: the far end confirms overflow only at three quarters of the certificate.

A host can read its own bond's speed, and could ask its neighbours for no more than that, as one whose processor is full does. [A patch to the test](bundle-member-is-lossy.patch) has the receiving router do so, 0.1 s after the member has gone.
The link then stays up and gets no verdict, and the stream loses 40% where it lost 56%. With 1 s it is the same. But the receiver is called `congested`, for its processor, and all its other links are slowed too.
And unless the bond is cabled straight to the neighbour's, the same fault still gives the other direction its verdict. So that mends the test and not the bug, and is not kept. The kernel on which this was tried has no bonds, so nothing that reads one was built.

**Traced.** The test's `lossy:p:q` is true. In the seven seconds after the member fell, the stream delivered 1,966 of 4,201 packets. It is a verdict on the wire: the segments' accounts credit those losses to the link's failures, but for 14 packets.
