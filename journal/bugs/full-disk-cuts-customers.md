# full-disk-cuts-customers: a full disk at an edge cuts off its customers

**State:** not reached.
**Known issue:** A router whose disk is full takes its links down, so its customers are cut off even while no verdict needs room.

**How it showed.** [The journal](../ordinary-hosts.md#disks) admitted it. In the simulator an ingress's disk was full for 25 s, and its stream lost 93% in that time. There was no verdict.

**Cause.** A router that cannot store a verdict may relay none, and it leaves the mesh as soon as a write fails. Row 37 of the promises says that it does, so a fix must change that row.

**Test.** `AnEdgeWithAFullDisk.CarriesItsCustomersWhileNoVerdictNeedsRoom` is expected to fail.
