# Tests that failed now and then

Two runs of the gate each failed in one end-to-end test that passes nearly always. Repeating a test on busy cores seldom shows such a failure. Pausing one router for a moment, at the right step, often does.

| test | rate | cause | at fault |
|---|---|---|---|
| `test_the_loss_in_a_router_that_swallows_large_datagrams_is_not_called_none` | 4 of 56 beside the gate; 3 of 24 after a shaper | [overflow that nobody counted](bugs/overflow-left-out.md) | the product |
| `test_a_link_that_lost_large_datagrams_does_not_come_back_as_drained` | once in the gate; 0 of 24 on busy cores; 4 of 4 after `b` had paused for 0.15 to 0.6 s | below | the test |
| `test_a_router_that_missed_a_pardon_learns_what_it_upholds_though_a_later_one_has_come` | 1 of 32 with pauses | [the tool did not wait](bugs/pardon-not-waited-for.md) | the product |
| `test_an_old_disk_gets_what_it_lacks_and_counts_nothing_twice` | once with pauses; 0 of 24 since | It takes a page that was stored after the last write for a copy of that write. After a restart, the page with the record of the stop can be that one. The test now waits for that page first | the test |
| `test_ping_gets_every_answer` | once with pauses | `ping -c` waits only two round trips for its last answer, with or without `-W`. The test now gives a deadline, and demands that the first 20 answers are those to pings 1 to 20 | the test |

## The link that was never doubted

The test dropped datagrams of over 1,000 bytes, and sent bursts of 20 pings of 1,340 bytes until the link was in doubt. But once a link has given a datagram up it [sends smaller ones](ordinary-hosts.md#a-way-that-loses-large-datagrams).
Those pings then crossed in halves, which passed the filter. So only the first burst could raise the doubt, and it was too short to count as losing datagrams beyond repair.
In all 24 passing runs the far end had closed the session for another reason: "its datagrams were given up in a silence". After a pause of `b` that did not happen, and the link rightly stayed up and carried every later ping.

The test now sends a steady stream of packets of 1,000 bytes, which are never split. It passed 36 of 36 runs, with either router paused for up to 1 s beforehand.
It also waits until the link is up before it kills the router, as an advertisement lists a doubt only then.
