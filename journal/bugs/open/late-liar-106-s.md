# late-liar-106-s: a hub that lies in several ways can stop seals for over a minute

**State:** not reached.
**Known issue:** A hub that sends late records, equivocates and frames can keep its neighbours from sealing for over a minute, and once kept them until second 106. The limits give some 50 s for a late source.

**How it showed.** Random run 737369666 of [0.4.0's last check](../../runs/last-check-0.4.0-promises.md), which a tester played for 240 s. On other seeds 33 to 65 epochs in a row go unsealed. With `late` alone it is 7, with `equivocate` too 16, and with `frame` as well 25 to 61.

**Cause.** Not traced. The framing gets the hub's links accused, and a late accusation of a link [costs the whole seal](late-author.md).

**To try.** Find which records come late after the hub is deferred, and bound their dates as [late-author](late-author.md) proposes.

**Test.** `test_a_hub_that_sends_late_records_stops_seals_for_50_s_at_most` tries seeds until one shows it, and is expected to fail.
