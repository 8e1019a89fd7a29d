# harrowgate-after-convictions: after a conviction, traffic fills thin links or stays out of order

**State:** not reached.
**Known issue:** After a conviction, a victim whose only wide link leads to the convict's neighbour loses a fifth of its packets or has them reordered, and Harrowgate as a whole loses 7 to 16% in queues on three seeds of five.

**How it showed.** In [runs of 640 processes](../the-dip.md#the-last-check), and in [the simulated Harrowgate](../whole-flows.md#what-is-left), where half of one stream stayed out of order.
A map of 13 routers with that stream's ingress shows the victim's part. The stream needs 1.7 Mbit/s, and has one link of 24 and seven of 1.4. Its attacker took 2%, and after the conviction it loses 20%.
In so small a mesh it loses that in place of being reordered.

**Cause.** The convict's neighbour stays a suspect, as it could be an accomplice, so the flow fits no way that its ingress trusts. How much of the whole mesh's loss any routing could avoid is not known.

**Test.** `AVictimWhoseAttackerIsConvicted.GetsItsFlowWholeAndInOrderIfAWayOfCorrectRoutersFitsIt` is expected to fail.
The whole mesh's loss, and the misses of `flood` and `site-lost`, have no test and were not run again: `bench/crowded` needs 32 quiet cores.
