# sender-never-gets-its-record-back: a router that lost its disk just after a verdict ran and sealed without it

**State:** fixed.

**How it showed.** A tester gave a router's neighbours disks that take 0.5 s to sync. The router announced a verdict, and restarted at once with an empty disk. It was vouched for, and sealed without that verdict for as long as its links stayed up: 4 runs of 4, and 4 of 6 with a conviction.

**Cause.** The neighbour remembered who had sent a record that was on its way to the disk, and left that router out when it passed the record on. That memory outlived the session.

**Fix.** All that is known of a neighbour's ledger is now in `LedgerSync::Peer`, which each handshake resets. The sender is known beyond that only to be charged. That also removed the special case for a record that is given an earlier epoch.

**Test.** `ASenderThatLosesItsDisk.GetsItsRecordBackWheneverTheNeighbourStoresIt` has the disk confirm the record at each of 25 polls from the restart on. It fails without the fix.

**Cost.** A record that comes just before a session ends may be sent back once.

**A tester** ran the script again on real routers, and it holds.
