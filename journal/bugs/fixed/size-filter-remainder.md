# size-filter-remainder: a router that got only very small datagrams sealed without the others' verdicts

**State:** fixed.

**How it showed.** Found by a second reader of [verdicts-behind-a-size-filter](verdicts-behind-a-size-filter.md), which admitted it and called it a partition. In the simulator, filters of 300, 500 and 600 bytes each split the epochs from the conviction on. One of 700 did not.

**Cause.** The smallest chunk of the control stream had 600 bytes and a header. Greetings and hellos are smaller, so the link kept coming up.

**Fix.** While a link doubts large datagrams, a chunk has 192 bytes, and its datagram is no larger than a greeting. So a wire that opens a session passes records too. One that passes less is cut.

**Test.** `ARouterThatGetsHellosButNoChunkOfRecords.SealsNothingThatTheOthersDoNot`, behind filters of 260 to 600 bytes.

**Cost.** Meanwhile the control stream carries about 10 KB in a round trip, where it was 36. As before, the first record behind a new filter takes over 5 s of the 6 to 7 before its seal. That has split no epoch.

A second reader found the edited test as strict as before.
