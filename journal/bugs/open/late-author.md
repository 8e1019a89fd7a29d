# late-author: one key stopped all sealing

**State:** partly fixed; the rest was tried and failed.
**Known issue:** A seal is one router's word, and one that is marked `partial-` leaves out the records of a deferred source, which routing obeys. So equal seals of that kind do not show that routers agree on that source's verdicts: only `tally agree` does. A record that comes for sealed epochs logs `superseded`, with their range. Until a liar that sends late records is deferred, it can keep routers to seals that each makes by itself, for some 50 s.

**How it showed.** No epoch was sealed if a late author broke its session in the same instant, or visited 28 neighbours in turn.

A second reader stopped it with two keys, of which one had no correct neighbour.

**Cause.** Only an author's neighbours could speak against it, and only while it had a session.

**Fix.** Any router complains of a source whose records keep spoiling epochs. On the word of more than f, the seal leaves that source's records out, so it no longer matters when they come. See [Epochs](../../../docs/reference/protocol.md#late-records).
A partition may have too few correct routers for that, so in each epoch the word of one *judge* is enough, and routers take turns.

Signed relays over f + 1 rounds (Dolev and Strong, 1983) were weighed, and not built. They would skip nothing, but routers would differ for 3(f + 1) s after every partition, and a relay could hold nothing back.

**What is left.** Promise 4 is then checked only for the rest of the excluded set. The records that are left out are still flooded, stored and obeyed; when a source's budget is spent, some routers get them later than others.
To seal them would need them in time, which the source decides: wherever the line is drawn, it can hand a record to one router just before it, and the next gets it just after.
Only f + 1 rounds of signed relays get round that. Not to obey them would let f + 1 complaints, which a bad link is enough to draw, lift a correct router's verdicts. So the seal [says what it lacks](../fixed/seal-accuses.md). `ASourceThatIsDeferred.*` is expected to fail.

**Tried.** [A patch](late-author.patch) seals the whole set in every epoch for which no deferred source is late at that router. `ASourceThatIsDeferred.*` then holds.
But a record is late at one router and in time at the next: in `ALateAuthorThatKeepsWithinItsSlots`, two correct routers sealed one epoch differently after 14 s. That breaks promise 4.

**Test.** `ALateAuthorThat*`, `TwoKeys.*` and `TwoKeysOfWhichOneHasNoCorrectNeighbour.*`, which sealed no epoch; `ALateAuthorBesideTooFewCorrectRouters.*`; and `tests/core/complaints_test.cc`.
`model/deferral.pml` tries every pair of ledgers for two authors, and fails without each of eight guards. It takes the timing from `model/epochs.pml` as given.

**Cost.** A seal says nothing of a deferred source's records, although routing obeys them. One attacker can have that done to 16 correct sources in one epoch of 13; the `epoch` event names them.
Epochs are skipped until a source is deferred. Declarations have one more field, and 16 more slots.

**Second reader.** Read the first draft, and mended two faults: the digest was kept from one epoch to the next although the judges changed, and the complaints of an author that a judge had left out still counted (`JUDGED_COUNT` in the model). Another read it through, and found that the seal no longer commits to the whole excluded set.
A tester attacked it with the test bed's late, visiting and flooding routers amid repeated partitions, in 30 simulations and three runs of real processes: no epoch was split, and sealing went on. But see [slower-than-delta](../fixed/slower-than-delta.md).
The two edited `Ledger.SkipsEpochsForALateVerdict*` tests demand the same numbers of the new rule, and the audit passes over only complaints, which are no verdicts. `model/deferral.pml` asserts what its forerunner did, but of a seal that holds less: that is the known issue.
A tester read the marked seal and the forgiveness of complaints, and found no fault, but played no late author on real processes.
A tester found that the audit's check on seals had come to accept any seal that names a source as left out. It now does so only if that source has a compromised router (`test_promise_audit.py -k only_the_records`).
Another read that mend: it excuses less than before and nothing more. It would also fail a run in which a correct source is left out, as the Cost above allows.

**The argument, tried.** **A second reader does not agree that this is no fault, so it stays a known issue.** It is no wrong answer: a `partial-` seal says what it lacks, and `tally agree` compares all that is obeyed.
But promise 4 is about the whole excluded set. While a source is deferred, routers can obey different sets in one epoch, and one attacker can have correct sources left out of the seal.
Nor is it impossible: signed relays over `f` + 1 rounds would seal those records too. They were put aside for the time that they take, which is no proof.

## The rest of the seal

A late or far-dated record now [spoils only its own source's part](../fixed/post-dated-verdict-stops-seals.md) of a seal, from the first epoch on. The README lists this bug among the wrong seals again, since routers can obey different sets in one epoch.
What is left is that part itself, and the epochs for which a pardon, a finding or an accusation of a link is late. Signed relays were again not built.
