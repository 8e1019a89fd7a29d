# Detection goes first

## The problem

As 640 processes on 32 full cores, the worst attacker of Harrowgate was bypassed in 8.5 s, excluded in 9.8 and named in 12. The
simulator needs 0.2, 0.2 and 1.2. The targets are 0.4, 0.45 and 1.3.

`bench/detection.py RUN` times each step from a run's records. It showed two long ones. Up to 8.2 s passed before any blame was stored, as
ingresses spent their traces on other packets: 23,000 in the run. And a verdict then took 2.6 s to reach the last router.

## Runs of 640 processes

One run each, on 32 cores that other work shared. All three were saturated. Other parts of the router became cheaper between them, so the rows
do not isolate the changes on this page.

| seconds, the worst attacker | blame stored | bypassed | excluded | named | a verdict reaches half; all (medians) | verdicts |
|---|---|---|---|---|---|---|
| before (49e6409a) | 8.2 | 8.5 | 9.8 | 12.0 | 0.37; 2.6 | 19 |
| lone losses, one fsync, a cheaper flood, quick copies (866b8d2a, and two commits on the packet's path) | 1.4 | 1.8 | 3.4 | 5.7 | 0.13; 1.9 | 21 |
| and gathering, and checking only barred routes (c3b16274) | 1.2 | 1.7 | 1.9 | 3.5 | 0.13; 0.8 | 11 |
| that run without its first attack: see the oracle, below | 0.37 | 0.62 | 1.1 | 2.3 | | |

**The targets are not met at that size.** The last routers to obey are always small edge routers, which get about 20 ms of CPU a second on a full machine.

The *cut* below is the six sites on acme's route, with four edge routers each: 72 routers, the colluding pair, and one that alters. As processes on three shared cores at
10,000 packets/s, its last run gave 0.30, 0.32 and 1.21 s. The router from before gave 0.20, 0.57 and 2.6. Runs in between, on a busier machine, were as slow as 0.37, 0.58 and 1.47.

## Each change

| change | what it gains by itself |
|---|---|
| **Lone losses are traced first**, with a pause and rations of their own. A late report or a stall loses a spell of packets; a dropper that hides takes single ones | The wait from a victim's first reported loss to its trace was at most 0.43 s at 640, and 0 once routes with several had their own ration. In a prototype, a dropper on a route of 32 routers lasted 2.4 s, and not 7.5 to 10.5 |
| **Blame is confirmed after one fsync.** It took five and a truncation, to get it out of SQLite's log ([damaged-log](../bugs/fixed/damaged-log.md)). Now a spare copy covers the log until the next other write empties it | 640 stores that each commit one record, on one disk: 0.06 s and 0.16 s of CPU, against 0.21 and 0.40 |
| **An accusation's evidence file waits 2 s** | In the same trial, a file for each store doubled the commits' time. The lab's routers share their files, so it gains less there |
| **A batching daemon relays blame when its disk confirms.** It is abridged once, not sent to a neighbour that has it, not checked again in a finding, and not held in a storm | Only measured with the two rows above: on the cut a verdict reaches half in 0.065 s, against 0.12 |
| **Logging blame walks no map**, if no certificate is missing | That was 4.0 of the 16.5 s of CPU in which 640 simulated routers took 15 verdicts |
| **An accused suspect gets 750 copies at 1,000 a second**, on routes that share no thin link. Most of Harrowgate's links have room for 140 | The cut, simulated in steps of 20 ms, six seeds: the pair is named in 1.24 s (median; worst 1.82), against 1.83 (2.00). Copies grow from 5 to 8 MB |
| **Accusations are gathered** into their conviction | 6 verdicts are flooded, against 18. It costs time: see below |
| **New blame checks only the routes that it bars**, and the tree is searched only when asked for | An ingress whose routes are not barred makes no search. Not timed by itself |
| **Routers on the way check statements only if they contradict** | 21 checks for a trace of 8 routers that finds nothing, against 42. Calculated |
| **`Router::relay` during a long read.** A starved egress took datagrams about as fast as they came, and stayed in one turn for 13 s | The cut on one core: the slowest verdict took 4.5 s to reach all (one run), against 12 and 14 |

**Gathering is a trade.** The conviction now starts at the ingress, after the last answer has come back, and no longer beside the attacker. In steps of 20 ms that names
the pair 0.15 to 0.25 s later. On the cut as processes it made little difference: 1.41 and 1.36 s with it, 1.34 and 1.31 without. We kept it since the full mesh is short of CPU, and a record
costs each router about 1.7 ms. A link whose accusation waits carries other ingresses' traffic for that second.

**The oracle.** In both later runs the first gap of acme was reported after 1.12 s. In the last, its attackers' CPU rose almost threefold as they began, and one stalled. The lab tells an attacker whose packet it holds, and for that it
made a key exchange for every pair of ends. It now opens only packets that can be the victim's. That is a change of the test bed, and earlier versions with an oracle still pay the cost. It came after the runs above.

## Wrong guesses

- **That the lab's niceness makes the tail.** It favours routers without customers threefold. The cut on two cores at 20,000 packets/s was excluded in 1.4 s and named in 4.2. Without the favour that took 9.1 and 10.2 s,
  and with half a share one attacker was not excluded in the 7 s that were left: packets then expire in transit, where nobody can shed.
- **That the disk was cheap.** We took a commit for one fsync until we read the store.
- **That gathered accusations would wait.** At first each was flooded at once, as a finding on its own link.

## Not done

- **640 processes on 12 cores** were not run for this page. That is 53 routers a core, and the limits there are 5 and 15 s. The cut gave these, one run each on shared cores, with nothing sound
  called `lossy` or `unstable`. We suppose that a starved ingress sends few copies, and that they expire.

  | routers a core | packets/s offered | lost | excluded, s | named, s |
  |---|---|---|---|---|
  | 36 | 20,000 | 26% | 1.0 | 4.6 |
  | 72 | 10,000 | 54% | 3.1 | 10.1 |
  | 72 | 15,000 | 64% | 6.0 | one in 20, the pair not by the end |

- **[flood](../bugs/open/flood-at-640.md)** was not run at 640. On the cut each router stores 170 records in 4 s, which fills the cores, and 2.5% is lost.
- **A report is overdue after 0.5 s on any route.** Nine traces in ten are still of such packets. They no longer delay the others.
- **The victim waits for its trace**, which takes about 0.1 s with CPU to spare. To leave at the first gap would let any egress move traffic at will.
- **Control does not overtake data in the socket**, and its arrival does not start a turn.
- **Records are 0.09% of the data** in a run of 45 s. A conviction crosses every link with all its accusations.

## Edited tests

No assertion was changed. The lab's attackers (`testbed/lab/node/compromise.cc`) asked the oracle about every packet. Now they skip those whose two ends are no stream's, unless the attack
names a customer of the background. No such packet could be the victim's, so the same packets are struck, at the same rate.

**A second reader,** by reading only, agrees: a packet of any customer but the background's is a stream's, and has that stream's two ends. Harm is recorded as before.
The edit does spare the attackers CPU, so times from the lab before and after it are not like for like.
The same reader found no way for gathering, or for statements that a router passes on unchecked, to blame a correct router: a finding's grounds are checked again, and it is stored before it leaves.
`tests/sim/planted/announce-before-fsync.patch` had drifted, and put its line outside any function. It and `seal-despite-late-record.patch` now apply exactly; `scripts/planted-bugs` was not run on them.

## Corner cases

Details that [the manual](../../docs/reference/policy.md#test-copies) leaves out, as they stood at `010bce74`.

Once a suspect is convicted, copies go only through those that still stand in an accusation. Only for such a suspect do they cross what is `lossy` or `unstable`.

Each accusation is work for every router, so those that follow the first are *gathered*. An asker whose trace came back with a contradiction sets `follows_up` on those to the same far end for 3 s.
If such a trace accuses a link of a router that is already in an accusation, each router that draws it keeps it in memory for (`f` − 1)/4 s, but at least 1 s, and only then dates, stores and floods it. Meanwhile it counts toward a finding, and the asker
neither traces nor copies over that link. So most routers store only the first accusation and the conviction.

A suspect gets 1,500 after each trouble, at most 250 a second. Once it is in an accusation it first gets 750 more, at 1,000 a second. Copies take at most 30% of a link, so their routes share no thin link if they can help it. Where the ingress's traffic to that egress fills more than the rest of one, a packet stands for a copy of the same length on its own route.

An ingress does this for at most four egresses at once, and 3 minutes for each. One where its own trace found a contradiction goes before one
where it found only an excuse. A router that only observes, or is convicted, sends no copies.
One that has had no route for 6 s gives way to any other. It ends then, unless a suspect that has copies left is in an accusation; and its 3 minutes begin again while the egress is out of reach.

A restart forgets all this. So for each accusation that it finds as it starts, and that is under 10 minutes old, an ingress takes for harmed the routes that were its
shortest before it, or shortest round those of its suspects that are in no accusation, and that cross it. It suspects the same routers, and copies all its customers' packets to those egresses.

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `policy.md`, "Test copies":**

| | |
|---|---|
| they begin | once trouble is placed on a link, or packets arrive forged or reordered. Delay and missing reports only move traffic |
| they go first | through suspects that are in an accusation. The others wait 0.5 s, and then have 1 s even if one of those is convicted |
| they look like | the victim's packets: the same class, rank and length, encrypted afresh, and at most one on a route for each real packet |
| each suspect gets | 1,500 after each trouble, at up to 250 a second. One that is in an accusation first gets 750 at 2,000 a second. What a thin victim has left of those after 2 s is made of any customer's packets to that egress |
| they are limited to | 30% of any link (60% in the first second of an accusation), four egresses at once, and 3 minutes for each |
| they are sent again | every 4 minutes while the old route is `lossy`, so that a dropper's probation does not run out; and after a restart, for accusations under 10 minutes old |

Each accusation is work for every router. So further accusations of a router that is already in one are held for 1 s, or (`f` + 2)/4 s if that is longer, in case they add up to a finding. Most routers then store only the first accusation and the conviction.
