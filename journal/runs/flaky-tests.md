# Tests that failed now and then

Three tests and four rows of `promise-check` had each failed rarely, with no record kept. We repeated them on two crowded cores, with the programs of a01601c2 unless it says otherwise, and stopped their processes at random.

## The dashboard: the test was wrong

| runs | failed |
|---|---|
| as it was | 0 of 17 |
| as it was, without the test before it | 1 of 1 |
| later programs, with routers and Prometheus stopped for 0.2 to 2 s, about every 3 s | 1 of 7 |
| the same, with the test mended | 0 of 23 |

The test read the panel once all six routers had been scraped for 3 s. Prometheus's own data of the failure showed why that is too little. A router that has stalled answers the scrape, but rightly names no verdict until it has caught up, so most routers did not hold the conviction.
The test still asserts once, but within four seconds in which all six named the verdict at every scrape, and the rules ran. It also begins its own attack now.

## The sudden flood: an open bug

It passed 32 cases of 32, and 17 of 18 with all routers stopped together for 0.4 s. The failure came 0.4 s into the flood: the slow router "fell silent".
We then gave that router a quarter of a core, and captured what it sent in seven floods. Its longest silence toward the sender was 118 to 204 ms, of a dead time of 250, and in six it began in the flood's first quarter of a second. In each it was sending 30 to 85 datagrams the other way, at a millisecond of CPU each.

So that is the remainder of [repeated-floods](../bugs/open/repeated-floods.md): nothing leaves for one neighbour while trains leave for another. No limit can help, as the router does not yet know that it is slow. The test is right, and is unchanged.
A fix would send hellos between the batches of a slow send. That was not tried: it calls into the router from within a send, where a receipt must not leave before its packets are logged.

## `[spoiled]` of the full disks: not found

| runs | failed |
|---|---|
| as it was | 0 of 114 |
| with routers stopped for 0.2 s in the mean, about every 0.3 s | 0 of 86 |
| with 65 s before the kill | 0 of 1 |
| only the start on a full disk, each time with other random bytes in every file | 0 of 400 |

By reading, the test hid one way to fail. Any error of `shred`, as at a folder in `state_dir`, was ignored, and the disk was then not filled. We never saw that happen. Each step is now checked, and so is that the disk is full.

## FRR's floating route

`test_a_route_of_frr_to_the_same_prefix_wins_even_a_floating_one` failed in 2 of 24 runs on a crowded machine. It kept no reference to its FRR, so Python removed the folder with zebra's socket as soon as staticd had made its own, at times before staticd had connected. With a reference, 156 of 156 runs passed.

## Rows of `promise-check`

| row | play | broke | found |
|---|---|---|---|
| 21 | `firewall` | 1 of 2 | A bug: [last-link-opens-the-holes](../bugs/fixed/last-link-opens-the-holes.md). Earlier breaks at other seconds may have other causes |
| 36 | `clocks` | 0 of 2 | Nothing. [clock-links](../bugs/open/clock-links.md) would explain its rate |
| 62 | `peak` | 2 of 2, on far too few cores | Both times only streams to z lost packets. Once z logged that it was short of CPU, and then lost its counters in a planned crash. The other time, with no fault and no event, the heaviest stream lost 274 packets in a row, sent within 4 ms, and two other heavy ones to that egress lost five. That looks like the egress's own dropping when it is late, but is not proven. The play now asks for the drops at its end too |
| 98 | `failover` | 0 of 1 | Nothing |

## The edited tests

**Second reader.** Both are as strict, by reading. The dashboard's test still asserts once on the panel's own query. What it waits for is the routers' raw metric, so a wrong panel fails it, and so does a router that never names the verdict. The full disk's test now also demands that the disk is full, and spoils files in folders too.
