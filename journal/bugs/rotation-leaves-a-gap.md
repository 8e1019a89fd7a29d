# rotation-leaves-a-gap: a wiped router refuses a conviction that a rotation has left out

**State:** partly fixed; the rest was not reached.
**Known issue:** If the operator's key is replaced with `--offline` or `--despite-partition` from a folder that has forgotten a certificate in a conviction's evidence, as one from a backup may have, and that evidence is not given with `--keep`, a router that is new or has lost its disk refuses that conviction: it raises an alarm, and neither seals nor answers, but sends traffic through the convict, until `tally key keep` has mended the list.

**How it showed.** Five routers of 0.1.0 convicted x, and a change of cost renewed its certificate. Then came the upgrade, `tally key rotate`, and a wiped disk at a. It called itself `running`, excluded nobody,
and lost every packet to d, as its way led through x. `tally key keep` and a reload, which the other routers' alarms ask for, changed nothing.

**Cause.** The record holds a certificate that the new `operator.pub` does not list, so it looks like a thief's. And a neighbour sends a record once in a session.
For that reason too, a router that got the new `operator.pub` late never got the pardons and orders that it had refused.

**Fix.** `tally key rotate` [asks `f` + 1 routers](../operators-folder.md#a-rotation) for the certificates in their ledgers, and leaves none out unless the operator disowns it. With `--offline`, it refuses a folder whose notes are younger than its key, unless it is given the evidence, or `--no-convictions`.

A router also notes which neighbours have passed on something that it refused. A reload that admits more signatures ends those sessions, and no others. After a rotation the refusal also raises an alarm.

**What is left.** `--offline` is the operator's word that the folder is no backup, and nothing can check that. Nor [`--despite-partition`](rotation-in-a-partition.md), for what only the routers out of touch hold. Until the list is mended, the router then forwards without the verdict, though it [no longer seals or answers](../up-to-date.md#refused-records). To believe more than `f` neighbours would be sound, but few routers have as many.

**Test.** `test_a_wiped_router_does_not_run_without_a_conviction_that_the_rotation_has_left_out` in `test_own_keys.py` is expected to fail. Those beside it test the fix, and so does `test_it_keeps_a_certificate_that_only_evidence_holds_for_a_wiped_router` in `test_rotation.py`.
