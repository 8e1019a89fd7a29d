# thiefs-drain-outbids-an-undo: a stolen key's drain came back after its pardon and an undo

**State:** fixed.

**Found by.** A second reader of [lost-disk-ends-a-drain](../open/lost-disk-ends-a-drain.md).

**How it showed.** A neighbour held a drain with the highest version there is, signed with the router's key. The key was replaced, the disk was kept, and the drain was undone. It was back after the next restart.

**Cause.** The router took that version, stored it, and so advertised it under its new key too. The version of the undo wrapped round, and was lower than what the neighbours kept.

**Fix.** A router takes back no version that is more than 2^50 ms ahead of its clock. That bound grows with time, so the router's own later changes stay within it.

**Test.** `test_lost_disk.py -k stolen_key`.

**Cost.** None.
