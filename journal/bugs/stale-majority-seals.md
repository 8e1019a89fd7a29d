# stale-majority-seals: most of a mesh, with an old operator.pub, seals without a verdict that it refuses

**State:** not reached.
**Known issue:** If at least half of a partition lacks the latest `operator.pub` or lies behind routers that do, and at most `f` routers join it to the rest, it raises an alarm but seals without verdicts that rest on the new key.

**How it showed.** It is the limit of the fix for [old-image-misses-convictions](old-image-misses-convictions.md), and was found in writing that.

**Cause.** Such routers receive just what they would if those `f` had forged the record. To wait would let one liar stop every seal of the mesh.

**A fix to try.** At a rotation the old key could sign the new one, and routers could show that to their neighbours. It would be believed only as a reason to wait.

**Test.** `MostOfAMeshWithAnOldOperatorsKey.*` is expected to fail with one link between the two parts, and holds with two.
