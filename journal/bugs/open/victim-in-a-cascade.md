# victim-in-a-cascade: a large victim loses half its packets on its way round a convicted hub

**State:** partly fixed; the rest was tried and failed.
**Known issue:** If a hub is convicted and its load overfills the links around it, a large victim can lose over half of its packets for about 3 s, a large part for the next 40 s, and up to 12% after that.

**How it showed.** The acceptance scenario `cascade` misses its limit of 2 on `outage_s`: it is 8. The attacker is still bypassed and named within half a second. It held before links were [shared among ingresses first](../fixed/false-victims.md), so a fix caused this.

**Cause.** A rescued victim now gets a third of a full link, where it got four fifths, and this one needs more. That is not all of it: see below. [Shunning](congestion-excuse.md) is not the cause: it stops in so full a mesh, and the outage is still 8 s, though the settled loss is now 7%.

**Tried.** With four fifths for rescued victims alone, `outage_s` was 3, still a miss, and the settled loss 2% in place of 18%. But any ingress can call its junk rescued. Small customers beside such a hog then lost 32 to 46%, and one was out for 6 s, which breaks promise 5 at one router's will.
With four fifths for all victims, as before, `outage_s` was 4.
That is the worse bug, so the third stays. A lead: give the larger part only for a while after a verdict, and only on the word of an ingress whose route that verdict has barred.

**Fix.** A flow that fits no way is [split sooner](../../decisions/few-routes.md#splitting). Of its own seed and seeds 1 to 5, four then held, and two had an `outage_s` of 3, its own among them. The settled loss was 4.7% on average, and 12% at worst.

**Test.** `cascade` is among the `MISSES` of `tests/acceptance/test_scenarios.py`: it may fail by that limit, and by no other check. Whether its one run does is a matter of chance.
A tester found with faked outputs that a run which holds, another check or another limit each fail such a test. The miss has a ceiling of 10 s.

**Second reader.** With faked outputs, a figure over the ceiling, or one that is no number, fails the test. The ceiling binds only the simulator's figure, and not the one that `scripts/check-run` works out.

**Perhaps the same, and not traced:** in `bench/growth.py`'s runs with one dropper at 010bce74, [the victim got under half](../../decisions/flat-cost.md#3200-routers-against-640) for 5 s at 640 routers and 10 s at 3,200, where it still lost 42% at the end.

**Why `long-flows` misses,** traced on seed 19. The victim needs a sixth of the link from fr to ch, and is owed a third. But the rescued count as short of that only in a queue of over 32 KiB, and CoDel drops from this one at 15 to 31 kB.
Without that condition, the victim lost 12 packets after second 20 on five seeds, where it lost 286. That was not kept: `AConvictedHog.CostsNoStreamItsShare` then lost 2.4%, where 0.5% is allowed.
That was not traced, and both builds had changes to steering too.
On later code that test lost 2.2% with the patch, on links of 3.3 Mbit/s. The same scenario at full size, on links of 20 Mbit/s, lost nothing on its own seed. So the next thing to try is the patch only on links whose 5 ms hold more than a few frames.

**That is now in the router,** on links whose 5 ms hold over 6,000 bytes, about 10 Mbit/s. `Queue.TheRescuedLoseNothingWithinTheirThirdWhileItIsShort` shows it. `long-flows` then held on all 12 seeds that were run, with a `settled_loss` of at most 0.08%. Before, those seeds had up to 1.2%, and one missed.
Other changes to steering came with it. Its own seed, 101 and 102 must hold again, as in 0.1.0, and the others' ceiling is 12%. `cascade` was not run again.

A second reader found the tests of `long-flows` and `calm-after-storm` stricter in every bound than before: their ceilings fell from 17 to 12% and from 14 to 13%, and no count rose. Those ceilings are the worst that was seen, with next to no margin, so a change that redraws the seeds may pass one by chance.
