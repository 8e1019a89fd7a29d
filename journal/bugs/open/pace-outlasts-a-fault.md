# pace-outlasts-a-fault: an uncertified link stays slow after its wire has healed

**State:** partly fixed; the rest was tried and failed.
**Known issue:** A link with no certified capacity can stay slowed, and lose packets, for tens of seconds after a policer has gone: certify such links.

**How it showed.** `test_the_loss_in_a_router_that_swallows_large_datagrams_is_not_called_none` lost its last packets after the filter had gone, in three runs of six. With 81ef34d0 it passed six times of six. In one run the router was then `congested`.

**Cause.** Repairs that do not get through begin [the pace](../../decisions/pace.md), which takes the filter for a policer, rests, and then creeps upward. [Certified links](../fixed/pace-outlasts-a-policer.md) no longer do that.
So this is a cost of that fix. It stays, as the bug that it mended gave sound links verdicts.

**Tried.** [A patch](pace-outlasts-a-fault.patch) ends a pace under which datagrams are still given up, and begins none for 30 s. Eight tests of wires then failed, and the test above failed in five runs of eight, each after 90 s.

To end the pace when a large datagram crosses a link that doubted them still failed in three runs of eight. To begin it only if whole datagrams arrive at 0.75 Mbit/s left two policers unfound.

**Fix.** No pace begins behind a filter. That shows in one of two ways. All that is repaired is larger than all that arrives, and no pieces of trains arrive either. Or the datagrams that arrive have under 512 bytes, and are under a hundredth of what is sent in repairs: behind the filter they were of 200 bytes and a thousandth, and behind policers of 1,300 bytes or more.

**A second reader** found that the second sign, which came first, misses a filter that lets packets of 700 bytes through. In the simulator, of 48 cases with a filter for 6 s, 16 lost packets for over 5 s more with neither sign, 10 with that one, and 1 with both. Forty policers were found just as before.

**What is left.** After a real policer the pace still rests and creeps. Only to send more than a policer allows shows that it has gone, and the far end holds what is lost in that try against the wire.
Shorter rests were tried on 40 policers that lasted 142 s: 3 and 20 Mbit/s, buckets of 3 KB to 1 MB, 2 and 40 ms, with and without 0.5% of loss, one seed each.

| between tries | back within 3 s | mean time until then | sound wires called `lossy` |
|---|---|---|---|
| rests of 2, 8 and 30 s, as now | 0 | 17 s | 1 |
| 1 s, a brisk rise, and a try ends after 5 losses | 27 | 5 s | 5 |
| [the same, but only once the far end has forgotten the last try's loss](pace-outlasts-a-fault-brief-rests.patch) | 12 | 13 s | 0 |
| that, with two other sets of figures | 12, 12 | 15 s, 15 s | 1, 2 |

What is quick gives verdicts, and what gives none leaves waits of up to 37 s. With a plain rest of 2 s, five of the eight cases of `AWireBehindAPolicer` had a verdict. None is kept.

**Test.** The test above, unchanged. `Pace.SetsNoLimitBehindAFilterOfLargeDatagrams`, `Pace.TakesNoPolicerForAFilter` and `AWireWithoutACertifiedCapacity.CarriesEverythingSoonAfterAFilterOfLargeDatagramsHasGone` do not depend on timing.
`AWireWithoutACertifiedCapacity.CarriesEverythingSoonAfterAPolicerHasGone` is expected to fail.
