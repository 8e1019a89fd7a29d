# Who was hurt

## The problem

An operator's trial found `tally explain` wrong in both directions.

- In a run of 640 processes an attacker altered 10 packets of one customer. `explain` listed 1,133 dropped packets of 676 customers.
- A router's host dropped its datagrams of over 900 bytes, and iperf3 lost 429 packets. `explain` said "acme: none".

The counts came from the inquest's cases, which exist to decide what to trace and whom to suspect. That gave four faults.

1. When a marker drew no report, every waiting packet counted as dropped. Against an attacker that blocks reports, 21 lost packets were told as 1,112.
2. A case was confirmed by any verdict on its route, and then all its customers were laid to every verdict on that route.
3. A packet on a route whose link had failed, or that was barred, was settled without a count. So was what a queue owned up to.
4. An overdue report made an entry with no packets. That entry was the "none".

## The design

`audit/harm_counts` keeps its own counts, by route, customer and cause, and nothing reads them but the book. Each count has the *places* that were shown for that very customer: where a trace of one of its packets ended,
the link that failed, or the queue that noted it. Packets without a report are counted apart. `cli/incident/hurt` lays a count to a verdict only if its place lies within the verdict, and for blame only if a contradiction showed the place.
It costs a look-up for each packet that is lost, and nothing for one that arrives.

| option | why not |
|---|---|
| Only count unreported packets apart | That mends fault 1. But a crowded mesh also has true losses without a note, on any route through a hub |
| Place the whole route by any trace on it (argued) | It finds more victims of a dropper of everyone's packets, but one stray loss on the victim's route names a bystander |
| Let silence place a loss (argued) | A router that is short of CPU is silent too. A liar that withholds the answer is placed by the accusation instead, which holds the digest of the stamp |
| Count all drops that queues note (argued) | That is 1% of all packets, on nearly every route. Only protected customers' are counted, since only there is a note no excuse |
| Lay a queue's drops to any verdict on its router (built first) | An `unstable` link was charged with 43 packets of ordinary overflow at its ends. They now count only for `lossy` and `congested`, under their own name |
| Count a packet only when its run settles it (built first) | A run with under 32 packets waiting may never be settled, so `explain` allowed for 185 packets where 217 were lost. What waits on a barred route is now counted after 1.5 s, and on one with another verdict when its run closes |

## Figures

Simulated: GEANT's 40 routers, 200 customers, 3% congestion loss, 1% wire loss, and an attacker on 2% of one customer's packets. The truth is `harm.jsonl`. A *bystander* is a customer that is called hurt and is not in that file.
The two versions do not give the same run for a seed, since they write to the simulated disk at other times. With those writes left out, six attacks gave the same events at every router, byte for byte, with and without this change.

| attack, on seeds 2 and 3 | bystanders before | after | victims named nowhere, before | after |
|---|---|---|---|---|
| drops and lies | 25, 1 | 0, 0 | 0, 0 | 0, 0 |
| alters | 0, 10 | 0, 0 | 0, 0 | 0, 0 |
| misroutes | 3, 1 | 0, 0 | 0, 0 | 0, 0 |
| pleads the wire; or is silent | 0, 0 | 0, 0 | 0, 0 | 0, 0 |
| two in a row | 0, 2 | 0, 1 | 0, 0 | 0, 0 |
| drops everyone's (12 victims) | 0, 0 | 0, 0 | 7, 4 | 0, 0 |
| resets its link | 0, 0 | 7, 36 | 1, 1 | 0, 0 |

The one bystander of the pair lost a packet that the attacker's queue owned up to, and is told so, under `lossy`. Those of the reset were reported missing on the link that failed: the attacker's record leaves out what its resets lose.
Of the 12 victims of the last attacker but one, 4 are called hurt, and the rest are told apart. The silent attacker's 21 packets are now "22 dropped, and up to 1,011 more on which no report came".

On 14 real routers, the host that drops large datagrams cost iperf3 409 packets, and `explain` allowed for up to 636. The run of 640 processes was not repeated.

## What cannot be known

- The egress traces a forgery by itself. On a congested route it may have no early report in hand, and the route is barred before the next is due. The ingress then has only unreported packets, and `explain` says "Not known".
  An earlier report would mend that, but would also change when traffic moves.
- A contradiction places a loss only to within `k` - 1 routers. Two convicts at the two ends of its link both get its victim, and each story names the other.
- A report that comes after the ingress has given up is ignored, so its packets stay unknown.

## Edited tests

| test | demanded | demands |
|---|---|---|
| `Story.OfAConvictionListsOnlyTransitHarmWorstFirst`, `Story.OfALinkListsHarmInBothDirectionsAndNoOther` | these customers, in this order, for counts with no place | the same, for counts that are placed at every router of their route. So the route alone still decides |
| `test_a_router_tells_of_harm_on_its_own_routes_only` | only the liar's own route | the same. Both of its made-up counts now claim a place |
| the test in `test_weighed_words.py` of a liar that answers in another's name | no harm | no harm, tied or untied, although the count claims a place |

## A second reader

**The edited tests** are as strict as they were. Each made-up count now claims a place, which is the harder case for a test that demands that it be left out.

**On 11 real routers**, against `harm.jsonl` and the streams' own counts: a dropper, an alterer, a duplicator and a replacer, with and without congestion, two attackers on one route, and an ingress that crashed at the first verdict or some seconds later.
No bystander was called hurt. A few seconds after a verdict the bounds were exact where the attacker took all of a stream: "3 dropped, and up to 31 more" for 34, and "2 altered, and up to 17 more" for 19. Three answers were wrong, and are mended in `cli/incident/hurt`:

| case | it said | it says |
|---|---|---|
| `chicago` is convicted 8 s after `kansas-city`, two hops away, for another customer's packet | that it had also hurt the other's victim. It would have for a day | Damage whose trace ended at another verdict's routers, and not at these, is `Not tied`. If it fits both, the other is named |
| `explain` 0.1 to 2 s after a verdict | "acme: 3 packets dropped.", with no doubt, where 34 were | That ingresses are still counting, for 5 s after blame and 25 s after another verdict |
| The only ingress crashes at the verdict, with its disk kept | that no ingress reports damage, where 23 packets were dropped | "Not known", and which routers restarted in the ten minutes after |

The first mend has a price: of two that collude, the dropper's victim is `Not tied` if the contradiction lies beyond its blamed accomplice. If only the accomplice is blamed, it is said to have hurt that victim.
A black hole's worst victims are still only under `Unknown`: of 1,709 packets, 9 were tied to it. Also found: [run-shows-no-full-link](../bugs/fixed/run-shows-no-full-link.md).

By reading, a packet that arrives costs nothing more. A lost one costs two look-ups in ordered maps, and a third if its count is new.

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `answers.md`, "Who was hurt":**

A trace speaks for its customer's losses on that route back to the last pause of 5 s, so an earlier cut's are not `Hurt`. What was lost when a link between other routers failed is left out.
Not counted are what a full queue owned up to before its customer was [protected](../../docs/operate/monitoring.md#full-links) or had met other harm on that route, and the last packets of a route that fell idle 20 s before any verdict on it.
A packet that was overtaken counts as missing. Each ingress keeps its 256 worst counts for a day, and `explain` warns of one that has so many.
The counts grow for a few seconds after a verdict, and an ingress that restarts just then loses its own. `Hurt` says so when either applies, and names the routers of any other verdict that the same damage fits.
