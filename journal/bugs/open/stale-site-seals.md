# stale-site-seals: running routers that missed a rotation seal without a verdict that they refuse

**State:** partly fixed; the rest was tried and failed.
**Known issue:** If the operator's old key was lost, running routers that still have the old `operator.pub`, can check the certificates of at most `f` routers that have the new one, have a running neighbour that lacks the newer verdicts too, and are joined to the rest of the mesh through at most `f` routers raise an alarm, but seal without verdicts that rest on the new key. So do the routers behind them. `tally` there says that its answer may be behind.

**How it showed.** It is the limit of the fix for [old-image-misses-convictions](../fixed/old-image-misses-convictions.md), and was found in writing that.

**Cause.** Such routers receive just what they would if those `f` had forged the record.

**Tried.** Any router waited while it heard under half of its partition: [the patch](stale-site-seals.patch). A running site of three then sealed nothing. But so did six correct routers of a ring of eight, for as long as two liars forged records, in the random run of seed 41; and eight in the pinned `seed-5002561`.

**A fix to try.** At a rotation the old key could sign the new one, and routers could show that to their neighbours as a reason to wait. No liar could forge it.

**Test.** `ARunningSiteWithAnOldOperatorsKey.*` is expected to fail with one link to the mesh, and holds with two. `ARunningSiteBehindAnOldImage.*` was expected to fail too.

**Fix.** After a rotation the folder signs nothing until every router has signed that it has the new key, or the operator gives `--despite-partition`. So no verdict rests on a key that a running router lacks.
That needs no old key, which the fix above does. And `tally` in such a site lacks [a quorum](../../decisions/most-of-the-mesh.md) that agrees, and exits with 3. See `test_confirmations.py`.

**Why the rest was called impossible.** Once the operator has overruled that, or an image from before the rotation is back, the site gets the bytes that `f` forgers could send it. If it waited, they could stop any site's seals. A signature of the old key cannot be had when that key is lost.

**The argument, tried.** **The proof holds only for a rotation whose old key is lost, so this stays a known issue.** Wherever that key is at hand, the "fix to try" above gives an old image a reason to wait that no `f` routers can forge.

## The old key signs its retirement

At a rotation the old key, if it is at hand, signs a `Retirement`, and `operator.pub` carries that. Routers show it to their neighbours as a session opens, and one whose own key has signed it passes it on (`router/retirements.h`).
Such a router knows that its file is out of date, and so puts no refusal down to a liar: it waits as soon as it refuses a verdict, or one is refused on its way there.

| weighed | why not |
|---|---|
| wait on the retirement alone | Routers take the new file one at a time, so each rotation would stop the seals of all that have yet to get it |
| name the successor, and believe what that signs | A thief of the old key could name his own, and the operator's signatures would then be the ones that are refused |
| name the successor, and wait only for records that it has signed | It needs the chain of all later keys, and a liar with a certificate of the new key can make such a record anyway |

A thief of the key in use can sign a retirement, and with a liar's forgery make routers wait. It changes no key and no ledger, and he could cut them off in any case, by replacing their keys. The next rotation ends it.

**Test.** `ARetirement.*`: the site with one link waits, through restarts, until it has the latest key; a retirement alone costs no epoch; a liar cannot use it against routers with the latest key; and a thief's only makes them wait.
`test_confirmations.py -k lack_the_new_key` has real routers, and `test_operators_key.py -k retirement` the command.

**Cost.** A line of `operator.pub` for each rotation, which older releases and their `tally-verify` refuse. For each, a message and a verification in every new session. `tally key rotate` asks for the old passphrase, and goes on without it.
While the new file is being handed out, a liar can make the routers that lack it wait until they have it.

**What is left.** With a lost key the proof above holds, and `ARunningSiteWithAnOldOperatorsKey` stays an expected failure. The same goes for rotations by earlier releases.
Routers with a later key behind an old image gained nothing from it: the retirement is public, so a liar can show it and claim to refuse records, and they would wait for ever.
The old image would have to pass on the records that it refuses, for them to judge. That was not tried: it would relay what it has not stored, and be charged for a liar's forgeries.

