# seals-stop-untraced: attackers that send no late records can stop seals for 40 s too

**State:** not reached.
**Known issue:** Beside two attackers, of which neither equivocates or sends late records, correct routers can leave 20 to 40 epochs in a row unsealed.

**How it showed.** Random runs 737370318 and 737370619 of [0.4.0's last check](../../runs/last-check-0.4.0-promises.md). In the first every disk goes back, which is probably [waits-for-the-operator](waits-for-the-operator.md). The second needs both of its attackers: one replays and provokes, and the other delays and keeps silent. With only one brief fault left, it shows on 6 seeds of 8.

**Cause.** Not traced. The silent attacker blocks what others say, so a record may come late that its author sent in time.

**To try.** Log which record makes each router skip an epoch, and by which way it came.

**Test.** `test_attackers_that_neither_equivocate_nor_send_late_records_stop_no_seals` tries seeds until one shows it, and is expected to fail.
