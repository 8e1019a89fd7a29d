# drain-cuts-off-a-full-disk: a write that could wait took a router's links down

**State:** fixed.

**How it showed.** An edge's disk was full, and it forwarded on, as promised. The operator drained an idle link of its neighbour. The edge took all its links down, and its customer lost 2,185 of 2,194 packets.
The end of an old `avoid` did the same, with no command at all, and so did a reload with a new `operator.pub`.

**Cause.** Every write counted as urgent unless its author had said otherwise, and twenty had not.

**Fix.** The default is turned round. Only `Ledger::store_verdict` is urgent: records, admissions of congestion, and the notes by which a conviction lapses. Those are the only things that a router may not obey before the disk has them.
Whatever else is lost leaves the next start as if the router had stopped when its disk failed, since it seals and declares nothing meanwhile.

A new order no longer counts either. It was always obeyed and passed on from memory, so to leave the mesh for it gained nothing. The command that hands it to a full disk still fails.

**Not chosen.** To mark the five writes that were found. The next new write would have brought the bug back.

**Test.** `AnIngressWithAFullDisk.KeepsItsLinksThroughOrdersAndItsNeighboursDrains`. `AnEdgeWithAFullDisk.LeavesOnceARecordNeedsRoom...` keeps the other side.

**Cost.** None.
