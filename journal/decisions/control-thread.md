# The control plane on a thread of its own

**State:** stands, and is the default. It continues [the boundary](the-boundary.md), beside [the worker's table](the-workers-table.md). [The manual](../../docs/reference/planes.md) says what came of it. There is still one worker.

## The problem

The data plane included nothing of the control plane, but the control plane read and called the worker in some 300 places. At 3,200 routers a packet had waited 239 ms behind its work.

| kind of crossing | examples | its one mechanism |
|---|---|---|
| a link's state, read in every poll | up or down, since when, the neighbour's boot | a `Neighbor` keeps it, by events. So it does on one thread too |
| readings that may be a little late | clocks, room in the stream, its bytes, `Overload`, counters | a report, copied before each turn. On one thread it is read in place |
| news | handshake messages, outcomes, damage, misses | the event queue |
| orders | keys, messages, routes, slow-downs | `Remote::tell` |
| answers, and steps that no packet may come between | a trace's lookup, a segment's entries, a new boot id, the status | a hold |

## The design

**A worker never waits for the control plane's work, but the control plane may wait for the worker.** That one asymmetry keeps the tracer and the account as they were: a question is still a call.
It needs no queue that two threads share, either. Commands gather on the control plane's side and run at its next hold, and events are taken over in one.

| chosen | not chosen | why |
|---|---|---|
| a hold | a message and an answer for each question | the tracer and the exchange would need a waiting state for each. With several workers, a lookup can hold them in the packet's order |
| segments are lent in a hold | counts go up as values | a crowded router has millions of entries, and would have them twice, also on one thread. The worker needs their room, and whether they are settled |
| a worker whose lease is out stands still | it closes its links | to its neighbours the router has then paused, for 250 ms less than its control plane. So it loses no link that a slow router keeps, whatever the dead times |
| the lease is the 250 ms of grace for new blame | 1 s | the next router on a route enforces blame only 1 s later, and on a long route sooner |
| a lag of either plane is the router's | two states of overload | a late control plane must not hold its own delay against others, and every such rule reads the one state |
| the control plane runs no timer while the worker is 100 ms late | | the design lacked this. It would judge silence while the answers wait in the socket |
| the control plane ends a session before it opens the next | | rule 4 asks that no news of a session is overtaken. Only the control plane opens one, so it never has to hear of it |
| packets stay on the first thread | | its heap is warm, and it has the allocator's shelves |

## What each change gains and costs

The host had a load of about 45 on 32 cores, so most figures are counts.

| change | gains | costs |
|---|---|---|
| `Neighbor` by events, `Lookup`, lent segments | the control plane includes nothing of the data plane. 39 of 40 random scenarios have the same digest, and seed 36 was not traced | two sites of Harrowgate for 3 s: 11.93 billion instructions for 11.84, and 69.9 million cache misses for 68.8. That includes the moved key exchange and the links' figures |
| a bit for each link that has something to read, counts of links by state, and one time for all handshakes | the functions that walk the links take 88 million instructions and 1.29 million misses in that run. They took 118 and 1.67 before the boundary, and 146 and 2.04 with it. The whole run takes 11.73 billion and 68.7 million, with other changes of the same days | |
| the thread | one TCP flow over three routers, all on four cores with a slow sender: 1.62, 1.64 and 1.71 Gbit/s, against 1.83, 1.57 and 1.70 in turn with the code before the first row. So no gain shows | an idle router takes 2.1 to 2.5% of a core, for 1.4 to 1.8% |
| planes apart | see below | a router agrees on a key with every other, and not only with those that it needs. The map and the verdicts are there three times |

Six sites of Harrowgate in the simulator, with the planes apart: 96 routers at 4,000 packets/s through the attacks, 35 s. Each hold was timed by its thread's processor time, with a patch that is not kept.

| holds | 2.16 million, 12.4 s in all |
|---|---|
| under 64 µs | 99.4% |
| over 512 µs | 124 |
| over 1,024 µs | none |

Attackers were excluded in 0.155 s, against 0.125 s on one thread, and named in 0.64 against 0.66. That is one run of each.
In 200 random scenarios a few holds did pass 1.5 ms, in the account's tick among others. They were not traced.

Three real routers in a row, with `threads: 2`, on seven cores where a compiler ran at idle priority. For 12 s each was asked for its full status every second, and reloaded three times. One run of each, timed with a patch that is not kept.

| load | holds | the longest, in processor time | the worker's turns | it waited over 1 ms | over 2 ms | at most |
|---|---|---|---|---|---|---|
| one TCP flow, 4.9 Gbit/s | 21,368 | 0.54 ms | 123,045 | 9 times | once | 2.2 ms |
| 330,000 packets/s of 64 bytes | 21,329 | 0.64 ms | 170,874 | 9 times | 7 times | 4.2 ms |

Each router had three or four holds of over 0.26 ms, as many as its reloads. So the long waits were not for work: a thread was kept off its core, or was slow to wake. The aim of 2 ms is met by the work, and missed by the wait.

## The planted bugs

`scripts/planted-bugs` has one for each [rule](../../docs/reference/protocol.md#between-the-planes). Each was applied and run by hand, and the script's new kinds of header were not run.

| rule | patch | caught by |
|---|---|---|
| 1 | `log-after-ack` | wrong blame; 6 of 30 random scenarios fail |
| 2 | `lookup-misses-the-queue` | wrong blame in 1 of 30 |
| 3 | `ack-and-drop` | wrong blame; 29 of 30 fail |
| 4 | `close-before-last-counts` | wrong blame; 28 of 30 fail |
| 5 | `any-session-will-do` | a test of two links' ends. It was not tried on random scenarios |
| 6 | `clock-misses-the-barrier` | a scenario of its own, and none of 30 random ones |
| 7 | `late-verdicts` | a scenario of its own: see [the table](the-workers-table.md) |
| 8 | `no-lease` | a test of a hung control plane, whose router becomes `lossy` |

There is no ring yet, so the bugs of rules 2 and 3 stand for one: a queue that the lookup misses, and a drop behind an ACK.

## Random scenarios

| seeds | delay, at most | wrong blame | other failures |
|---|---|---|---|
| 1 to 200 | 50 ms | none | 30, 53, 85, 158 and 184. Of those, 53 and 184 fail on one thread too |
| 1000 to 1239 | 200 ms | none | 1085, 1107, 1153 and 1211 |
| the same | one thread | none | 1153 and 1211 |

In 158 and 1153 the routers seal nothing for the last 20 s. Of nine redraws, 158 fails four apart and one on one thread, and 1153 all nine either way. In the others a stream is out for 4 to 6 s.

1153 and 1211 fail alike at 0d33c3a5, which has none of this work. In 1153 every host reboots and two attackers stay away, which is [the wait for the operator](../bugs/open/waits-for-the-operator.md): with `operator_resumes` it passes, apart too.
In 1211 queues drop 36% of all packets, so it looks like [a starving stream](../bugs/open/starving-streams.md). The others were not traced.

## Checks before it became the default

| check | result |
|---|---|
| `tests/e2e` but for those that run alone, 14 at once on seven cores | 1,706 passed. One failed, in the lab, whose routers have one thread: it had failed before too, and 86e260a6 mends it |
| 222 of those under ThreadSanitizer, with the two under load | all passed, with no report |
| the C++ suite | one failed: `seed-16000599`, where a stream starves for 6 s on its own seed. On 200 others it fails twice, both with this work and without. [The cause is mended](equal-parts.md#newcomers-to-a-thin-link) |
| the ten tests that run alone, and the counted work of `test_work.py` | all passed. The two tests with a slow router, which had each failed once on four shared cores, passed; those failures were never traced |
| 27 tests of real routers and nine random scenarios apart, under AddressSanitizer with Clang | as without it, with no error. In four processes the search for leaks could not run, which was not traced |
| 60 more random scenarios apart, from seed 2000 | none failed |
| `promise-check pauses faults starved twice`, on four cores | 22 rows held, and none broke. They have no attacker, so the rows of blame were not tried |
| `bench/costs.py --sites 5 --seconds 15`, in turn, without the compiler's profile | 2.65, 1.77 and 2.29 cores, against 3.10, 2.77 and 1.89 at 0d33c3a5. The host was busy, so no difference shows |

## A second reading

A second reader followed the eight rules, `came_up_before`, the lock and the keys, and found no way to have a correct router blamed. Three finds are mended:

| find | mend |
|---|---|
| All neighbours shared one cap of 1,024 handshake messages a turn, so a flood in one name crowded out the others' | 256 for each |
| A drain was shown the first 1,024 packets of a turn. Beside a thick flow it could miss a thin one, and read as idle | It is shown one for each pair of neighbours |
| The host's time was as of a turn's start, and the router's as of the worker's. A pause in between read as a wrong clock | Both are as of the latter. No test shows this |

## Wrong guesses

- **That a fair lock is the safe one.** It was handed to the control plane's thread while that slept, so packets waited for the scheduler. With eight tests on four cores, a router took itself for too slow after a pause, and discarded its backlog, in 11 of 24 runs. On one thread it did so in none. The worker offers the lock for 3 µs to a thread that spins, and that made it none of 24.
- **That an ended session is harmless, as a message for it is dropped.** A second reader found that its doubt ends with it, just when the worker has found a rollback. A router could then accuse with its own answer, which needs no sending. The question names its session.
- **That an outdated standing may serve until the next packet asks.** After an egress had come back, a flow's first packet went to the other one, and its second did not. The worker asks as soon as a standing in use is outdated.
- **That the thread had broken a test of prefixes,** which failed 3 times in 28. Under load it fails 5 times in 200 with the thread, and 5 in 200 without this work. Routes follow the map up to 20 ms late, and the test asked for one as soon as the links were up. `Mesh.converge` waits for the routes too.
- **That a router which leaves for a failed disk does so for good.** Its worker never ran again, and 4 of 80 random scenarios showed it.

## Not done

1. **A hold has no bound.** The account's tick takes 256 segments in one, where it took 2,048 or a tenth of all. But a lookup sorts the log, which took 3 ms at a million packets/s. A pardon and a full status walk all segments, and a contradiction is verified and accused in a hold. Nothing was measured at 3,200 routers.
2. Reports, probes and the enforcing of new blame go by the control plane's polls, so they wait for it within the lease.
3. The control plane's lag makes an ingress shed, though that frees no time on its thread.
4. Random scenarios have a delay only with `--queue-delay-ms`. To draw one would redraw the suite's seeds, and their rates must then be recorded.
5. The simulator runs no packet between two holds of one turn. Only the daemon under ThreadSanitizer tries that.
6. Each hold is followed by a whole batch, so on a full router 128 summaries make the control plane wait for 128 batches. The time to name an attacker at full rate was not measured with the thread.
7. A stage's hooks serve both planes, so the lab's routers have one thread. No real attacker has met a router with two.
8. After a pause in the middle of the control plane's turn, an ingress may time packets out and trace them while their reports wait in the socket. What it signs stays true.

## Only on a spare core

At first the thread ran wherever there were two cores. The last check found that three carriers on three cores then moved 10.1 to 11.9 Gbit/s, against 15.5 to 17.1 at 0d33c3a5.
They spin for each other, and the control plane spins for its holds on one of their cores. So it now has a thread only where there are more cores than `threads`.
To take a carrier away instead would have cost a third of that rate too.
