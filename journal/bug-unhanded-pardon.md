# unhanded-pardon: a pardon that no router has makes a sound conviction look void

**State:** open.
**Known issue:** While the operator's folder holds a pardon that was signed but refused or never handed over, `tally` shows the convictions that it would lift as `unproven`, though every router enforces them.

**How it showed.** Seen by a tester, and again in another's case. `tally pardon --file` rightly refused a pardon. `tally show exclusions` then said of a conviction in force: "the operator has signed a pardon that voids its evidence. Do not act on their word."

**Cause.** Pardons are also read from the key's folder, so that [liars cannot withhold one](bug-liar-withholds-the-pardon.md). Nothing there says whether it was handed over.

**Tried.** Not yet attempted. A lead: if more than `f` of the routers asked hold the conviction and lack the pardon, a correct one does, and `tally` should say that the pardon is still to be handed over.

**Test.** `test_a_pardon_that_no_router_has_casts_no_doubt_on_another_conviction`, in `tests/e2e/test_pardons.py`, is expected to fail.
