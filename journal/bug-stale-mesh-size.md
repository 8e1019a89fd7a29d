# stale-mesh-size: after routers come or go, "most of the mesh" is too few, or too many

**State:** open.
**Known issue:** Certificates keep an old size of the mesh until it is off by half, so after it has grown, a minority with old or empty disks can seal and answer without the verdicts; and after it has shrunk, a majority with sound disks can stay `catching_up` after a power cut, with no alarm.

**How it showed.** A tester grew a line of three processes to five, and brought two back behind a cut, with empty or old disks. They sealed twelve epochs without a conviction, and `tally` said that nothing was excluded.
A line of six was shrunk to four, and switched off for 20 s. The three that came back sealed nothing and refused to answer. Meshes that had had those sizes from the start did right.

**Cause.** Routers [begin a history](bug-empty-pair-votes.md) when they are over half of the size in their own certificates. `tally keygen` leaves that alone while it is near enough, so that a new router changes only its neighbours.

**What is left.** No fix has been tried. A disk could keep the size that it last saw. Meanwhile `tally keygen --new-mesh` renews the size in every certificate, but also lets empty disks take the mesh for new for a week.

**Test.** `KeygenTest.LetsNoTwoRoutersPassForMost*` and `.LetsThreeRoutersPassForMost*` are expected to fail.
