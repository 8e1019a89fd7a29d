# spent-liar: one message stops the sealing for ten minutes after each boot

**State:** open.
**Known issue:** A compromised neighbour can stop a router from sealing epochs for ten minutes after it boots, and for ten more with each further boot or clock step; routing and verdicts go on.

**How it showed.** In a young mesh a liar told one neighbour that all epochs were spent. A correct router then sealed nothing to the end of the run. Each further return added ten minutes.

**Cause.** A `Spent` message is a bare word, and the liar sends the same one as the only survivor of a step back. What was learnt is saved, and moves the next window.

**Tried.** Not yet attempted. A shorter limit would only make [empty-disk-seals-twice](bug-empty-disk-seals-twice.md) worse. The lead is to let the message carry proof: each router signs its time once a minute,
all keep the f + 1 latest of different signers, and a `Spent` is believed up to the earliest of those and a minute more.

**Test.** `ALiarThatCallsAllEpochsSpent.StopsNoSealingForLong` and `Ledger.BelievesThatEpochsAreSpentOnlyForTenMinutesAfterTheLastOfSeveralReturns` are expected to fail.
