# slower-than-delta: routers far apart seal different sets for one epoch

**State:** partly fixed; the rest is impossible.
**Known issue:** A seal is one router's word, and routers that a record takes over 3 s to pass between count as partitioned. If the map does not show that delay, as in the first seconds after many links have turned slow, connected routers can seal different excluded sets for a few epochs. A router that then gets the record logs `superseded`, with the range of its seals that lack it.

**How it showed.** With no attacker, on a chain of 30 routers and links of 300 ms, the far end sealed epochs without a verdict that was still on its way.

**Cause.** A router seals an epoch 3 s after it began, with the records that it has.

**Fix.** Each advertisement gives the delay of the router's slowest link. A router works out from its map how long a flood takes to the farthest router. If that is over 2 s, a record is late that much sooner, so its source can be [deferred](late-author.md) like any other. A router whose links have become 0.1 s slower advertises anew.
A link counts with the lesser of its two ends' delays, and at most 0.75 s, so one liar adds no more than its own links could.

**Why the rest cannot be fixed.** The map does not show links that have only just become slow, or each only a little, nor a path that only a liar makes look short. Until a slow record comes, a router sees just what it would see if the record had never been made, or if it had been cut off from the record's author. In that case it must go on sealing. So it seals here too. Any longer wait has a slower network that beats it, and a partition can only be defined by that wait.

**What the router says.** To allow 0.75 s for every hop makes the test pass, but a line of 24 routers with a verdict every 10 s then sealed 0 epochs of 70, where it seals 61. So the router does not refuse, and says afterwards which seals a record came too late for.
`*.LogEveryDisputedEpochAsSuperseded*` demands that the seals which no router has taken back all agree. A verdict that is given and lifted before the other side hears of it never arrives there, so nothing is logged for its epochs.

**Test.** `RoutersThatARecordTakesNineSecondsToReach.*` had 3 to 5 epochs in dispute. `RoutersWhoseLinksHaveBecomeThatSlow.*` and `ABusyAuthorInAMeshThatLooksSlow.*` were expected failures, and `RoutersWhoseLinksTurnThatSlowJustBeforeARecord.*` is one.
`model/epochs.pml` holds with a Δ that is a tick too short if records are late a tick sooner (`EXCESS`), and fails if they are not.

**Cost.** About 2 bytes in an advertisement, and one search of the map in each second in which it has changed. Where a crossing takes over 5 s even a timely record skips some epochs, and a busy correct author can be deferred. An advertisement for each 0.1 s by which a router's links slow down.

**Second reader.** A tester ran the first case on 30 real processes, and it held. But the first fix stopped the sealing after every record, even a timely one or a deferred source's, and a fast link counts as slow if both its ends have a slow one.
On a line of eight with a site 300 ms from each, which a record crosses in 0.62 s, one router under `visit` left the outer routers 6 epochs in 70 s; they had 64 before the fix, and 58 with the sites near.
That is mended as above.
Another slowed every link of a line of 14 processes to 350 ms, and to 500 ms, and 20 s later began to make records at either end. No epoch of 76 was split, and every router sealed over 50.
