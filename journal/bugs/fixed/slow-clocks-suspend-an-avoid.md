# slow-clocks-suspend-an-avoid: an `avoid` in force was dropped when all hosts booted in the past

**State:** fixed.

**How it showed.** A tester ordered an `avoid` for a day, and booted every host ten minutes behind. No router listed it, and it could not be given again. The programs of a01601c2 keep it.

**Cause.** The fix of [old-avoid-comes-back](old-avoid-comes-back.md) suspended every order whose date is ahead, and not only those that had ended.

**Fix.** A router stores that an order has begun, until it sees it end. While the date of such an `avoid` is ahead, it is obeyed for its whole length from the router's start.

**Test.** `AnOrderToAvoid.IsObeyedForItsLengthAgainWhenAllBootInThePastBeforeItsEnd` failed before the fix.

**Cost.** Such a mesh cannot know how much of the order was left, so it obeys it for longer than was meant.
