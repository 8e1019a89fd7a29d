# catching-up-frames-the-author: a router that had fetched the ledger called a correct hub's link `lossy`

**State:** fixed.

**How it showed.** A tester gave a hub 60 records in two incidents. A neighbour then came back with an empty disk, 5 s before the hub lifted its verdicts, and called their link `lossy`: "its verdicts come too often". Three such neighbours made the hub itself `lossy`.

**Cause.** A router relays 48 records of one author at once, and then about one a second. It charged a fetched ledger to that budget, although a correct author keeps up to 128 records for good. Whatever came next was held back, and was taken for the author's flood.

**Fix.** What answers a session's inventory has a budget of its own, with room for all that one author can leave standing. And a verdict on a link now needs an excess of records that the author handed in itself, as news. Any relay could use up the old budget, by passing on versions that it had kept.

**Test.** `AnAuthorWithALongPast`, with a control in which the author does flood.

**Cost.** A liar that opens a session can have its neighbour relay 192 more records. They go one hop further, and are held there. For the same reason, routers behind the one that fetches can still sign a complaint when a long partition heals. That gives no verdict.

**A second reader** saw the tests of the last fix fail without it.
