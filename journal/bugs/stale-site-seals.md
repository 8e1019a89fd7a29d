# stale-site-seals: running routers that missed a rotation seal without a verdict that they refuse

**State:** partly fixed; the rest was not reached.
**Known issue:** If routers run with an old `operator.pub`, because the operator did not wait for them or they came back from an old image, have a running neighbour that lacks the newer verdicts too, and are joined to the rest of the mesh through at most `f` routers, they raise an alarm, but they and those behind them seal without verdicts that rest on the new key; so do two running neighbours behind such a router that waits. `tally` there says that its answer may be behind.

**How it showed.** It is the limit of the fix for [old-image-misses-convictions](old-image-misses-convictions.md), and was found in writing that.

**Cause.** Such routers receive just what they would if those `f` had forged the record.

**Tried.** Any router waited while it heard under half of its partition: [the patch](stale-site-seals.patch). A running site of three then sealed nothing. But so did six correct routers of a ring of eight, for as long as two liars forged records, in the random run of seed 41; and eight in the pinned `seed-5002561`.

**A fix to try.** At a rotation the old key could sign the new one, and routers could show that to their neighbours as a reason to wait. No liar could forge it.

**Test.** `ARunningSiteWithAnOldOperatorsKey.*` is expected to fail with one link to the mesh, and holds with two. `ARunningSiteBehindAnOldImage.*` is expected to fail too.

**Fix.** After a rotation the folder signs nothing until every router has signed that it has the new key, or the operator gives `--despite-partition`. So no verdict rests on a key that a running router lacks.
That needs no old key, which the fix above does. And `tally` in such a site lacks [a quorum](../most-of-the-mesh.md) that agrees, and exits with 3. See `test_confirmations.py`.

**Why the rest was called impossible.** Once the operator has overruled that, or an image from before the rotation is back, the site gets the bytes that `f` forgers could send it. If it waited, they could stop any site's seals. A signature of the old key cannot be had when that key is lost.

**The argument, tried.** **The proof holds only for a rotation whose old key is lost, so this stays a known issue.** Wherever that key is at hand, the "fix to try" above gives an old image a reason to wait that no `f` routers can forge. It was not built.
