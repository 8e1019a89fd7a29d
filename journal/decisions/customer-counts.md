# A customer's complaint has an answer

**The problem.** `acme` lost 27% for 8 s on a full link, and 45 s later nothing could say so. The harm book leaves out ordinary overflow, and has no count of what was sent.

## Counting

| where to count what is sent | verdict |
|---|---|
| in a table by customer, as reports settle packets | a line of memory that nothing else touches, and it misses what never leaves. Not built |
| **16 bits in the prefix table's entry, which the lookup has just read** | a list of the entries in use makes taking the counts as cheap as there are active customers |

A loss costs one hash lookup, and a round trip one for each report. On Harrowgate's two-site cut, as 32 processes on two cores of a busy machine, `perf` gave `Customers::count`
0.15% of all CPU, and no other new function over 0.03%. That was one run, with none of the commit before beside it.

The loss of a failure cannot be exact, as the reports on packets that arrived are lost with the route. Of 3,000 or 3,750 packets, in the simulator:

| fault | really lost | `lost` | `unreported` |
|---|---|---|---|
| a full link | 1,154 | 1,154 | 0 |
| the same, with each packet in halves | 1,182 | 1,182 | 0 |
| a dropper | 87 | 87 | 0 |
| the only way is down for 3 s | 641 | 583 | 151 |
| a router dies, and its packets are repeated on a backup | 0 | 0 | 106 |

On real routers, after a restart of the ingress: iperf3 sent 8,461 datagrams and 5,501 arrived; `tally explain` gave 2,960 lost, and the link.

## Loss at the edges

A tester starved an ingress of CPU. Its client lost 48%, and the answer said 0.33%: the rest had overflowed the TUN queue. The manual said that this was not counted, but an answer is read without the manual.

| the drop | now | other ways, all only weighed |
|---|---|---|
| the TUN queue overflows | the device's counter is read with each write of the counts, and told as anybody's | An nftables counter for each customer would say whose, but costs every packet a lookup in the kernel, and each write a dump of 2,000 counters. To share the drops out by what was read is a guess, and wrong just when one customer floods |
| the ingress has not read the host's routes yet, or cannot tell the table | `no_route`, by customer | |
| the egress drops for its host | by source there, which its own `customers` turn into a name; else as anybody's | The report could tell the ingress. But the drop comes after the tick, on another thread, and every report would pay for the field |

The answer also ends with what it cannot know.

## Keeping

Not in the ledger's store: each write there is synced, is read whole at every start, and takes the router's links down if it fails. Not as rows in another database
either: 320 ingresses with up to 2,000 customers each would have made that dear. Each write appends one message to a file, on a thread that only an ingress starts.
An ingress of that cut wrote 88 to 182 kB in the run, which I put at a day or so in 64 MB.

## `tally explain` at 3,200 routers

`bench/explain.py` makes up one router's answers, with real signatures: f = 20, 20 convictions, 500 accusations, 3,000 verdicts without blame and 500 `congested`. Two cores of a busy machine:

| | seconds | verdicts borne out, of 4,020 |
|---|---|---|
| before | 7.1, 6.5, 6.2 | 973 |
| with 2 × 32 + 1 signatures taken, and not 33 | 6.5 | 3,619 |
| and 32 verdicts in one item of a query, and a map without its links | 2.0, 2.5, 1.8, 2.6 | 4,020 |
| and no copy of each harm's route for each verdict, and the faster JSON reader of the NOC's work; at raised priority, as was the first row | 1.5, 1.3, 1.4 | 4,020 |

So the slow answer was also wrong. A router sends two queries a second, and the tool gave up before it had named every verdict. Seven real routers with 2,000 planted
accusations answer in 1.5 to 1.6 s. Runs do not cover `congested`, so with over about 2,000 of those the ration of queries binds again. Nor do they help while most runs differ between routers.

Planting those accusations in one store only, with f = 2, stalled the routers that received them for up to 1.5 s at a time, seven on two busy cores. I did not look into that.

`HarmBook::save` rebuilt 256 messages each second, which was 1.3% of Harrowgate's CPU after the attacks. It now does so only when a count that it shows has changed. The gain was not measured.

## Edited tests

`test_flooded_egress.py` has its firewall in a function, which a new test shares. Nothing in it changed.

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `customers.md`, "Answering a customer's complaint":**

| cause | the packet | its place |
|---|---|---|
| `egress` | arrived, but the egress's host could not keep up or [may not have it](../../docs/install/hosts.md#what-an-egress-refuses). Only the egress knows, so name the customer there too, and ask both. A prefix of its `customers` claims a source only if it lies within the certified prefix, and the host's route into the mesh, by which that source is reached. So name each site, and not an aggregate | the egress |

Two kinds of drop cannot be laid to a customer. The answer gives them by router, and says what the loss would be if all were this customer's:

| in `--json` | the packets |
|---|---|
| `unread` | overflowed the host's TUN queue before the ingress read them. Up to 64 KB of one TCP flow may count as one |
| `undelivered` | were dropped by an egress that has no customer for their source, or as spoofed, or while its firewall was missing. They include what an egress laid to a customer within which the ingress has another that the egress lacks. For an egress that you do not ask, that has lost counts, or that does not have this customer, they include the rest of what it has told the ingress of, which leaves out what its firewall has dropped as spoofed |

**From `customers.md`, "Metrics":**

A round trip is a packet's way to its egress, queues included, and the report's way back. A flow gives one for each 256 packets, or every few seconds once it has had 32.
`other` and the first 255 customers that the router is given have series of their own, which begin at 0. The first 256 egresses that have traffic after a start have theirs too. The rest share the label `*`. `tally explain` knows every customer.
