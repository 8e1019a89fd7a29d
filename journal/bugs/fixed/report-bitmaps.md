# report-bitmaps: crafted reports took a distant router's core

**State:** fixed.

**How it showed.** 90 Mbit/s of reports whose sets were bitmaps of 0x55 cost a correct router three links away over a core.

**Cause.** Every router on the route built four ranges from each byte, before any tag could be checked.

**Fix.** Routers on the way only skip over the sets (`Report::skim`). The ingress expands them after it has checked the tag, and each note's set after
that note's tag, once for each router. It refuses more ranges than a correct egress writes. A router on the route could still repeat a genuine report
without end, so every report counts against its run's budget, even if it covers no packet.

**Test.** `JunkReports.AreExpandedByNoRouter` and `AReportThatIsRepeatedWithoutEnd` in tests/hostile/junk_control_test.cc fail without the fix, and
count no time. The test that measured real time runs only by hand now (`DISABLED_CostADistantRouter...`). It showed 0.009 cores for reports of 1,400
bytes and 0.055 for those of 84, against 0.038 for plain ones of 84.

**Cost.** While a router on its route floods a run with repeats, genuine reports are refused too. That router could as well withhold them.

**Second reader.** The first fix only refused too many ranges, and reports of 84 bytes still cost 0.21 cores. The rest is the second reader's own fix.
Another reader followed the budget: a report is taken only from the next router of its tagged route, so nobody off that route can spend it. `fuzz_frame` and `fuzz_hostile_neighbor` found nothing in 40 s each, with fresh dice.
