# endless-reports: a faulty egress could make its ingress read all pending packets for each small report

**State:** fixed.

**How it showed.** It was suspected from reading. In a test, all of 1,000 reports that covered 9,999 pending packets and skipped the first were read in full.

**Cause.** Settled packets leave the list only from its front, so one unsettled packet keeps the rest there. To remove one from the front also moved all the others.

**Fix.** Each packet that is sent lets reports cover four more, and a run that is in debt refuses reports (`over_budget`). True reports cover each packet once. Only a router on the route can spend the budget, and it could withhold the reports anyway.
A refused report settles nothing, so its packets count as missing. The list is now a deque.

**Test.** `EndlessReports.ThatSkipTheFirstPacketAreReadOnlyAFewTimes` fails without the fix. `ThatAreTrueAreNeverRefused` guards the other side.

**Cost.** About 600 bytes for each run in use.

**Second reader.** Looked for work that the budget does not pay for: the sets of a report and of its notes must lie within what it covers, and that is charged. A report reaches the ingress only along its route, so no other router can spend the budget. This was by reading, and found nothing.
