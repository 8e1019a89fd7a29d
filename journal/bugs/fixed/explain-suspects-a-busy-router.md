# explain-suspects-a-busy-router: the operator was told to inspect a healthy router

**State:** fixed.

**How it showed.** In 13 of 248 random runs without attackers, `explain` said of a congested router that its neighbours "do not
bear it out ... Inspect r0", and the guide said to take out its links.

**Cause.** It supposed that a correct router always leaves half of a link to transit. Its own protected customers take more, and
bursts overflow a queue within a second.

**Fix.** If a link was seen full, the reading is now `unclear`: a router's own customers can fill it. If none was, `explain` says
that this is no sign of malice, and advises only to compare drops with the links' true rates. Neither it nor the guide advises to
inspect or drain a router on this reading alone.

**Test.** `tests/e2e/test_hints.py`, the first case, and `Congestion.IsNotDoubtedIfALinkWasFullAsItsOwnCustomersCanFillIt`. The
former fails with only the first fix. `test_congested.py` and three checks of `story_test.cc` demanded `unfounded` of a router
whose link was full. The first now demands `unclear`, and the others have a far end with room.

**Cost.** A dropper that fills its own link with junk is no longer singled out. `explain` still says that the rest is its
customers' packets, or junk.

**Second reader.** The first fix changed words only. The healthy router was still `unfounded`, first in the list, marked "not
borne out" on the page, and the advice said "Suspect it only if ...".
Another took out the rule, and those beside it, and the edited tests caught each. The first case of `test_hints.py` rested on r0
declaring itself in the last seconds of one run, and failed once other changes had shifted that run. It now reads the statuses with
which that run ended, makes the same checks, and fails without the rule. That change has had no second reader.
