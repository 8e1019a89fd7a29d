# post-dated-verdict-stops-seals: one misdated record kept every router from sealing anything for 20 epochs

**State:** fixed.

**How it showed.** A tester traced eight random runs to it, and showed it on real routers. A liar dates a declaration 8 s ahead in place of 4, and all five correct routers leave 20 epochs in a row unsealed.

**Cause.** A seal was all or nothing. One late source made a router skip the epoch for all sources, until enough complaints had deferred it.

**Fix.** A router that skips an epoch logs a `local_seal` of the rest. It leaves out, and names, the sources that were late there, the deferred ones, and the discredited ones, whose records may be held back.
Two routers that leave out the same sources had no late record of any other, so by the argument in `epochs.h` their seals are equal. That needs no complaint. The status, `tally agree` and the `epoch` events are as before, so nothing changes beside 0.4.0.

The check of agreement compares these seals between routers. It does **not** count them as sealing, so the eight runs still fail. That would take a second reader. The tester found that 2,608 of 2,645 had a peer to be compared with.

**Not this bug.** Such a seal says nothing of the late source's own records. And a late accusation of a link, finding or pardon still costs the whole seal, as it can replace any source's verdicts. Both are [late-author](../open/late-author.md).

**Test.** `OneMisdatedDeclaration.SpoilsOnlyItsAuthorsPartOfAnySeal`, with a late date and two early ones, and `TheRestOfASkippedEpoch.DependsOnAllButTheLateSource` fail without the fix.

**Cost.** One more pass over the records whenever they or the late sources have changed, and only in an epoch that is skipped. The event has the level `debug`.

**A tester** read the change and found no fault. The first tester's script holds on real routers.
