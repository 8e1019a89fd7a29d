# Tests that failed now and then

Two runs of the gate each failed in one end-to-end test that passes nearly always. Repeating a test on busy cores seldom shows such a failure. Pausing one router for a moment, at the right step, often does.

| test | rate | cause | at fault |
|---|---|---|---|
| `test_the_loss_in_a_router_that_swallows_large_datagrams_is_not_called_none` | 4 of 56 beside the gate; 3 of 24 after a shaper | [overflow that nobody counted](bugs/overflow-left-out.md) | the product |
| `test_a_link_that_lost_large_datagrams_does_not_come_back_as_drained` | once in the gate; 0 of 24 on busy cores; 4 of 4 after `b` had paused for 0.15 to 0.6 s | below | the test |

## The link that was never doubted

The test dropped datagrams of over 1,000 bytes, and sent bursts of 20 pings of 1,340 bytes until the link was in doubt. But once a link has given a datagram up it [sends smaller ones](ordinary-hosts.md#a-way-that-loses-large-datagrams).
Those pings then crossed in halves, which passed the filter. So only the first burst could raise the doubt, and it was too short to count as losing datagrams beyond repair.
In all 24 passing runs the far end had closed the session for another reason: "its datagrams were given up in a silence". After a pause of `b` that did not happen, and the link rightly stayed up and carried every later ping.

The test now sends a steady stream of packets of 1,000 bytes, which are never split. It passed 36 of 36 runs, with either router paused for up to 1 s beforehand.
It also waits until the link is up before it kills the router, as an advertisement lists a doubt only then.
