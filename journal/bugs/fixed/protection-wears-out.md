# protection-wears-out: a rescued victim is crowded out by other victims

**State:** fixed.

**How it showed.** The acceptance scenario `long-flows`, on its own seed, missed its limit on `settled_loss`: 4.5% against 1%. At `57ebd58` the victim began to lose in the same second, the 65th of 70, and passed with 0.8%.

**Cause.** A queue could not tell the victim of an attacker from the victim of a full link. Without its hub the mesh loses half its packets, so claims only grow, to 4,600, until protected packets alone overfill the victim's way.

**Fix.** A customer that a trace found harmed is *rescued*, and a bit of its run's id says so. Rescued packets have a line of their own, which is weighed against all the others, victims included.
However many claims full links make, it keeps about a fifth of the link, and a third if its own ingress sends nothing else there. No claim is shorter than before, so a dropper gets no victim back.

**Tried.** To claim every customer that loses half: the victim was out for 8 to 44 s. To let a claim for noted loss last only 20 s: that helped in one run, but gives a dropper that pleads overflow its victim back.

**Test.** `long-flows` is a plain acceptance test again. `Queue.ARescuedVictimIsNotCrowdedOutByThoseThatFullLinksHaveMade` and `AClaim.IsARescueOnly...` show the parts.

**Cost.** A victim of a dropper that only ever pleads overflow is protected but not rescued, as nothing tells it from the victim of a full link. Protected runs have 29 bits of serial number.
An older router ignores the bit and sets it at random, which changes only who waits.

**Second reader.** A tester only read this change, and did not run a rescued victim on real processes. The weights bear out the fifth and the third, as long as at most four ingresses have rescued victims on the link.
