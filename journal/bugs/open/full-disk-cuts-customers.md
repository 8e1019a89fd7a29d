# full-disk-cuts-customers: a full disk at an edge cut off its customers

**State:** partly fixed; the rest was tried and failed.
**Known issue:** While a router's disk is full, any verdict in the mesh takes its links down. A link that goes down then stays down until there is room, which can cut off that router's customers.

**How it showed.** [The journal](../../decisions/ordinary-hosts.md#disks) admitted it, and a second reader of the promises listed it. In the simulator an ingress's disk was full for 25 s, and its stream lost 93% in that time. There was no verdict.

**Cause.** A router that cannot store a verdict may relay none, so it left the mesh as soon as any write failed. But the write that fails first is nearly always the pulse, which only its own seals need.

**Fix.** Such a router raises its alarm, says `failed`, seals nothing, and goes on forwarding. It leaves once something waits for the disk that it must obey or relay: a record, an admission of congestion, an order, or a note that a restart must not forget.
Since [drain-cuts-off-a-full-disk](../fixed/drain-cuts-off-a-full-disk.md), only what `Ledger::store_verdict` writes is of that kind.
Row 37 of the promises says that a full disk takes the links down. That now holds only from the first verdict on, and its check follows.

**Tried.** A new link waits until all that the router has written is on the disk. With [a patch of one line](full-disk-cuts-customers.patch) it waits only for what is urgent, and comes back after a cut, a pause or a restart.
But then the pinned scenario `seed-9000016` takes another course, and [a stream starves](starving-streams.md) 80 s after the disk has room again. On 24 other seeds it failed neither with such a change nor without, so that is probably chance.

**Wrong guess.** The note that a queue has overflowed shares a book with the admissions. So at first a reboot, which sets that note, still cut the customers off.

**Test.** `AnEdgeWithAFullDisk`, in [full_disk_test.cc](../../../tests/hostile/full_disk_test.cc). Its first case was an expected failure, and `CarriesThemAgainAfterAnotherFault` is one.

A second reader checked the edited tests, and ran row 37, which held. Its check had stopped asking about the links of a router whose own accusation waits for the disk, and asks again. `DoesNotHoldTheLinksThatItClosedAgainstItsNeighbours` now has a pardon that closes the links, and checks that they are down.

**Cost.** A router that is restarted before its disk works again has lost what it would have noted since: harm, the progress of probations, an overflow, and a drain that was never confirmed.
Any verdict in the mesh, even `congested`, still takes its links down.
