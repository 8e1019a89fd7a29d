# size-filter-remainder: a router that gets only very small datagrams seals without the others' verdicts

**State:** not reached.
**Known issue:** If all of a router's wires pass hellos but drop datagrams of over about 600 bytes, it misses new verdicts and seals other sets than the rest of the mesh.

**How it showed.** [verdicts-behind-a-size-filter](verdicts-behind-a-size-filter.md) admitted it, and called it a partition. In the simulator, filters of 300, 500 and 600 bytes each split the epochs from the conviction on. One of 700 did not.

**Cause.** The smallest chunk of the control stream has 600 bytes and a header. Hellos are smaller, so the link keeps coming up.

**Test.** `ARouterThatGetsHellosButNoChunkOfRecords.SealsNothingThatTheOthersDoNot` is expected to fail. Behind a wider filter the first record takes over 5 s of the 6 to 7 before its seal. That has split no epoch, and has no test.
