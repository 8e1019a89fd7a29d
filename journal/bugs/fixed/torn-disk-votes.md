# torn-disk-votes: a router with a damaged store sealed and answered without the conviction that it had lost

**State:** fixed.

**How it showed.** A tester zeroed 12 KiB of a store, and restarted that router behind a cut, beside one with an empty disk. It logged the damage. Then both were `running`, showed no conviction, and sealed seven epochs unlike the mesh.

**Cause.** A disk had a [history](../open/empty-pair-votes.md) if its spent epochs were recent. They are the last row written, so a salvage nearly always saves them.

**Fix.** A store that had to be salvaged, or holds a damaged record, has no history. The entry `torn` says so, from the first write until the router has gained one again.

**Test.** `Ledger.HasNoHistoryFromATornDisk*` failed before. In the tester's case both routers now refuse to answer, and seal nothing unlike the mesh.

**Cost.** Such a router, if it reaches no sound disk and not most of the mesh, stays `catching_up`.

**Second reader.** A tester ran the first case again on twelve processes: both routers refused to answer, and sealed nothing unlike the mesh. In 36 random faults, among them torn disks and power cuts, no epoch was split and no conviction forgotten.
