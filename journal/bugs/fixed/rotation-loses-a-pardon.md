# rotation-loses-a-pardon: a rotation from a backup dropped a pardon

**State:** fixed.

**Found by.** A tester.

**How it showed.** A router that was off during the pardon came back, refused it, and held the repaired router convicted.

**Cause.** The list of what the old key had signed came only from the folder.

**Fix.** `tally key rotate` [asks `f` + 1 routers](../../decisions/operators-folder.md#a-rotation) for all that they hold of the operator's. If the folder has not signed some of it, the command lists that and changes nothing, until the operator adopts or disowns it. An adopted pardon is also written into `pardons`, so the folder hands out no key that it has revoked.

**Test.** `test_it_keeps_a_pardon_for_a_router_that_was_off` in `test_rotation.py`. The programs of a01601c2 fail it already for want of the options; the tester's script shows the harm itself.

**Cost.** A rotation needs routers in reach, or `--offline`, which is the operator's word that the folder is the latest.

**Second reader.** The tester's script holds only by a refusal: unchanged for want of routers, and with their sockets in `TALLY_SOCKET` for want of `--adopt`. That alone says nothing of the list. With the refusal answered by `--adopt`, the rotation goes through, and the router that was off takes the pardon. During a partition a rotation [still dropped what the far side held](rotation-in-a-partition.md). Since that fix, this case needs `--despite-partition` too.
