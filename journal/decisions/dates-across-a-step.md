# Dates across a step

**The problem.** When [the mesh steps](knowing-the-time.md), whatever was dated by the wrong time keeps that date. A tester found orders that [could not be undone](../bugs/fixed/step-back-locks-an-avoid.md) or [were not obeyed](../bugs/fixed/wiped-router-ignores-an-avoid.md),
and probations that [ended early](../bugs/fixed/restart-at-a-step-ends-probation.md) or [seemed an hour longer](../bugs/fixed/step-back-inflates-time-left.md).

**Chosen.** A date is kept with the [shift](packet-time.md) under which it was written, and then has two readings: as written, and moved by the steps since. The second is true if the clock ran on from the date to the step.
The first is true if the step only undid a later boot with a wrong clock. A reading that lies ahead is false. If both are possible, what protects traffic goes by the later, and what promises "at least" by the earlier. `Clock::readings_of` is that rule.

Declarations sign their shift, and the book of probations stores it. The operator may sign without a router at hand, so an order has none. Each router moves its date at the step, and stores the move.
It is sure of the move if it saw the order arrive new, or end, and [its time has changed with its shift](../bugs/fixed/shift-ends-an-avoid.md). It sends the move with the order, for routers that were not there.

Nobody signs that move. More than `f` neighbours, or all, must agree on it, with one exception: one is enough for an order that is dated ahead, and that the router could not take at all without. That ends no `avoid` in force, unless [it would have without the steps](../bugs/fixed/cut-off-routers-miss-an-undo.md).
`ALiar.ChangesNoAvoidByAMoveNorEndsItWithAnOrderThatIsDatedAhead` guards that.
So a liar that holds such an order of the operator's, unreplaced, can choose when it runs at routers that lack it. Before, it could have it run at its date. It can also tell a router with an empty disk that such an order has ended, and is believed unless more than `f` neighbours say otherwise.

| option | why not |
|---|---|
| Date orders and probations in packet time | A boot with a wrong clock breaks packet time for good, while mesh time is mended |
| Move every date at every step | The same: what was dated before that boot was right |
| Rank orders by their moved dates | A router cannot tell an old order that is played again an hour later from a new one. So the rank is signed, and nothing moves it |
| Keep the last rank in the key folder | A second copy of the folder would have all its orders refused |

**Leads that were no bugs.**

- After a step back, routers can log `superseded` for a conviction that they date back. By reading, it names an epoch that they skipped for that record, as skipped epochs count as spent. No seal is wrong.
- A `tallyd` that a tester relinked at `-O1` with LTO looped in `without_needless`. Reading found nothing undefined there. It was not traced.
