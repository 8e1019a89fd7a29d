# The work of control: idle links, admissions, findings and answers

## The problem

Harrowgate as 640 processes was short of CPU, and its control traffic was 0.66 to 0.77% of its data, against an aim of 0.4%.
The aim here was to halve what is paid by the segment, route and turn. **Neither aim is shown to be met:** on a cut that work fell by about a quarter, and these changes were not timed by themselves at full size.

## Where it went

Seed 2647 as 640 processes, at 010bce74, on a Xeon with AVX-512. Shares of the routers' samples, by symbol.

| % | seconds 4 to 14 | 29 to 39 |
|---|---|---|
| Ed25519's arithmetic | 3.3 | 3.6 |
| polls, and fetching ahead for those of links | 2.9 | 2.7 |
| Protocol Buffers | 1.9 | 2.4 |
| the allocator | 1.8 | 2.3 |
| admissions, offers and feeds | 0.5 | 1.4 |
| reports and loss notes | 1.0 | 1.2 |
| walking trees | 0.5 | 0.9 |
| exchanges | 0.5 | 0.6 |
| accounts | 0.1 | 0.2 |

Three guesses were wrong.

- **That segments are most of it.** A router made 12.4 signatures a second and 11.4 checks, each nearly three times as dear. About 500 routers were `congested`, which explains most of the checks. A settled segment already sleeps.
- **That the allocator takes 1.4 cores.** The benchmark's pattern also matched `std::allocator` in a function's name. It took 0.5.
- **That links are busy.** Of 18,000 directions of links, 8,936 carried under one packet a second. Each was polled 50 times a second, and carried four hellos.

Call stacks on a cut also showed the disk's thread at 3%. Admissions cause a commit each second for as long as they keep coming.

## What was done

| | change | why it is safe |
|---|---|---|
| 1 | Control messages are parsed on the stack, and their fields counted by a table. Exchanges reuse their memory. Admissions are served only if one is owed, and a change no longer copies them all. Feeds and offers use bits | The routers' records of a cut of 64, `erase-alter` and `first-drop` stayed identical |
| 2 | An idle link with a certified capacity sleeps until its next hello, or until it has work | Its queue is brought up to the last poll as it wakes, so it saves up no burst |
| 3 | Hellos come every half dead time, from 250 up to 400 ms | A neighbour with the usual dead time probes only after 500 ms. No deadline changes |
| 4 | While over 64 routers are `congested`, admissions are written and offered every 3 s | No traffic then moves for any, and 32 liars cannot sign so many. Judges get theirs with the plea, and one with an input limit does not wait. **The price:** a further one is shown up to 3 s a hop later, not 1 |
| 5 | A finding of n accusations, from 3 to 8, goes on feeds and on 2 in n of the other links, by lot. The rest get an offer | It is asked for at once, as larger ones were. **The price:** a round trip where the lot fails, and 1/`f` s for each liar that offers it and does not send it |
| 6 | Reports are laid to their segments only while a segment in use has a link down. Usual loads are averaged every 250 ms, not 40 | The rule that needs the former waits 10 s, and may now begin one tick later |

## What it gains

Seven sites as 112 processes on five cores, 15,000 packets/s offered, 35 s, seed 2647. **One run each, far apart in time, on a shared machine,** and the first shed more. So this shows a direction, and no change's own gain.
The second also had the short answers below, which are not in the code. Shares include what each function calls.

| | before | after |
|---|---|---|
| packets/s a router | 10,242 | 14,255 |
| reading control messages, with traces and records, % | 7.0 | 3.6 |
| polling links, less their frames, and fetching ahead for that, % | 3.7 | 2.7 |
| the disk, % | 3.1 | 1.7 |
| the polls of admissions, and of exchanges, % | 1.0; 1.8 | 0.5; 1.8 |
| reports, % | 3.3 | 4.6 |
| all these, % | 19.9 | 14.9 |
| bytes/s of records | 5,283 | 2,891 |
| of hellos and bare receipts | 2,151 | 1,714 |
| of all control | 23,389 | 18,744 |
| the last attacker named after, s | 3.2 | 1.6 |

Fewer than 64 were `congested` there, so step 4 has only its unit test.
`long-flows`, also with the short answers, had 0.32 to 0.46% of control on 13 seeds, and one missed its limit of settled loss, at 0.010. `honest-storm` held on three.

## Short answers: built, and left out

A third of an answer repeats its opening: that one's hash, and the counts of a direction that lost nothing. In a patch, which [large meshes now have](short-forms.md), those do not travel,
and the end that opened restores the signed bytes. So evidence and `tally-verify` stay as they are.

A summary took 190 bytes in place of 212 in the runs above. The small case of [starved-summaries](../bugs/fixed/starved-summaries.md), recorded with 25 false exclusions, gave 0 to 2 on seven seeds; with 1,024 segments, 11 to 16.

But `seed-2461363603` and `soak-18` then failed on their own seeds, each with a stream out for 6 s, and the first still did after later changes. On 16 other seeds they failed once and never, and before all these changes never.
That looks like a new draw of [starving-streams](../bugs/open/starving-streams.md), but the cause was not traced, so the patch is not in.

## Not built

- **Checking an admission only when something rests on it.** Something always does. A router shows each to the operator and passes it on, and a forged one with a later end would displace the true one.
  To take the word of `f` + 1 neighbours needs that many, which thin maps lack. Summaries are already checked only for an accusation, which is sound at any size, as the ends' tag shows who wrote them.
- **One signature for many summaries.** Signing is about 1% of the CPU, and [the hash tree](control-traffic.md) adds a third to their bytes.
- **One exchange for segments that begin alike.** Only the opening's first hops can be shared, and every checker would need a new format.
- **Fewer reports.** Most are owed after 6 s or 256 packets, and those are the times in which a swallowed route is noticed. Tighter fields would save about 7 of 48 bytes, by estimate.
- **A cache before the allocator,** whose blocks come back cold. To replace `operator new` would blind the test that counts allocations.

## What is left

The whole map in the simulator, seed 2647, 40 s with `batch_ms: 20`, before these changes, had 0.55% of control: reports 0.16, summaries 0.13, records 0.08, copies 0.06, hellos 0.035 and admissions 0.03.
By estimate these changes take off 0.05 to 0.07, and the scenario's full 75 s about 0.05 more. The rest follows the number of routes, since a segment costs about 1 kB in 20 s however thin it is.

**A second reader** found the older cases of `feeds_test.cc` and the names in `chain.cc` unchanged. On plain routers with mixed dead times, 772 lone round trips over sleeping links took 7.4 ms at most, through a renewal of keys, and a failover onto such links lost nothing.
