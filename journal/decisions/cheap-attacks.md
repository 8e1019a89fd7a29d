# Cheaper attacks

**The problem.** [The attacks](../runs/where-the-time-goes.md) add five or six cores to a machine that has about as many to spare. The edges then wait for a core, and with them exclusion and naming.

**The result.** Where the mesh rests in 25 cores or fewer, four runs with the journal, control first and the accused first, at a favour of 1.5 or 3, excluded in 0.64 to 1.27 s and named in 1.3 to 1.7. Where it rests in 26 or more, nothing is gained: 1.05 to 1.6 s, and 2.1 to 3.2.
The second and third sittings were all of the latter kind. We do not know whether that was the host, or a compiler profile that the boundary's commits had left further behind.

All runs are of 640 processes on 32 cores of an EPYC of family 25, with a stale profile. Most last 30 s, and give the worst of the four attacks.

## What is in

| change | why | by itself |
|---|---|---|
| [A journal](one-sync.md) ahead of SQLite | two syncs for each router and verdict | a flood reaches half in 96 ms, against 138 |
| A router that batches reads control first, and waits for its disk | it paid for the rest of its turn by waiting, and so did the record | with the next row: 66 ms against 96, and the last router 308 against 428 |
| The accused are tested first, for 0.5 s | the ingress spent 24 of its 60 searches on others, and waited for its core | the pair's first conviction at 0.73 to 1.05 s in five runs, against 1.11 to 1.56 in three |
| Only a testimony's contradiction is checked, and a gathered accusation once | repeated checks | not timed |
| A victim whose packets are copied is not shed | its copies name the attacker | not timed |

**The misrouter's late exclusion** is probably the thin segments' burst. It fell on the attack in the three slowest exclusions of the first sitting (1.10, 1.27 and 1.44 s), two of them the plain dropper's.

**The pair's 1.5 s.** With cores to spare it takes 0.7 s in the simulator. As a process the ingress needs 40 to 80 ms of CPU in that time, for up to 110 searches, its traces and the verdicts. After each turn of 4 to 13 ms it can wait 0.1 to 0.5 s.

## The first sitting

With [switches](cheap-attacks-trials.patch), which apply to 1368e3eba with the journal, and with summaries as they were. The host took nothing. *Lighter* is an early form of the shedding below.

| seed | | cores at rest | excluded, s | named, s | flood: half, 90%, all, ms | shed, not offered, % |
|---|---|---|---|---|---|---|
| 1 | SQLite | 25.2 | 0.98 | 2.32 | 138, 277, 522 | 6.3, 4.2 |
| 1 | the journal, as in all below | 26.3 | 1.10 | 1.99 | 96, 226, 428 | 1.3, 2.9 |
| 1 | control first, as in all below; accused first | 24.8 | 0.64 | 1.67 | 66, 131, 308 | 0.3, 1.2 |
| 1 | lighter; favour 1.5 | 24.3 | 0.77 | 1.99 | 71, 130, 385 | 0, 1.3 |
| 1 | lighter; favour 1; accused first | 23.4 | 1.44 | 3.50 | 85, 142, 270 | 0.2, 1.8 |
| 1 | lighter; slices by weight | 26.3 | 0.94 | 1.53 | 118, 207, 416 | 0.1, 4.6 |
| 1 | lighter; slices; favour 1.5; accused first; fewer searches a poll | 24.6 | 1.27 | 1.36 | 76, 149, 321 | 0.1, 1.8 |
| 2 | lighter still; favour 1.5; accused first | 24.6 | 0.70 | 1.35 | 80, 138, 255 | 0, 1.0 |
| 2 | lighter; favour 1.5; accused first | 23.4 | 0.67 | 1.33 | 82, 144, 287 | 0, 0.6 |

## The later sittings

With lighter shedding, and all that is in. The second lacked the victims' exemption, and the third had SCHED_BATCH.

