# seal-forgets-the-conviction: after the clocks are put back, the seals leave out a conviction that stands

**State:** fixed.

**How it showed.** A tester had p1 convicted while all hosts were an hour fast, set them right, and restarted the routers with their disks. All went on excluding p1, and sealed the empty set.
The tester also suspected the mirror image, and a test confirmed it: a pardon that is signed on a laptop whose clock is ahead left the conviction in the seals for that long. One whose clock is behind does no harm: it is a late record.

**Cause.** A record counts for the seals from its epoch. Blame that arrived from too far ahead was dated anew, but not blame that was already held, and never a pardon, whose epoch is signed.

**Fix.** Anyone may now bring a pardon forward, as anyone may blame: its record can name an earlier epoch than the operator signed, and the lowest wins. One that arrives from beyond the horizon is dated now.
Before a router seals again after a boot or a step, it gives all blame and pardons that are beyond the horizon the oldest open epoch, and floods them. That makes them late, so the open epochs are skipped and not sealed without them.
A pardon that comes again with an earlier epoch does not forgive its router a second time.

**Test.** `tests/core/misdated_test.cc`. `Ledger.SealsOnAfterAClockThatWasAnHourAheadIsPutRight` used to ask for the accusation to vanish from the seal, and now asks for it to stay.

**Cost.** A pardon's `Record.epoch` now has a meaning, which older routers ignore. A faulty router can spoil a few epochs for each new pardon, as it can for each accusation. Blame that is dated anew shows that date.
A record that is under 20 s ahead keeps its epoch.

**Second reader.** On real processes the first case holds, and so does a pardon from a laptop that is 21 s or an hour fast. The changed test is stricter: it asks for one digest, where it took any other.
But only its author can date a verdict without blame anew. A tester put the clocks back while the author of `lossy:p1:q1` was down: ten routers excluded it and sealed the empty set, and one with an empty disk refused it and said that nothing was excluded. With the author up, four seals lacked it.

**Second fix.** No router can seal a declaration from beyond the horizon, and one that lacks it refuses it. A router that holds some now skips epochs while their authors date them anew: for Δ + 1 epochs and one more for each, up to 32.
Those that are left then lie dormant. They stay in the ledger, so that all seal alike when their time comes, but are not obeyed until it is near. To drop them at once would have readmitted every such segment for some seconds, although its author was up.
`AnothersVerdictWithoutBlame.*` has the former expected failure. On real processes six seals still lacked a verdict whose new date had yet to come, so the router waits for that too, for up to 2Δ + 1 more epochs.
The cost is up to 43 more skipped epochs after such a step, and that the verdict of an author that is down or cut off is readmitted until the author is back, or gives it again.

A tester put the clocks of twelve real routers back by an hour with the author up, down, 20 s late, and with half of them on the version before the second fix. The routers agreed each time, and the first seal after the step held what was obeyed. An author that came late had its verdict obeyed again about 5 s after its start.

**Third fix.** That cost was a lost verdict, so the second fix is gone. A declaration that is dated far ahead now [counts at once](../../decisions/branches.md#dates), for routing and in the seals, whether its author is there or not. No epoch is skipped for it at a router that holds it.
