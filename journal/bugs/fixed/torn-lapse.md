# torn-lapse: a torn disk made a router lapsed that was never convicted

**State:** fixed.

**How it showed.** When the routers of `site-lost.yaml` started again from torn disks, they raised alarms such as "efw-c2 is lapsed" and "0 is lapsed". Others called a conviction lapsed that their neighbours supplied a moment later.

**Cause.** The note of a conviction was plain text with no checksum. A flipped bit in its router's id would have had a sound router avoided until a pardon. And notes were compared with the ledger before the neighbours had filled its gaps.

**Fix.** A note has a checksum, and one that is damaged or lost is made again from the finding on the same disk. If there is none, it counts as a damaged entry, for which the router raises an alarm. A router whose store is not known to be whole compares its notes only once it has caught up. The full scenario now raises no such alarm.

**Test.** `ANoteOfAConviction`, in tests/core/lapses_test.cc. `…WhicheverByteOfItsNoteIsTorn` and `…LapsesIfItsFirstStartHasAHigherF` fail on the code of a01601c2.

**Cost.** Each start reads the shelved findings once more.

**Second reader.** By reading, no note is made again from a finding that only waited, that was only offered, or that dead keys made. On real processes, a conviction that was lifted under a01601c2 did not lapse at the upgrade.
