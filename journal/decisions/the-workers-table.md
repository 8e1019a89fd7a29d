# The worker's table

**State:** done. A worker asks the control plane nothing. This is step 1 of [the boundary](the-boundary.md).

## The problem

For each customer's packet the forwarder made about nine virtual calls into the control plane, and waited for each.
Any of them could search a path, parse certificates or resend packets. So the planes could not have a thread each.

## The design

All of it is in `boundary/routes.h`.

| the worker needs | it is sent | when |
|---|---|---|
| the egress | `SetPrefixes`. Where prefixes overlap, `SetStanding` for each owner | with the map; at a miss |
| the route, its backup, and whether the packet is protected | `SetRoutes`, for one egress | at a miss, or when a way is left |
| whether those still hold | a revision for all, `Outdate` for one, and an end for a backup | at once |
| what to resend | the ways that were left, in the same `SetRoutes` | so no packet comes between |
| which packets to copy | `SetSampling`: a few egresses | at a change |
| the host's next hops and addresses | nothing: it asks its own host | |

It tells `Miss`, `Usage` once a steering round, `Sampled` and `ForeignSource`. On one thread a miss is answered within the call.
Apart, an outdated entry serves on if it was used in the last second and its routes are up and not barred. Otherwise up to 256 packets are held, for a second at most.
An owner whose standing is not known is never guessed at an ingress, and keeps its addresses at an egress.

Both rules lost packets in plain use, and are gone: see [first-burst-is-refused](../bugs/fixed/first-burst-is-refused.md) and [heirs-packets-are-spoofed](../bugs/fixed/heirs-packets-are-spoofed.md).

## Choices

- **A cache that is filled at a miss, and no whole table.** A storm changes the map ten times a second, and an ingress of 3,200 routers has as many egresses. Routes had to stay lazy.
- **Commands that the worker unpacks, and no shared parts.** A pointer to an immutable part costs a second cache line for each packet, and the counts a third. Unpacked, an egress with one bucket has its route and its counts in one line. Only the prefixes are shared.
- **Samples go up, and no rule for copies goes down.** Three testers have budgets by suspect, by link and by victim, and take turns. One rule that did all that would have put some 150 lines of policy into the worker. It has one budget for ordinary packets, one for protected ones and one for known victims, so a flood hides no thin victim. Apart, a copy leaves a turn of the control plane after its packet.
- **Resends need no hold.** The control plane cannot know how many bytes are due, so it says how many each new way may take.

## How it was checked

The old code was given the three changes of behaviour that the design needs. The records of 120 random scenarios were then the same before and after.

1. A bucket that is divided or split no longer hands its unmeasured bytes to every part. That had counted them up to eight times.
2. A backup is looked for when any packet for its egress comes, and for all buckets.
3. Resends leave before a batch, and not in the middle of it.

Moving the choice of resends into the worker then changed 20 of 60 runs. In the eight that were read, six differ in a few searches or bytes, as a backup is now also sought for a route that has no recent packet. The other two take another course.
The fluid model compares the worker's route with steering's at every packet, so a change that is not told fails its tests.

## What it costs

Five sites of Harrowgate in the simulator: 80 routers, 2 s, 263,689 customers' packets and one attack. Counted by callgrind with a cache of 2 MB, which knows no fetching ahead, and without the compiler's profile.
Nothing was timed, and the whole of Harrowgate was not run.

| for each customer's packet | instructions | cache misses |
|---|---|---|
| its way through the forwarder, misses included | 343 fewer | 2.7 fewer |
| publishing, and the counts that go up | about 55 more | about 2.7 more |

So it saves about 0.4% of that run's instructions, and no cache misses. The lines that a packet no longer touches are read once a poll or a round instead, and that weighs as much where an ingress has few packets.

The data plane grew by about 650 lines. `dataplane/` has 10,900 and `boundary/` 2,350. One cap of 12,500 had counted both. That is now for `dataplane/` alone, and `boundary/` has one of 3,200.

## A late table

`tests/sim/planted/late-verdicts.patch` breaks rule 7: some workers take new verdicts only every 30 s. An ingress then sends through a convicted router, one correct router passes what the next refuses, and their segment is called `lossy`.
It takes such an ingress, and routers that are late by different times. Nobody is blamed even then.

## Wrong guesses

- **That a copy needs no payload,** as only the egress can read one. The lab's attackers are told whose packet it is by an oracle that opens it, so they spared every copy, and 23 hostile tests failed. Random scenarios showed only other digests.
- **That to publish before every input would be free.** It read six cold cache lines each time, and cost more misses than the table saved. The conditions now go with each poll of the audit, and before a batch of customers' packets.
