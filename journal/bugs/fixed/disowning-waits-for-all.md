# disowning-waits-for-all: after a pardon was disowned, one router that was off stopped all sealing

**State:** fixed.

**Found by.** A tester.

**How it showed.** A thief pardoned a convict, which was then switched off. After the rotation and the restarts, all five others stayed `catching_up`.

**Cause.** A router that erases a disowned record gives up its history, and no neighbour can vouch for it. So the mesh ended [as after a power cut](../open/waits-for-the-operator.md).

**Fix.** A store that was whole until then has lost nothing true, so it need not wait for routers that are away. It has its history again once no router that it reaches has refused records for 3 s, which shows that all have restarted. If it has itself been in doubt over refused records, it must reach over half of the mesh. It still numbers its own verdicts anew, and vouches only as after any absence. The Spin model does not cover this rule. To keep the history at once would let it seal beside routers that still hold the forgery.

**Test.** `test_the_mesh_runs_on_when_a_pardon_is_disowned_and_a_router_is_off` in `test_rotation.py`.

**Cost.** A router that restarts again meanwhile has no proof of its store, and needs a neighbour to vouch.

**A second reader.** The changed test is stricter than before: it runs no `resume`, and wants all six routers running.
