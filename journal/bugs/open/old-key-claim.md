# old-key-claim: after a rotation, a liar's bare claim stops the seals and answers of routers behind it

**State:** not reached.
**Known issue:** Once the operator's key has been replaced, a liar can say that it may have an old `operator.pub` and has refused a record. Routers that reach half of their partition only through it then neither seal nor answer, until it is convicted or each gets `tally resume`. It can renew the claim, and is not convicted for it.

**How it showed.** A second reader found it in [the rule for routers behind an old image](stale-site-seals.md#routers-behind-an-old-image-wait). It went into the limits, though it narrows row 18 of the promises.

**Cause.** The claim is the router's own word, and a true one must be heeded.

**To try.** Do not heed a router that has signed under the latest key, or shown a certificate of it.

**Test.** `ARouterThatFeignsAnOldKey.StopsNoSealsByItsBareWord` is expected to fail.
