# A second reading of the control thread, and of the changes that landed with it

A second reader, who wrote none of it, read the product's changes from 0d33c3a5 to b65c9484, and a draft of several workers.
The reader showed only the first find by a run. All else comes from reading: no sanitizer, model or real router was run.

## Found

No way was found to have a correct router accused, or to lose a verdict.

| where | the case | the fix |
|---|---|---|
| [a pardoned router's strikes](../decisions/patient-attackers.md#a-busy-segment-after-a-pardon) | **It broke promise 2.** The router withheld four openings of five, so that a span grew to 15 s, and reset a link before the fifth. Each span then counted as one lost packet. It altered every packet for 30 s, and got no verdict | Mended in 67ed918a, with that run as its test: only a single interval has the allowance |
| [the control thread](../decisions/control-thread.md) | The host's clock was read as of a turn's start, and compared with the worker's later time. A pause in between looked like a wrong clock | Mended in e8a2c890 |
| the same | All neighbours shared one cap on greetings, so one could crowd out the others' handshakes | The same |
| the same | A drain saw only the first 1,024 packets of a turn, so a busy flow could hide a thin one | The same |
| the same | The manual said that no packet waits for a signature check. Summaries are signed, and contradictions verified, in a hold | The manual is mended |
| the same | Each hold is followed by a whole batch, so on a full router 128 summaries wait for 128 batches. The time to name an attacker there is not measured | Open |
| the same | After a pause within a control turn, the ingress's timers run at the worker's new time while reports wait in the socket. It may trace packets that have arrived. Every statement stays true | Open |
| [probes](../bugs/fixed/probes-name-a-hop-that-was-left.md) | Ports that move to a box that drops everything, and sends no ICMP, confirm their old path | No trace can tell that from a fault of the old hop. It is now said, in 990ef512 |
| several workers, in the draft | **A deadlock.** The control plane is late, and one worker's lease runs out. Another fills its ring to that one, and stops with some lease left. It then counts as stalled, so the first is never renewed | Its author then showed it with a test, and mended it. The draft is not in the product |

## Read, and found sound

| what | what was checked |
|---|---|
| [the eight rules](../../docs/reference/protocol.md#between-the-planes) | A lookup is one hold. So are a summary's check, its counts, its signature and the accusation. Before a step, the closing of all sessions reaches the worker ahead of the new clock and boot id. A message for an ended session cannot close a later one. Every change of the excluded set reaches the table |
| `Neighbor::came_up_before` | It mends [the earlier find](second-reading-planes.md): a session that the worker has ended reads as unchecked |
| the threads | The lock loses no waking, and the worker waits for no other lock while it has that one. The lease bounds the events, and the copy of a stream has a bound. A control plane that hangs, in a hold or not, stops all ACKs |
| naming's shorter search | A router that lies in one segment can be exchanged for any suspect beside it, so no explanation is lost |
| returning sites, and offers | Liars can make a site look dark only if all its links end at them, and that is a penalty and no bar. A feigned restart slows only the liar's own news |
| advertised backlogs | The sender's spell outlasts any wait that its receiver would confirm, so a thin link keeps its excuse |
| the word of over `f` routers for a rotation | The claim that counts is no higher than some correct router's, so liars cannot hold up a router with the latest file |
| spare copies of the journal's blame | They are written in place and awaited before the journal's sync. 0.3.0 reads them, and stops before the padding |
| several workers | A lookup and a new boot id empty the rings first, and an interval is closed only when all have closed it |

## The edited tests

No test that passed became an expected failure.

| test | judged |
|---|---|
| the data plane's cap | **Looser.** One cap of 12,500 lines had counted `dataplane/` and `boundary/`. They have 13,215 now, and caps of 12,500 and 3,200 |
| `Mesh.converge()` | As strict. It only waits for one more condition |
| `test_probes.py` | As strict. It has a third round, and the figures that follow from that |
| `stale-site-seals` | Stricter. The old case is an assertion, and a narrower one is expected to fail |
| `forgetting_test.cc`, `framing_test.cc`, `up_to_date_test.cc`, `dropper.py` | As strict. Every scenario and assertion lives on |
| `bench/link_repair.py`, which is now a patch | It checked nothing |

## Not read

The prefixes, resends and steering behind the worker's table were only skimmed. The planted bugs were not applied. Of several workers, the sockets, the device's queues and the kernel's routes were not read.
