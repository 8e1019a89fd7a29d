# What control traffic is made of, and what a segment costs

## The problem

As 640 processes, Harrowgate's control traffic was 1.1 to 1.2% of its data. The first version had 0.27%, the limit is 0.5% and the aim 0.4%.
Nothing said what it was made of. Now each router counts it by kind, and `bench/control.py RUN` prints that for any run.

At `c3b16274`, with [feeds](thin-flooding.md) and shared detours, one run of 640 processes gave this for a router and second. It carried about 17,000 packets/s,
and was shorter than the scenario's 75 s, so records and admissions weigh more than they would.

| kind | count | bytes | of data |
|---|---|---|---|
| reports | 283 | 13,567 | 0.23% |
| summaries | 36 | 7,841 | 0.13% |
| records | 5 | 5,188 | 0.09% |
| admissions and their offers | 15 | 2,785 | 0.05% |
| hellos and bare receipts | 69 | 2,448 | 0.04% |
| headers of the control stream | 44 | 2,077 | 0.04% |
| all else | | 3,479 | 0.06% |
| all | | 37,385 | 0.64% |

## A wrong guess: that signatures are a tenth of the CPU

libsodium had 11% of the samples at rest. But 5.6% was SipHash, for packets. Ed25519 had 5%, and 2.4% at the end of the run.
A router signs 15 summaries a second, which at 20 µs each is 0.2 of 32 cores. Most of the rest must be checks of flooded news.

## One signature for many summaries: built, and it lost

An exchange must cross its own segment: the proof that correct ends never contradict each other rests on that, and so do the notes of overflow.
So summaries part on the way, and each must still be evidence by itself at the far end. [The patch](control-traffic-hash-tree.patch), on `f3e7cdff`, signs the root of a hash tree
over half a second's summaries, and each carries its path. Hashes of 16 bytes need a salt, as a peer chooses a part of each answer, and could prepare a collision.

128 routers at 2,000 packets/s, 45 s, simulated, one seed:

| for a router and second | signatures | bytes of summaries | each |
|---|---|---|---|
| a signature for each summary | 7.2 | 3,192 | 182 |
| one for each link | 2.2 | 4,158 | 240 |
| one for up to 16, on any links | 1.1 | 4,512 | 258 |

At 640 processes the last would save about 0.16 cores, which is 1% of the aim of 16. It would add 0.05% of control, which is an eighth of that aim.
And every outside checker would have to learn a new format. The patch does not teach `tally-verify` that format.

Two more ways were not built:

- **One message for all segments with the same first three routers.** By our estimate 2.3 would share one, which saves a third of the summaries' bytes: 0.04% of data.
  It changes the evidence, the relays' budgets and the Spin model. It is the next step if summaries must shrink.
- **No signature on an answer that agrees with its opening.** A liar can always agree, so no evidence would be lost, and it saves a seventh of the bytes and half of the signing.
  But the method says that both ends sign. To leave openings unsigned too was tried earlier, and attackers were then never bypassed.

## Sleeping segments

Each segment had its account kept twice a second, with six look-ups in the map. `Topology::edge`, `Exchange::due` and the account's own functions had 1.5 to 2.1% of the CPU,
though others call the first too.

Now `tally/agenda` holds the time of each segment's next turn. An idle one sleeps until its next interval can be opened, or until it can be forgotten if all is settled.
A busy one asks the map only when that has changed. A segment that carries one probe has about a dozen turns in place of 120. The gain in CPU was not measured by itself.

- A sleeper's entries age only for the time in which its links are known to have been up. Forgotten sooner, they would be answered with zeros, and a sound segment would get a debit.
- One with a debit, an open question, or packets to settle behind a link that is down does not sleep. Or a link that is down at each waking would put off the opening for ever.
- The price: when a router is accused, its idle thin segments are opened up to 5 s later than before.

## Reports

We took them for reports of loss. But a router passed on 275 a second while its queues dropped 33 packets, and 316 while they dropped 148.
So most are periodic: an ingress has some 300 runs of 20 packets/s, and each was reported on every 3 s.

| option | |
|---|---|
| a label for each link in place of the route | Not built. It saves about 11 of 48 bytes, and needs state at every relay |
| owe a report only from 128 packets, not 32 | Not built. A run of 10 packets/s that is swallowed whole would be missed after 13 s, not 3.7 |
| two intervals for ordinary runs, from 256 routers on | Chosen |

Losses, alterations and delays are still reported at once, and runs of over 85 packets/s, protected runs and expedited runs as often as before.
The price: an attacker that swallows a thin run whole, or its reports too, is noticed after 6.5 s, not 3.5. And an ingress hears less often how loaded the links of thin routes are.

| the first 13 s of `harrowgate`, simulated, one seed | reports/s | their bytes | all control | lost |
|---|---|---|---|---|
| one interval | 244 | 11,623 | 0.386% | 0.94% |
| two | 194 | 9,413 | 0.354% | 0.94% |

We had expected twice that gain. In 256 routers at 6,000 packets/s with two attacks, reports fell only by a tenth. That run also lost 1.5% in place of 0.8%,
but its second attacker was another router, so it shows no cause. The rule has not been compared at full size under attack.

## What is left

- A finding has 2 kB, and goes to nearly every neighbour at once. On feeds it would save 0.04%, but liars could then delay naming.
- A report has about 17 bytes of notes and losses, most of them notes of load, each with its own tag.
- Control messages never share a datagram with packets, which costs their headers and a system call's work.
