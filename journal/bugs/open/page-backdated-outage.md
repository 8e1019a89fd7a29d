# page-backdated-outage: one liar can date a neighbour's outage back by days on the page

**State:** partly fixed; the rest was not reached.
**Known issue:** A neighbour can make the page say that a router was down for days before its last start. The row names the neighbour whose word that is.

**How it showed.** It is what [the page's mends](../../decisions/page-operations.md) left. No tester has tried those.

**Cause.** No event of a router goes back beyond its start, so `not_denied_by` keeps the neighbour's date.

**To try.** Take the date that more than `f` neighbours bear out, or else say that it is not known.

**Test.** `test_one_neighbour_cannot_date_a_routers_outage_back_by_days` is expected to fail.
