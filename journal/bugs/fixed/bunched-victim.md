# bunched-victim: the parts of a rescued flow stay together on overloaded links

**State:** fixed.

**How it showed.** Simulated runs found it. In `site-lost.yaml`, the conviction of msp-c7 leaves msp-e2 seven links of 1.54 Mbit/s for over twice what they carry. Its stream `shop` lost 20 to 30% for the remaining 69 s.

**Cause.** The flow is split, but its parts do not move. Queues favour them, so they lose less than the overflow of any other way, and nothing moves to a way whose overflow is above its own loss.
For the same reason every other large bucket is more urgent, and takes the round's four searches.

**Fix.** Steering lets such a part move to a way that is about as full, and weighs it as the whole flow when searches are given out.
On six seeds of a small case the lasting loss of 60 to 61% became 0. The first half alone left 24 to 61%. At full size `shop` lost under 5% from 10 s after the attack.

**Small meshes.** It was at first off in those, as their marginal scenarios once had three failures of checks that are not listed, where two are allowed.
A later trial traced two such failures to [another change](../../decisions/coming-to-rest.md#small-meshes). It is now on in every mesh, and the marginal scenarios keep their recorded rates.

**Test.** `AVictimWhoseHubIsConvicted.SpreadsInALargeMesh` holds. So does `SpreadsOverTheOverloadedLinksUntilItLosesNothing`, the same without 50 idle routers, which failed before.

**Cost.** In an overload, a rescued flow's parts take searches that other large buckets would have had.

**Second reader.** This did not pass before: the same scenario loses 61% at 49e6409a, and in 0.1.0.
