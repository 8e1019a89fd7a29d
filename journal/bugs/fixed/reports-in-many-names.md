# reports-in-many-names: junk reports took nearly all of a distant link

**State:** fixed.

**How it showed.** One router sent junk reports in the names of 30 egresses. Customers that needed 42% of a distant link lost 93%. No summary counts
reports, so there was no verdict on it.

**Cause.** A report waited in the line of the egress that it named, which nobody on the way can check.

**Fix.** All reports share one line in a queue. When it is too long, those that came by the busiest way are dropped first, as packets are.

**Test.** `JunkReportsInManyNames` and `JunkReportsByManyWays` in tests/hostile/junk_control_test.cc. Each lost 93% without its fix, and loses under
1% with it.

**Cost.** Beyond their budget, all reports together get only as much of a full link as one ingress.

**Second reader.** The first fix gave reports the line of the neighbour that they came from. Sending the junk by 30 of a hub's neighbours broke that,
with the same 93%. The one line is the second reader's own fix.
Another reader sent 20,000 small junk reports a second, by one way and by 30, into a link of 1 Mbit/s that carried a stream's true reports: no loss, no move and no verdict.
By reading, no route takes `came_by` out of bounds, as it looks back only as far as the report has come.
