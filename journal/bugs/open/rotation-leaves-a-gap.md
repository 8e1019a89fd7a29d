# rotation-leaves-a-gap: a wiped router refuses a conviction that a rotation has left out

**State:** partly fixed; the rest is impossible.
**Limit:** A rotation with `--offline` or `--despite-partition` from a backup can leave out a certificate in a conviction's evidence. If no neighbour has a later one for that key which is kept, a router that is new or has lost its disk refuses that conviction. It raises an alarm, and neither seals nor answers, until `tally key keep` has mended the list.

**How it showed.** Five routers of 0.1.0 convicted x, and a change of cost renewed its certificate. Then came the upgrade, `tally key rotate`, and a wiped disk at a. It called itself `running`, excluded nobody,
and lost every packet to d, as its way led through x. `tally key keep` and a reload, which the other routers' alarms ask for, changed nothing.

**Cause.** The record holds a certificate that the new `operator.pub` does not list, so it looks like a thief's. And a neighbour sends a record once in a session.
For that reason too, a router that got the new `operator.pub` late never got the pardons and orders that it had refused.

**Fix.** `tally key rotate` [asks `f` + 1 routers](../../decisions/operators-folder.md#a-rotation) for the certificates in their ledgers, and leaves none out unless the operator disowns it. With `--offline`, it refuses a folder whose notes are younger than its key, unless it is given the evidence, or `--no-convictions`.

A router also notes which neighbours have passed on something that it refused. A reload that admits more signatures ends those sessions, and no others. After a rotation the refusal also raises an alarm.

**Second fix.** Nobody signs the certificates in evidence. So a router that sends evidence replaces each certificate that `operator.pub` lacks by the present one for the same key, if that is listed. This mends the case that first showed the bug with no help from the operator.

**Cost.** After a rotation, blame that is sent whole has each certificate checked that the new key has signed.

**What is left.** `--offline` is the operator's word that the folder is no backup, and nothing can check that. Nor [`--despite-partition`](../fixed/rotation-in-a-partition.md), for what only the routers out of touch hold. If no listed certificate fits, the router forwards without the verdict, though it [neither seals nor answers](../../decisions/up-to-date.md#refused-records).

**Why no rule in the router closes it.** Take two meshes with the same new `operator.pub`, which does not list a certificate of x.

1. In one the operator signed that certificate, and x confessed.
2. In the other a thief signed it, for a key of their own, and made the confession just before the rotation. The correct routers took it in, as the old key was still good.

A wiped router receives the same bytes in both, from any number of correct neighbours. So to believe more than `f` of them, which this page once called sound, would let the retired key convict a correct router. To steer round x would likewise let that key choose routes. Only the operator can tell the two apart, and `tally key keep` is that word.

**Test.** In `test_own_keys.py`, `-k if_a_later_one_is_kept` fails without the second fix. `test_a_wiped_router_does_not_run_without_a_conviction_that_the_rotation_has_left_out` is expected to fail: its convict is now off, and the others have restarted. Those beside it test the first fix, and so does `test_it_keeps_a_certificate_that_only_evidence_holds_for_a_wiped_router` in `test_rotation.py`.

A second reader checked the changed set-up: its assertions are the same, and the earlier case is now a test that passes.

**The argument, checked.** It stands for the conviction: correct neighbours say the same in both meshes, and only the operator knows which it is.
It is weaker about steering. To avoid the convict where there is room, on the word of over `f` neighbours, would blame nobody, and the thief's verdict already steers all others. But that would not give the router the verdict.
A second reader ran the test's case on with the convict started again. The wiped router held the conviction within 2 s, as the convict must show a listed certificate to have a link, and at most 2 of 16,124 packets were missing. So traffic can cross the convict only if the certificate that is left out is another router's, such as a witness's that is off. That was not run.
The expected failure first asserts the alarm, that nothing is sealed, and that `tally` prints nothing and exits with 3.

## Traffic keeps off the convict

The traffic had become a limit with no proof, and the case that was not run is real: the wiped router kept its route through the convict, whose neighbours refuse such packets.
Now a router treats another as drained if more than `f` of its neighbours, or all that it has a session with, have sent it a conviction of that router which it refuses. That blames nobody, and ends with those sessions. It serves a router with an old `operator.pub` too.

The old key of a thief can so steer this router only as it already steers a correct neighbour. A liar that withholds the conviction, and so leaves only `f` senders, is the liar of [empty-pair-votes](empty-pair-votes.md).

**Test.** `ARouterThatCannotCheckAConviction.*` fail without that. They refuse the evidence by an old `operator.pub`, which takes the same path as a gap in the list. It was not played on real routers.

**Cost.** Each refused record is parsed once more, where only a sender's first was.

**A tester** read that, and did not play it. A liar can so have a correct router avoided only while every neighbour with a session lies. That ends at the next review of the map after a correct one has come.
