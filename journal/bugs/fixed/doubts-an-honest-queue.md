# doubts-an-honest-queue: a large flow was split and reordered, with no attacker

**State:** fixed.

**How it showed.** The acceptance scenario `stay-home` failed on seeds 101 and 102 after [false-victims](false-victims.md) was mended: a tenth of a stream's packets came out of order, for good. That happened on 5 seeds of 20, and on none of 30 before.

**Cause.** An ingress suspects a queue that keeps dropping a victim which takes under 70% of the link, since victims had four fifths of it. They now have a third, so a correct queue was suspected. The flow then fitted no safer route, and was spread over several.

**Fix.** The suspicion needs a victim that fits that third.

**Test.** `stay-home` on its three seeds. It holds on 21 seeds of 21.

**Cost.** A victim that takes over a third of a link no longer suspects a dropper there that pleads overflow. It leaves by its loss, or when that router is [shunned](../open/congestion-excuse.md).

**Second reader.** A tester simulated the cost: a victim of 200 packets a second on links of 2 Mbit/s, with a dropper of 2 or 5% that pleads overflow. It used to be rid of it within 12 s; now it loses on and off for about 30 s, and the segment is `lossy` after 36 to 46 s. That is within the promises.
