# absent-router-backdates-a-pardon: a router that was stopped dated a pardon by its signing

**State:** fixed.

**How it showed.** A tester handed a pardon over 40 s after it was signed, while one router was stopped. That router said that the conviction had ended 35 s before it did. If the pardon was signed just before the attack, it told of no conviction at all.

**Cause.** What a router finds as it catches up is dated by its epoch, and a pardon's epoch is its signing. Blame that seemed to have begun just after its pardon was then taken never to have been in force.

**Fix.** A pardon that is sent whole carries the sender's date for it. A router that is catching up takes that, if it lies between the signing and now. Whatever the sender says, the pardon is never dated before blame that it ends here.

**Test.** `APardonThatIsSignedOffline.*` and `AConvictionThatEnds.IsNotHiddenByALiarThatDatesThePardonBeforeIt` fail without the fix.

**Cost.** 14 bytes with such a pardon. A neighbour that runs 0.4.0 sends no date, and a liar may choose one within those bounds.

**A tester** ran the script again on real routers, and it holds. A pardon with its date also crossed a mesh that was half 0.4.0.
