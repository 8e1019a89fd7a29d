# alterers-undo-each-other: two attackers of the test bed delivered a packet intact

**State:** fixed.

**How it showed.** In a tester's sweep of plain attacks, two neighbours altered every packet. The run counted the harm, and failed because nothing was excluded. But each packet had arrived intact.

**Cause.** The test bed's `alter` traded two words of the payload, so the second attacker traded them back. The routers were right.

**Fix.** It moves 1 from one word to the other, always the same way. Checksums still hold.

**Test.** `AnAttacker.NeverRestoresWhatAnotherHasRewritten`, which fails without the fix.

**Cost.** None in the routers. Altered packets have other bytes, so a simulated run with an alterer may take another course.
