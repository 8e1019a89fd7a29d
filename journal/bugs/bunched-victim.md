# bunched-victim: the parts of a rescued flow stay together on overloaded links

**State:** partly fixed; the rest was not reached.
**Known issue:** In a mesh of up to 64 routers, if all the links that are left to an ingress are overloaded, a victim's large flow stays on one or two of them and loses a quarter or more, though its shares of them all would carry it.

**How it showed.** In `site-lost.yaml`, the conviction of msp-c7 leaves msp-e2 seven links of 1.54 Mbit/s for over twice what they carry. Its stream `shop` lost 20 to 30% for the remaining 69 s.

**Cause.** The flow is split, but its parts do not move. Queues favour them, so they lose less than the overflow of any other way, and nothing moves to a way whose overflow is above its own loss.
For the same reason every other large bucket is more urgent, and takes the round's four searches.

**Fix.** In a large mesh, steering lets such a part move to a way that is about as full, and weighs it as the whole flow when searches are given out.
On six seeds of a small case the lasting loss of 60 to 61% became 0. The first half alone left 24 to 61%. At full size `shop` lost under 5% from 10 s after the attack.

**What is left.** It is off in small meshes, by `is_large` in `Steering::tend`. With it, their marginal scenarios once had three failures of checks that are not listed, where two are allowed.
A later trial traced two such failures to [another change](../coming-to-rest.md#small-meshes), and 82 of the marginal cases then passed with this fix on. The other cases and the acceptance scenarios were not run. Turn it on once they have been.

**Test.** `AVictimWhoseHubIsConvicted.SpreadsInALargeMesh` holds. `SpreadsOverTheOverloadedLinksUntilItLosesNothing`, the same without 50 idle routers, is expected to fail.

**Second reader.** This did not pass before: the same scenario loses 61% at 49e6409a, and in 0.1.0.
