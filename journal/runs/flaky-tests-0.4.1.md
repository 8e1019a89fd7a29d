# Tests that failed now and then, after 0.4.0

All ran on three cores of a machine with a load of 70 to 160, four to fourteen at once. *With pauses* means that [one router of each test](../../tests/e2e/pauses.py) was stopped for 30 to 180 ms about every 1.5 s. No run is left out, but twelve in which a print that was added for tracing failed.

## The counts, before any mend

| test | failed, on busy cores | and with pauses | cause | at fault |
|---|---|---|---|---|
| the forecast, with 2.5 points | 5 of 30 | | [It passed only by luck](strict-again.md#the-forecast) | both |
| `test_a_flood_costs_its_own_packets_and_no_link` | 0 of 7 | 5 of 26 | In two the thin flow lost over a tenth: [pause-drops-thin-flows](../bugs/fixed/pause-drops-thin-flows.md) and [pause-throttles-a-hub](../bugs/fixed/pause-throttles-a-hub.md). In three a link was lost: [see below](#a-firewall-that-holds-a-core) | the product; the rig |
| `test_it_does_so_in_time_even_if_its_socket_holds_seconds_of_its_work` | 1 of 26 | 3 of 14 | In three the slow router fell silent: [see below](#what-can-still-fail). In one, a link between two other routers was lost | the product; the rig |
| `test_a_transit_router_that_is_sent_more_than_it_can_carry...`, which the gate runs alone | 2 of 12 | 0 of 6 | A link between two other routers was lost | the rig |
| `test_so_do_the_answers_of_the_daemons_own_port` | 0 of 6 | 2 of 7; with more pauses, 11 of 20 | [repairs-empty-the-queue](../bugs/open/repairs-empty-the-queue.md) | the product |
| `test_the_table_is_read_again_when_notifications_are_lost` | 2 of 6 | 3 of 6 | `ip` did not add 150,000 routes in 60 s, while the router was stopped. That takes 3.3 s of CPU, and took 17 s beside twelve busy loops. Whether it also waited for the kernel's lock was not measured | the host |
| `test_for_a_hundred_flows_over_equal_paths_it_agrees_with_captures` | 0 of 6 | 1 of 13 | **Not traced.** The capture never showed one packet, though no router missed it | |
| `test_any_number_of_sources_beyond_a_wire...` | 0 of 7 | 0 of 6 | | |
| `test_the_loss_in_a_router_that_swallows_large_datagrams...` | 0 of 6 | 0 of 6 | | |
| `test_every_datagram_between_routers_is_read_to_its_end` | 0 of 6 | 0 of 6 | | |
| `[spoiled]` of the full disks | 0 of 6 | 0 of 6 | | |
| `seed-16000599`, in the simulator | 0 of 200 seeds | | | |

Six runs cannot show a failure that comes once in fifty. One pass over about 1,200 tests with pauses had four failures, which are in the table. Another over 500, without pauses, had none of this kind.

Not tried: `AnIngressThatMakesEveryEgressAskAboutIt`, the search for leaks, and the rows of `promise-check` that break now and then.

## A firewall that holds a core

Six failures lost a link between routers that were neither slow nor paused, and two meshes did so within 0.1 s of each other. A loop on each core that only slept was kept waiting for 0.3 to 0.4 s, once for each test that began.

The tests that slow a host load 20,000 or 30,000 firewall rules, and the kernel does that without giving up its core. So **any** test's router that waited for that core fell silent for longer than its dead time. That these stalls caused those six is inferred: the loops ran later.

`Host.lengthen` now loads the same rules 500 at a time. In 50 runs of those tests since, no loop waited for 0.15 s, and no such link was lost. The flood's test passed in 34 of 34 runs since its two bugs were fixed, twelve of them with pauses.

## Signers that hold a map in part

`test_an_answer_names_its_signers_and_their_time` failed once in the gate, as `tally show links` named three signers "in part". The test restarts x, whose links are then down for 0.3 s, and the news that they are up takes some 20 ms to reach all.
A router that signs after it has that news no longer holds that they are down. So the answer was true, and the test had asked too soon.

Over 45 such restarts, 2 of 618 questions that were put before every router had all links up got that answer, both at 0.3 s. None of the 203 later ones did.
The test now waits for those links, and demands what it did before. A second reader found it right, and as strict: no limit or assertion changed, the wait fails if a link stays down, and the restart is only how the test plants its verdict. It passed ten times of ten on busy cores.

## What can still fail

`test_it_does_so_in_time_even_if...` failed in 1 of 20 runs after that mend, with no pause: its slow router fell silent 0.4 s into the flood. That is what [repeated-floods](../bugs/open/repeated-floods.md) leaves: a router that gets under half of a core needs longer than the dead time to send one train. The test is unchanged.

## Rows 125 to 141

[The third list](../../testbed/promises/THIRD-LIST.md) was played once on f5a8072e, with `--light`, three meshes at a time, and f5a8072e as `--old` too. Every play finished, and `--doctor` showed that each of the 17 checks notices a falsehood.

| row | broke | cause |
|---|---|---|
| 18, 131 | in every play; in `blackout` | [seal-gaps](../bugs/open/seal-gaps.md), and in `blackout` [waits-for-the-operator](../bugs/open/waits-for-the-operator.md) |
| 21 | in `stalls` | The ingress sheds while its control thread stalls, [as before](last-check-0.4.0-outside.md#what-broke) |
| 136 | in `floods`: acme lost 6 packets | Probably the ingress's `early_drop`, of which it counted 13. A second play lost none |

Read critically, these checks could pass with nothing to judge, and no longer can:

| row | had passed | now |
|---|---|---|
| 129, 130 | a command that always exits with 3 | in a calm mesh it must answer |
| 132 | every seal of `drains`, which it took for an upgrade | judges them |
| 133, 136, 139 | if no journal was spoiled, a flood had ended early, or there was nothing to keep | each is the rig's fault, and broken |
| 135 | with no control thread to stop | likewise |
| 140 | any counts after going back | they are right, or the status is 3 |
