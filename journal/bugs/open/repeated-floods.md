# repeated-floods: flood after flood fails a slow router's sound links

**State:** partly fixed; the rest was tried and failed.
**Known issue:** A very slow transit router that also gets under half of a core, and is sent many times what it can carry, can still lose a sound link, and have it called `unstable` or its segments `lossy`: in about one of six runs with seven floods each, and seldom in a single flood. Nobody is blamed.

**How it showed.** The router of [sudden-flood](../fixed/sudden-flood.md) was flooded for 3 s in every 8, seven times, with 1,000 small packets a second going the other way, on crowded cores.
In five runs its link failed 2 to 6 times, once at the first flood. Segments became `lossy` too. Now and then a single flood did the same.

**Cause.** The limit overshot what the router can carry, and was lifted between floods. So backlog after backlog was discarded, beyond the sender's ration of write-offs.
And the portion that is sent on at once grew while the router discarded, so that it later fell silent over one.

**Fix.** [Seven small changes](../../decisions/backpressure.md#flood-after-flood). Chiefly, a router that has had to discard keeps a limit near its measured rate.

**Test.** `test_it_does_so_for_flood_after_flood_with_traffic_the_other_way` in `test_threads.py` has lost its mark, and runs alone. `test_it_does_so_even_with_four_such_rows_on_one_core` is expected to fail: all four rows were harmed, in both runs. `ABacklogThatWasDiscarded` has the rules.

**Cost.** After a discard the limit rises by only a tenth each second, for up to a minute, even if the rate was measured in a stall. A full socket has every neighbour give up what has no receipt.

**What is left.** A quiet neighbour's datagrams are lost in the full socket, and it sometimes gives them up. [To tell it only once the socket has room](backpressure-bystanders-later.patch) harmed 2 rows of 12, which is no gain.
And no wish can help a router that needs longer than the dead time to send the first train.

**A second reader.** The old test kept its floods and its limit, but now has quiet cores, which is easier. It was expected to fail, and the crowded case still is, in the new test. So nothing is hidden, as long as both stay.

**One verdict, traced.** The verdict was true. A second reader ran the test's four rows on one core, on release 0.3.0, and read each router's counters about once a second. All four had `unstable` links, and one got `lossy:b:slow:z`, from z, for "too many of its packets are not confirmed".
That came 7 s into the cycle of the fifth flood. In the 6 s around that flood z put 877 packets on its link to the slow router, which passed 724 on to b: 17% were lost. Since the start it was 1,110 of 7,440. The other way, z got 345 of the 2,654 that b sent. What the senders' own queues dropped is in none of these figures.
