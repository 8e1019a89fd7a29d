# harrowgate-after-convictions: after a conviction, traffic fills thin links or stays out of order

**State:** partly fixed; the rest was not reached. What is left is [victim-in-a-cascade](victim-in-a-cascade.md).

**How it showed.** In [runs of 640 processes](../../decisions/the-dip.md#the-last-check), and in [the simulated Harrowgate](../../decisions/whole-flows.md#what-is-left), where half of one stream stayed out of order.
A map of 13 routers with that stream's ingress shows the victim's part. The stream needs 1.7 Mbit/s, and has one link of 24 and seven of 1.4. Its attacker took 2%, and after the conviction it loses 20%.
In so small a mesh it loses that in place of being reordered.

**Cause.** The convict's neighbour stays a suspect, as it could be an accomplice, so the flow fits no way that its ingress trusts. How much of the whole mesh's loss any routing could avoid is not known.

**Test.** `AVictimWhoseAttackerIsConvicted.GetsItsFlowWholeAndInOrderIfAWayOfCorrectRoutersFitsIt` is expected to fail.
The whole mesh's loss, and the misses of `flood` and `site-lost`, have no test and were not run again: `bench/crowded` needs 32 quiet cores.

**Fix.** Copies [acquit the neighbour](../../decisions/acquittals.md), and a split flow becomes whole in a mesh of any size. That test holds. It was not run again at 640 routers.

**The whole mesh.** `bench/bound.py` shows that most of its loss is a lack of capacity. On seeds 87, 24432 and 8 no routing loses less than 14.0, 7.6 and 3.8% over the run, and 15.8, 8.6 and 6.9% were measured.