| sitting | seed | | cores taken | at rest | excluded, s | named, s | shed, not offered, % |
|---|---|---|---|---|---|---|---|
| 2 | 1; 2 | | 0.9; 0.1 | 27.6; 26.4 | 1.16; 1.30 | 2.18; 3.24 | 8.5, 8.5; 2.1, 5.4 |
| 2 | 1; 2 | favour 1.5 | 0.2; 0.1 | 27.1; 27.5 | 1.26; 1.13 | 2.13; 2.30 | 3.2, 5.1; 1.7, 3.6 |
| 3 | 1; 2 | | 0.9; 0.7 | 27.4; 27.4 | 1.60; 1.05 | 3.02; 2.37 | 10.9, 11.9; 5.6, 8.0 |
| 3 | 1; 2 | summaries as they were | 0.2; 0.5 | 28.4; 29.6 | 1.09; 3.89 | 2.82; 5.64 | 4.3, 8.1; 21, 23 |

Two whole runs on seed 73101, in the second sitting, kept every promise and missed their limits. Harrowgate (46 s of steal) excluded in 1.41 s and named in 3.19, with an outage of 4 s, 4.2% lost outside the queues, 0.547% of control and 17,871 packets/s.
`site-lost` (favour 1.5) excluded in 2.52 s and named in 4.14, with an outage of 4 s and 16,852 packets/s. The outages were of attacked streams, and were not traced.

## After stalls

| [run](collapse.md) | | slowest exclusion, s | the last router's first sealed epoch, s after | not sealing |
|---|---|---|---|---|
| half of the cores, paused a third of the time (70109) | lighter | 3.8 | 1.7 | 0 |
| the kick | lighter; favour 1.5 | 17.4 | never | 635 |
| the kick | lighter | 16.4 | never | 630 |
| the kick | shedding and summaries as they were | 23.2 | 40, and 11 for nine in ten | 1 |

No run blamed or excluded anything sound. **The kick does not end in time.** Advertisements go on for 45 s after the pauses though no link fails, perhaps for backlogs of summaries.

## What lost

- **Lighter shedding** ([patch](cheap-attacks-shedding.patch), for the commit that added this page): a lag counts in proportion from 45 to 150 ms, and load returns in 1 s once the long waits end. It is out, as the kick went worse with it.
  That run also had the summaries' turns, so the two are not told apart.
- **A turn for each segment's summaries** ([patch](cheap-attacks-turns.patch), for the commit that added it). All thin segments come due in one half second, 19 to 24 s into the run. With turns the peak was mostly under 60,000 signatures a second, where it was mostly over 64,000, and it came in each interval.
  The later sittings had them. They are out, as the mesh sealed again after [three kicks](../runs/harrowgate-0.4.0.md#the-kick) of four without them, and after none of five with them. We did not find why.
- **The lab's favour stays at 3.** At 1.5 less is lost, but exclusion is no sooner. At 1 the last routers were often transit ones, and one run stalled in the summaries' burst. So no gain here is the lab's.
- **Time slices by weight** made routers wait longer at rest.
- **Delaying thin segments within their interval** was not built: promise 2 has only 0.5 s to spare for them.

## The accused first was taken back

The gate then failed `one-customer` and `long-flows`, each on its own seed, for control traffic. [The patch](cheap-attacks-accused-first.patch) brings the rule back.

| control share, %; the limit is 0.5 | `one-customer` | `long-flows` |
|---|---|---|
| the accused first | 0.549 | 0.540 |
| and the others get back only the time that they were put off, not a whole second | 0.549 | 0.540 |
| all at once | 0.438 | 0.441 |

The victim's ingress sent 19.4 MB of copies, against 4.9. We guessed that the later dismissal of bystanders did that, and the second row refutes it. [The cause](the-kick.md#the-accused-first) was found later.
In those two runs the rule named the attacker after 0.96 and 0.76 s, against 0.68 and 0.97. At 640 processes it had named the pair about 0.4 s sooner, so it is worth tracing.
