# early-stamps: one router got correct routers called `lossy`, at will

**State:** fixed.

**How it showed.** A router made up six routers before itself, and stamped junk about 3 s ahead. After 84 s, 21 to 46 exclusions held no attacker, and some were of whole routers.

**Cause.** The deadline stops growing at the eighth router. A stamp that is just within it at one correct router is beyond it at the next, if that one's clock is behind. The account allowed for this only with old packets.

**First fix.** Early packets are allowed for too, as far as packets on long routes are missing. Summaries count those in a new field, `on_long_routes`.

**Test.** `ARouterThatSendsStampsFromThreeSecondsAhead`: 46 false exclusions on seed 1 without the fix, and none on three seeds with it.

**Its cost.** A few bytes in a summary, and the new allowance below. If a far end leaves the field out, that reads as "all missing", so the allowance is then not capped by it, and no false debit follows.

**Second reader.** Found no way to a false verdict, and two covers for a dropper with an accomplice upstream. Early junk that arrives covers as many lost packets on long routes. And early junk that the judge's own queue drops is excused
twice, as overflow and as early, so it covers a victim on a *short* route too. The fix opened both for early stamps. It stays, since they take two routers and the framing took one.
The second cover is mended: what the judge's own queue dropped on long routes is taken off the allowance (`IsNotCoveredByEarlyJunkThatOverflowsItsJudgesQueue`).

**What that left.** `IsNotCoveredByEarlyJunk` failed. Counts cannot mend it. Some correct router must drop what is too early, so one faulty ingress can make a sound segment lose any number of such packets,
and in a count one that arrives is as good as the victim's. A count of early arrivals only moves the edge to where the two ends' clocks disagree on what is early. It takes the packets' fingerprints.

A tester read that mend, and found no false debit in it: what the judge's own queue dropped is taken off what is owed too, so a sound segment's shortfall is still allowed for. It was not played on real routers.
A prototype that infers the least loss from [the filters](alter-unsummed.md) passed that test, but not with junk that also overflows the judge's queue. It rests on a sample, was not tried for false debits, and was not kept.

**Tried again.** [A deadline that is spread over the whole route](../../decisions/long-routes.md#the-known-issues-of-routes-over-eight-routers-stay) brought a verdict, but let one faulty ingress frame sound segments of a route of 32. It was not kept.

**Fix.** The wrong guess was that some correct router must drop what is too early. A packet is now [dated where its segment begins](../../decisions/dates.md), and none does. The allowance and `on_long_routes` are deleted, and `IsNotCoveredByEarlyJunk` holds.

**Cost.** That of [dates](../../decisions/dates.md#cost).
