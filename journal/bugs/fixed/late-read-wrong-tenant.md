# late-read-wrong-tenant: packets that were read a second late went to another tenant

**State:** fixed.

**How it showed.** Found by a tester. The ingress was paused for just over a second, and a rule was moved meanwhile. 100 of 100 packets came out at the wrong customer.

**Cause.** Their notes had expired, and a later packet's note was taken for theirs.

**Fix.** `QueueAge` gives a time before which no waiting packet came: when the device was last empty, or a whole queue of reads ago. If the notes do not reach back to it, a packet that needs them is dropped as `table_unknown`.
The same mistake was made while routes were unread: a pair's note of its old next hop was taken for that of a packet which went by a new one. The kernel now also notes that a pair has moved, and such a packet is dropped.

**Test.** `test_nor_do_any_that_are_read_after_their_notes_have_expired` in [test_routing_tables.py](../../../tests/e2e/test_routing_tables.py), which fails with the programs of a01601c2. So does the next there. `AQueuesAge` tests the bound.

**Cost.** Where notes are kept, the kernel makes three operations on sets for a packet, in place of one. A pair that moves while routes keep changing loses up to a second.

**Second reader.** A tester measured that cost on a host with one unrelated policy rule. A flow of 6,000 packets had its route replaced three times, and lost 5, or 180 beside some 45 other changes a second.
With a01601c2 it lost none. Packets 1.3 s apart, and 50,000 new flows of each family, all reached their own site.
