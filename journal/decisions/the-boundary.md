# The boundary between the data plane and the control plane

**State:** this page has the first part: the data plane includes nothing of the control plane. [The worker's table](the-workers-table.md) and [the control thread](control-thread.md) have taken its next steps, and replace `questions.h` and `delayed_queues.h`.

## The problem

All of a router's work takes turns in one state machine, which limits it to about three cores. And a packet could run anything:
at 6ca0de75 `forwarder.h` pulled in 148 of the core's 200 headers, and in one run 432 of 3,334 path searches began inside a customer's packet.
The one thread is also an unwritten part of the proof that no correct router is blamed. A careless split accuses correct routers.

## The design

A *worker* forwards by a table that it cannot write. It takes commands and gives events. All that crosses is in `src/core/boundary`.

| file | holds |
|---|---|
| `table.h`, `map.h`, `verdicts.h` | the map and the verdicts in force, read-only. `Topology` and `ExcludedSet` derive from them and alone write them. They have no search, record or secret key |
| `commands.h` | `OpenSession`, `RenewKeys`, `Send`, `Probe`. The first three name their session |
| `events.h`, `outcomes.h` | handshake messages, closed links, misrouted and surplus packets, silences, use of what is drained, and what reports have settled |
| `questions.h` | **what is left to do:** all that a worker still asks and waits for |

On the control plane's side, a `link::Neighbor` has each link's handshake, and a `forward::Supervisor` serves the forwarder.
On one thread the table is the control plane's own objects and a queue is a virtual call, so nothing is copied.

### The rules that replace the one thread

| | rule | without it | in Spin | in the code |
|---|---|---|---|---|
| 1 | A worker logs a packet before its ACK leaves | two correct neighbours contradict each other | `lookup.pml` | yes |
| 2 | A lookup enters at the incoming link's worker, and follows the packets through the ring. The last worker reads "lost" and "held" in one step | a packet in a ring is signed as passed on | `lookup.pml` | by the one thread |
| 3 | A full ring drops nothing: the datagram stays untaken | likewise | `lookup.pml` | there is no ring |
| 4 | A worker closes an interval itself, after its last counts **and after the news of any session that began before**. Control signs or relays only what all workers have closed | more comes out than went in | `boundary.pml` | by the one thread |
| 5 | Each message names its session, both ways. A worker drops a `Send` for one that has ended. **The worker dates a session,** as it goes on with the old one until it has the keys | a summary crosses a session that was not checked | `boundary.pml` | for `Send` |
| 6 | Slews, steps and new boot ids apply at a barrier, with empty rings | the proof allows one clock | no | by the one thread |
| 7 | The table holds only what is on disk, and reaches the workers well within the 250 ms of grace | a router refuses what another has passed | no | by the one thread; the simulator can delay it |
| 8 | The table has a lease. If control does not renew it, workers close their links | a hung router forwards on, answers no summary, and is `lossy` | no | by the one thread |

**The design lacked the parts in bold.** With rules 4 and 5 as first written, Spin found this in 24 steps. A signs "sent 0", and B's worker passes that up.
A restarts, opens a new session and sends a packet of the same interval. B's control plane hears that the interval is closed, but not yet of the new session,
and relays. C answers "arrived 1". So a worker's events of these kinds need one queue, in order.
The two models have 14 planted bugs, and each is caught.

## What is done

No step is meant to change behaviour.

| step | includes that point up from the data plane |
|---|---|
| after the move | 28 |
| the map and the verdicts lie below it | 13 |
| the handshake, control messages and the ledger are out of reach | 5 |
| the forwarder has events, commands and questions | 0 |

Handlers also return their rejection. The reader used to compare the router's counters before and after a call, so with two threads another's bad datagram could have closed a sound link.
One case differs: a forged rival of an advertisement that waited for its certificate is no longer laid to whoever sent that certificate.

The digests of 120 random scenarios are the same before the first step and after the last.
One of them (seed 2) takes 1.896 billion instructions in place of 1.883, without the compiler's profile: 0.7% more. So the boundary is not yet free.
The likely causes are about nine virtual calls for each packet at its ingress, and a search for the `Neighbor` at each message. Nothing was timed.

### Late tables and late events

With `tally sim fuzz --queue-delay-ms N`, a worker has its own copy of the table. Each copy, and each packet event, waits for a random time of up to N ms (`router/delayed_queues.h`).
Link events, commands, outcomes and questions do not wait yet. Seeds 1 to 80, of which 53 fails without any delay too:

| N | runs with wrong blame | other runs that fail |
|---|---|---|
| 20 | 0 | none |
| 200 | 0 | 4 lose one to four packets in their first second |
| 3,000 | 0 | 13 lose packets in their first second, 2 are out for 6 s, and 1 calls a sound link `unstable` |

The early losses were not traced. Probably the simulator begins the traffic when the control planes have converged, and the workers lack that map.
Even 3 s blames nobody, so these runs would not catch a broken rule 7: that needs a scenario of its own.
Control's `refusal_of`, `is_steady_since` and keys read the worker's copy here, since the two share a context.

### Choices

- **A base class for the map, and no second structure.** A table built for the worker would repeat every node in each of thousands of simulated routers. Nodes are already copied before they are written, so a copy of the base is an immutable snapshot.
- **Questions, and no pretence.** An empty list of includes does not show that a packet starts no search: it still can, through `questions.h`. That file makes the rest of the work countable.
- **A `Neighbor` beside its link, and not derived from it.** That would have spared the tests some edits, but the two will live on different threads.

## Next steps

1. Put routes into the table: buckets, backups, claims, one rule for copies, and prefixes with their nearest owners. Byte counts go up as events. On a miss the worker holds a few packets and tells. That deletes `Questions`, and redraws every run.
2. The keys are done: `control::KeyExchange` agrees on them, and the worker's `Keyring` takes them by a command (`boundary/keys.h`). On one thread a miss is filled within its event. Apart, the packet that missed must be held.
3. Control still reads and calls the worker directly: `Neighbors` derives from `Links`, the tracer reads the log, the account shares `Segment` with the counters, and fast reroute reads the kept packets. Replace those by `Lookup`, `Counts`, `LinkReport`, `Received` and `Resend`, and then forbid `dataplane/` to `control/`.
4. `Send` still answers whether there was room, and `link::Listener` still has three calls that only the handshake makes. `Session::tell_of_slowing` and the segments' summaries still write protobuf messages.
5. Delay the other queues too, make the delay a part of random scenarios, and plant a bug for each rule there. Put the rules into docs/protocol.md, and have a second reader try to break them.
