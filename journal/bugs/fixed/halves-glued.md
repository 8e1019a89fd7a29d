# halves-glued: two copies of one half were joined into a packet

**State:** fixed.

**How it showed.** Given the first half of a split packet twice, `Halves::join` returned it doubled, and the second half was then lost. In a router that took [a replay that the egress missed](replay-without-room.md).

**Cause.** It did not remember which half was waiting.

**Fix.** It does, and ignores the same half again.

**Test.** `AnEgress.JoinsNoHalfToItsDouble`. The same case, run on the code before the fix, returned the doubled half.

**Cost.** None.

**Second reader.** By reading only: a repeated second half is ignored like a first, and a half that comes again after the join is refused earlier, as a duplicate.
