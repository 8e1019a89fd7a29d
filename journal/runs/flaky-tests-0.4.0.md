# Tests that failed now and then

Two runs of the gate each failed in one end-to-end test that passes nearly always. Repeating a test on busy cores seldom shows such a failure. Pausing one router for a moment, at the right step, often does.

| test | rate | cause | at fault |
|---|---|---|---|
| `test_the_loss_in_a_router_that_swallows_large_datagrams_is_not_called_none` | 4 of 56 beside the gate; 3 of 24 after a shaper | [overflow that nobody counted](../bugs/fixed/overflow-left-out.md) | the product |
| `test_a_link_that_lost_large_datagrams_does_not_come_back_as_drained` | once in the gate; 0 of 24 on busy cores; 4 of 4 after `b` had paused for 0.15 to 0.6 s | below | the test |
| `test_a_router_that_missed_a_pardon_learns_what_it_upholds_though_a_later_one_has_come` | 1 of 32 with pauses | [the tool did not wait](../bugs/fixed/pardon-not-waited-for.md) | the product |
| `test_they_fail_over_by_a_rule_on_ports_or_tos` | once with pauses | [a queue that stayed too old](../bugs/fixed/stale-queue-stays-stale.md) | the product |
| `test_an_old_disk_gets_what_it_lacks_and_counts_nothing_twice` | once with pauses; 0 of 24 since | It takes a page that was stored after the last write for a copy of that write. After a restart, the page with the record of the stop can be that one. The test now waits for that page first | the test |
| `test_ping_gets_every_answer` | once with pauses | `ping -c` waits only two round trips for its last answer, with or without `-W`. The test now gives a deadline, and demands that the first 20 answers are those to pings 1 to 20 | the test |

## The link that was never doubted

The test dropped datagrams of over 1,000 bytes, and sent bursts of 20 pings of 1,340 bytes until the link was in doubt. But once a link has given a datagram up it [sends smaller ones](../decisions/ordinary-hosts.md#a-way-that-loses-large-datagrams).
Those pings then crossed in halves, which passed the filter. So only the first burst could raise the doubt, and it was too short to count as losing datagrams beyond repair.
In all 24 passing runs the far end had closed the session for another reason: "its datagrams were given up in a silence". After a pause of `b` that did not happen, and the link rightly stayed up and carried every later ping.

The test now sends a steady stream of packets of 1,000 bytes, which are never split. It passed 36 of 36 runs, with either router paused for up to 1 s beforehand.
It also waits until the link is up before it kills the router, as an advertisement lists a doubt only then.

## The search

Both passes ran on four cores that also compiled, so a router often had an eighth of a core. The gate gives each test about one.

| pass | tests | failed |
|---|---|---|
| the files that have changed since 0.3.0, 12 at once | 1,079 | 0 |
| nearly all files, 16 at once. About every 1.5 s one router of each test is paused for 30 to 180 ms, which is under the dead time | 1,319 | 9 |

Three of the nine are in the table above. The other six are unchanged. They look like a plain want of CPU, and were not traced further:

- `test_any_number_of_sources_beyond_a_wire_reach_a_customer_and_none_is_answered_there`, twice, could not send 66,000 packets in 60 s.
- `test_the_table_is_read_again_when_notifications_are_lost` could not add 150,000 routes in 60 s.
- `test_a_flood_costs_its_own_packets_and_no_link` lost over a tenth of its thin flow.
- `test_it_does_so_in_time_even_if_its_socket_holds_seconds_of_its_work`, twice, lost the links of its slow router.

Waits that took over 60% of their limit were logged. All but one wait for a fixed 20 s, mostly for a seal, and took up to 24.5 s of their 30.

## What can still fail the test of the swallowed datagrams

With routers paused for up to 0.9 s during the fault, it failed in 5 runs of 72. `explain` was right in the four that were traced.

- In three, the link before the faulty one failed too. Packets are laid to the first link that failed, so `Hurt` was "Not known".
- In one, the egress dropped 24 packets [as its host's excess](../decisions/egress-drop.md). The test counts those as lost in the mesh.
- In one, the stream's last packet never came. That was not traced.

With pauses of up to 0.18 s the last packet was lost in 1 run of 128: the link fell silent just as the stream ended. A link that has a pace can drop it too.
The test could send until a packet arrives. But that wait is how it found [pace-outlasts-a-fault](../bugs/open/pace-outlasts-a-fault.md), so it stays.

## The dissector

`test_every_datagram_between_routers_is_read_to_its_end` failed once, on one datagram, and not in 40 further captures. That capture was lost, so the cause is inferred.
The dissector looks within a datagram for the header of a next one, as offloads join them. In nine captures, 956 places passed for a first piece but for the type's byte. It now checks the count of pieces and the footer before the cut, which none of those meets.

## An answer just after all routers restart

`test_a_restart_neither_redates_a_conviction_nor_loses_the_convicts_name` failed once in CI. It asked as soon as one router ran, when only three had joined, and demanded status 0. The answer was right, and so was its status of 3, as four must stand behind a 0.
The test still checks that first answer's date and name, and those of each later one until the status is 0.
