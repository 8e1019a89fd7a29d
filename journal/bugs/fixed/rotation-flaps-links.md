# rotation-flaps-links: a certificate that a rotation had left out closed sound links every minute

**State:** fixed.

**Found by.** A tester.

**How it showed.** The backup lacked a router that had come and gone. A router that restarted refused its certificate, and closed each link over which the advertisement came, without end.

**Cause.** The list came only from the folder. And a neighbour whose certificate was refused counted as one that had not answered.

**Fix.** `tally key rotate` [asks `f` + 1 routers](../../decisions/operators-folder.md#a-rotation) for all that they hold of the operator's. If the folder has not signed some of it, the command lists that and changes nothing, until the operator adopts or disowns it. And a refused certificate is an answer: it ends that neighbour's offer, and counts as a bad signature, as before.

**Test.** `HasAnsweredAndTheOthersAreStillAsked` in `flooding_test.cc`. It fails with the fix switched off. `test_rotation.py` tests the list.

**Cost.** A rotation needs routers in reach, or `--offline`, which is the operator's word that the folder is the latest.

**Second reader.** The tester's script holds only by a refusal: unchanged for want of routers, and with their sockets in `TALLY_SOCKET` for want of `--adopt`. That alone says nothing of the list. With the refusal answered by `--adopt`, the rotation goes through, and no link fails in 70 s. During a partition a rotation [still dropped what the far side held](rotation-in-a-partition.md).
