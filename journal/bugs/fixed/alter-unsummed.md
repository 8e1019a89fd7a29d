# alter-unsummed: to alter packets, in place of dropping them, mostly went unseen

**State:** fixed.

**How it showed.** Two in a row altered 2% of one customer's packets, beside 10,000 others a second, and ignored traces. They were excluded after 179 s, 24 s, and not in 300 s. With 2.1% of a whole segment for 30 s, 3 seeds of 100 had no verdict.

**Cause.** An altered packet counts as arrived, and only some dozens of an interval's packets are summed.

**Fix.** All protected packets are summed too, up to 65,536 an interval, in a new field `protected_sums`. Equal counts with unequal sums are a debit, and no evidence.

**Test.** `TwoThatAlterTwoPercentOfOneCustomerInABusySegment`: 179 s on seed 1 without the fix, and within 60 s on three seeds with it. It now ends 65 s after the harm begins. `TwoThatAlterTwoPercentOfASegmentForThirtySeconds` holds on 100 seeds.

**Cost.** One SipHash for each protected packet and segment (not measured), and up to 34 bytes in a summary.

**Second reader.** Found no false debit. In a sound segment equal counts are the same packets; a restart or a new key voids the interval first; and the largest summary stays under 512 bytes.
But an expedited victim was not covered; nor, by reading, an interval in which one protected packet is lost with an excuse.

**Second fix.** `protected_sums` is gone. Protected and expedited packets have shares of their own, and every share is summed up to 256 packets an interval (those, up to 65,536), so alteration is evidence.
For shares that also lost packets, an answer carries a Bloom filter of fingerprints, in which loss can only clear bits. That gives a debit, and no evidence.
`tests/core/alteration_test.cc` alters 2% at 7 to 1,200 packets a second, alone and beside an excused loss of 1% and of a third, and checks that no loss sets a bit.
`AFarEndFromBeforeProtectedPacketsWereSummed` went with its field: routers of that version are refused at the handshake.

It costs up to 256 hashes and 1 KiB for each share and interval (not measured), and up to 320 bytes beside a summary: about half as much again for a thin segment that loses packets. On links of 60 kbit/s [that can be too much](inquiries-crowd-summaries.md). Of a busy segment's ordinary packets only a sample is summed, so far less than 2% of them can still be altered unseen for a while.

A tester tried to get a false accusation or debit from the second fix. Real meshes, with clocks 50 ms apart, carried ordinary and expedited packets at rates around the shares' limits, and lost up to a fifth of them to overflow, crashes and pauses; another had a key replaced. There was none, and by reading a sum still follows from its share's packets alone.
Traces convicted a real router that altered 2% before any summary was due, so only the unit tests show a filter finding something. The deleted test is no loss: its route was too short for `on_long_routes`, and `AVictimInABusySegment` keeps the rest.
