# alter-unsummed: to alter packets, in place of dropping them, mostly went unseen

**State:** partly fixed.
**Known issue:** Two routers that alter a few packets of a busy segment can go unseen for minutes, if those packets are expedited or otherwise not protected.

**How it showed.** Two in a row altered 2% of one customer's packets, beside 10,000 others a second, and ignored traces. They were excluded after 179 s, 24 s, and not in 300 s. With 2.1% of a whole segment for 30 s, 3 seeds of 100 had no verdict.

**Cause.** An altered packet counts as arrived, and only some dozens of an interval's packets are summed.

**Fix.** All protected packets are summed too, up to 65,536 an interval, in a new field `protected_sums`. Equal counts with unequal sums are a debit, and no evidence.

**Test.** `TwoThatAlterTwoPercentOfOneCustomerInABusySegment`: 179 s on seed 1 without the fix, and within 60 s on three seeds with it. It now ends 65 s after the harm begins. `TwoThatAlterTwoPercentOfASegmentForThirtySeconds` holds on 100 seeds.

**Cost.** One SipHash for each protected packet and segment (not measured), and up to 34 bytes in a summary.

**Second reader.** Found no false debit. In a sound segment equal counts are the same packets; a restart or a new key voids the interval first; and the largest summary stays under 512 bytes.
A far end that sends no sums gets no debit (`AFarEndFromBeforeProtectedPacketsWereSummed`). An expedited victim is not covered: `TwoPercentOfOneCustomerInABusySegment.CannotBeAlteredUnseen` is expected to fail.
By reading, nor is an interval in which one protected packet is lost with an excuse, or in which an accomplice sends over 65,536.