**A tester** rotated on three real routers, at a terminal: with a passphrase, without one, and with a lost key. The guide's way back to 0.3.0 worked, and so did the way forward again.
But one wrong old passphrase costs the retirement, with no second try. Ctrl-C does nothing at that prompt, so Ctrl-C and Enter rotate the key too. To refuse a wrong passphrase that was typed, unless it is empty, would mend both.

## Routers behind an old image wait

A router that refuses records says in its advertisement whether it may have an old key: it has no history, or has been shown its key's retirement. Such a router waits itself.
Those who hear under half of their partition for its refusals cannot know what they lack, and wait with it, if their `operator.pub` shows that there has been a rotation. Their alarm names it.

| weighed | why not |
|---|---|
| Wait behind any router that refuses | That is the patch above: a forger would stop all behind a correct router, in any mesh |
| Wait behind one that says that it is waiting | Two such routers would keep each other waiting |
| The old image passes on what it refuses | It would give liars no new power, but must hold and relay any amount that it cannot check. Not built |

**Test.** `ARunningSiteBehindAnOldImage.*`, `ARetirement.MakesThoseWait…` and `ARunningSiteBehindAnEmptyDisk.*`.

**Cost.** It trades a wrong seal for a wait, and the wait can be a liar's doing. Once a mesh has had a rotation, liars that lie on every way from some routers to half of the mesh can stop those routers' seals and answers, until `tally resume` is given to each, and again with each new claim.
Forwarding and exclusion go on. Such liars could always cut those routers off, or withhold verdicts from them without a word. Nothing changes while no record is refused.

**A second reader** found that the manual says what the code does. But a liar has only to claim that it may have an old key, so after a rotation two of them can do to a ring what sank the patch above.
That narrows frozen promise 18, that a router with a neighbour goes on sealing. At the time of that reading a convicted liar could do it too, and no test or attacker made the claim.
A convicted router's claim no longer counts, and a conviction ends a wait that rested on it alone: `ARouterThatFeignsAnOldKey.*`. Against a liar that is not convicted, promise 18 stays narrowed.

**What is left** is the lost key, where a running router gets the very bytes that a forger could send it. To wait there would let liars do the same in every mesh.

## More than `f` routers tell of the rotation

**That argument was wrong too.** The site gets more than the record: it gets the advertisements of the whole mesh, and `f` liars cannot forge those of `f` + 1 routers.
So each router advertises how many keys its `operator.pub` has retired. One that hears a higher number from more than `f` routers of its partition knows that its file is old, and goes on as if it had been shown a retirement.

**Test.** `ARunningSiteWithAnOldOperatorsKey.SealsNothingWithoutWhatItRefuses` was the expected failure, and holds. `LearnsOfARotation…` has the rest reload, and then restarts routers. `ARetirement.IsNotProvenByTheWordOfFRouters` has a liar make the claim.

**Cost.** Three bytes in an advertisement, once a key has been retired, and one advertisement from each router at a rotation. As with a retirement, a liar can make the routers that lack the new file wait until they have it.

**What is left.** The site checks an advertisement by its certificate. If it has heard at most `f` such routers before the rest were certified by the new key, or has restarted since, it has no proof: `SealsNothingEitherIfTheRestHaveNewCertificates` is expected to fail.
No fix can exist where those routers have new keys of their own too. Where they have not, they could show their old certificates, which was not built.

## A map that ends at the gate

**Tried.** [A router also waits if it hears under half of the mesh and lacks certificates](stale-site-seals-map.patch). The expected failure then holds, and so do the other tests of old keys. Unlike the first patch, this gives a liar nothing against routers whose map is whole.
But it was played against a site that restarts behind a cut, with a liar at its gate: one forged record stopped all three routers' seals, in a mesh that had never had a rotation. And by reading, a site that has run on behind a cut keeps its old map, and still seals wrongly. So it would add a bug and close none, and was not kept.

**Weighed.** To check an advertisement by the certificate that the site already has would serve that running site. But only the router at the gate would learn of the rotation, as it relays nothing that it cannot check.
