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
