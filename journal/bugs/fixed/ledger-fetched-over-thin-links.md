# ledger-fetched-over-thin-links: a router that had lost its ledger was sent the same certificates again and again, and forwarded nothing meanwhile

**State:** fixed.

**How it showed.** `fuzz-30`: r7 restarts with a torn disk, and the stream whose only sound way it is gets nothing for 4 s. It did so on 8 of 20 other seeds.

**Cause.** A link comes up when both ends hold the same ledger. A liar had filled the ledger, and r7 lacked 27 records. These come with their certificates, since a router that
starts has no map: 38,816 bytes, mostly copies of twelve certificates. On a link of 79 kbit/s that took 3.6 s.

**Fix.** A certificate crosses a session once in each direction. After that its signature stands for it (`link::ShownCertificates`). The record is made whole again before
anything reads it, so there is no further question, and nothing new for the end mark to overtake. Its sender is charged for the whole record.
The time still grows with what was lost, as it must if the ledger comes first. Each neighbour still sends all of it, and the router still passes it on to those that have it.

**Test.** `tests/sim/regressions/ledger-fetched-over-thin-links.yaml` fails on 8 seeds of 8 without the fix, and on none with it. On its own seed the router is back after 0.9 s in place of 3.5 s.
`CertificatesInASession.*` tests the bounds. `fuzz-30` holds, and on 20 other seeds it fails twice in place of 11 times, both by a starving stream.

**Cost.** A change to version 4 of the protocol, and at most 128 KiB for each direction of a session. Stored records and evidence are as they were.

**Second reader.** A neighbour could have 840 KB of certificates restored for a message of 500 bytes, and not be charged: the ledger takes them out of a record that calls itself abridged, and the size was taken only afterwards.
It is now taken before as well (`AControlReader.ChargesForCertificatesThatItRestores...` read 200 such messages in a second before, and now under 40).
No way was found to put two correct ends out of step: a refused write and a new session were run (`AControlReader.StaysInStep...`). By reading, nothing is evicted, a record is noted before it can be put off, and no stored record is too large to restore.
