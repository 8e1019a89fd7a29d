# pace-outlasts-a-fault: an uncertified link stays slow after its wire has healed

**State:** partly fixed; the rest was not reached.
**Known issue:** A link with no certified capacity can stay slowed, and lose packets, for tens of seconds after a policer has gone: certify such links.

**How it showed.** `test_the_loss_in_a_router_that_swallows_large_datagrams_is_not_called_none` lost its last packets after the filter had gone, in three runs of six. With 81ef34d0 it passed six times of six. In one run the router was then `congested`.

**Cause.** Repairs that do not get through begin [the pace](../pace.md), which takes the filter for a policer, rests, and then creeps upward. [Certified links](pace-outlasts-a-policer.md) no longer do that.
So this is a cost of that fix. It stays, as the bug that it mended gave sound links verdicts.

**Tried.** [A patch](pace-outlasts-a-fault.patch) ends a pace under which datagrams are still given up, and begins none for 30 s. Eight tests of wires then failed, and the test above failed in five runs of eight, each after 90 s.

To end the pace when a large datagram crosses a link that doubted them still failed in three runs of eight. To begin it only if whole datagrams arrive at 0.75 Mbit/s left two policers unfound.

**Fix.** No pace begins while only small datagrams arrive, and under a hundredth of what is sent in repairs. Behind the filter they were of 200 bytes, and a thousandth. Behind policers they were of 1,300 bytes or more. No tester has tried to break this.

**What is left.** After a real policer the pace still rests and creeps.

**Test.** The test above, unchanged. `AWireWithoutACertifiedCapacity.CarriesEverythingSoonAfterAPolicerHasGone` is expected to fail.
