# link-verdict-finds-no-slot: a verdict on a link that found no slot was forgotten

**State:** fixed.

**How it showed.** A tester filled a hub's slots with 32 `unstable` links. A transit neighbour then crashed three times, and its link got no verdict, not even when the slots were free again.

**Cause.** Only verdicts on segments queued. Those on links, and those for flooding, were offered to the ledger once.

**Fix.** Every verdict goes through the penalty and the hold-off's queue. And each link has [a slot of its own](flapping-links-shield-a-dropper.md).

**Test.** `AHoldoff.KeepsAVerdictOnALinkUntilItHasASlot`.

**Cost.** A neighbour that floods again now begins its probation again, as for any other offence.

**A second reader** saw the tests of the last fix fail without it. The edited tests of the hold-off first fill the link's slot, and then demand what they did. By reading, a liar gains one slot, and one relay in 30 s, for each link that the operator has certified.
