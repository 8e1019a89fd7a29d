# Whose clock gives way, and how soon a link returns

Stamps expire and epochs are seconds, so neighbours must agree on the time. [The audit](../runs/promise-audit.md) saw a site cut
off for 8 s when it booted 30 s ahead, and two random simulations had outages after a link had been slow.

## What was wrong

- **A router followed the median of its neighbours.** Any group whose members each have most of their neighbours inside
  it then keeps its own time for ever. The audit's mesh only tied, three against three. With fully meshed sites the wrong
  one never came back, in any run. We had taken the 8 s for slowness, and it was a deadlock that happened to resolve.
- **A reading was the neighbour's time plus half a round trip**, which is capped at 0.5 s. A wire that took 1.5 s one way
  looked like a clock, routers stepped to it, and three of them were then such a group.

## What replaced it

Each end tells the lag that it sees, so a reading is an interval that holds the truth. And the vote is weighed by
islands, which the link-state database shows for free. [The protocol](../../docs/reference/policy.md#clocks) has the rule.

Seconds of traffic that the worst stream lost, median and worst of 40 runs. There are six sites of four routers, whose
clocks are off by up to 200 ms; a wrong one is off by 1 s to an hour. "Never" is to the end of the run, 32 s on.

| | the median (6bc53ca) | islands | and sooner advertisements (5af1149) | and sooner still (1b70963) |
|---|---|---|---|---|
| the audit's mesh: all boot, one site wrong | 5.6, 17.7 | 1.5, 2.1 | 1.0, 1.5 | 0.9, 1.1 |
| two sites wrong | 10.5, never | 1.9, 3.8 | 1.3, 1.6 | 1.0, 1.3 |
| one site boots wrong | 1.1, 1.2 | 1.1, 1.2 | 1.1, 1.2 | 1.1, 1.2 |
| it boots wrong and cut off, and is reconnected | 5.6, 19.1 | 1.0, 1.0 | 1.0, 1.0 | 0.7, 0.8 |
| fully meshed sites: all boot, one site wrong | never | 2.1, 2.3 | 1.5, 1.6 | 1.0, 1.3 |
| two sites wrong | never | 2.4, 6.9 | 1.7, 3.3 | 1.2, 2.7 |
| one site boots wrong | never | 0.7, 1.1 | 0.7, 1.1 | 0.4, 1.2 |
| it boots wrong and cut off, and is reconnected | never | 1.0, 1.1 | 1.0, 1.1 | 0.8, 0.9 |
| within a site that boots cut off, with a right clock | 1.2, 1.2 | 0.6, 0.6 | 0.6, 0.6 | 0.4, 0.5 |

Good news was spaced 0.6 to 2.4 s apart, which 640 routers need and 24 do not. First the upper bound came to follow the
mesh's size, and then the lower one. As twelve real processes, a meshed site 30 s ahead cost 1.2 s in each of two runs.
The last row is the wait for more ledgers: 1 s if a neighbour has answered, and now 0.3 s if none has.

Not built: following the latest clock, which always converges but lets one liar step the whole mesh; and a median of
all routers, which needs a flood from each whenever anyone claims a dispute.

## What the fuzzer then found

It had seldom let a wrong clock meet a boot. Once it did, and judged promise 5 as closely as the audit:

| | mended by |
|---|---|
| Five routers booted 30 s behind and won. The rest sealed the same epochs again, with a set left over from later ones | no epoch is sealed twice, and the disk remembers which were. A tie now goes to the later clock |
| Groups stayed 0.5 s apart with their links up, and sound links were `lossy` for holding packets up | a link comes up only within 0.4 s, so the islands settle that too. It had been 0.75 s |
| A link that was the only way sat out a hold-down of up to 6 s: 4 runs in 400 | between two islands it ends after 1 s |
| A greeting from before a step opened a session under the old boot id. No statement across that link was comparable again, and it became `lossy` | closing a link always withdraws its handshake |
| A losing island gave way at 0.85 s a ring, after 1.5 s in a tie: 5 runs in 3,000 took over 3 s | the last column above, and 0.6 s in a tie |

At 1b70963, `tally sim fuzz --no-attack --seed 7000000 --runs 3000` (1,606 router-hours) had no failure.

## Epochs that others sealed

A soak then found the same fault again (`epochs-that-come-twice.yaml`). A router was down while the others sealed an epoch, the
mesh went back 30 s, and it sealed that epoch with newer records. Its own disk cannot tell it, so neighbours now do, and pass
it on, since all of its neighbours may have been down too. Nothing is sent unless a clock has gone back.

A claim has no proof, so the question was how much to believe. Asking for more than f witnesses fails when one router survives.
A budget of epochs could be used up by a liar before the truth came. So the bound is by place: ten minutes from a boot or a step,
and ten from the router's own last epoch. A liar can stop sealing for that long after a cold start. Routing does not wait for it.

## What is left

- The larger island wins, right or wrong, and the first site to boot is the largest. After a step back, sealing rests
  until the spent seconds have passed. A router that has lost its disk learns only the next ten minutes of them.
- Each ring of a losing island waits for the last one's advertisements, so a deep island takes longer.
- A faulty router that is the only way to a larger island can make those behind it step. Each time takes twice as long.
- A router whose correct neighbours are all away follows a liar, and may then stay with it in a tie.

## Corner cases

Details that [the manual](../../docs/reference/policy.md#clocks) leaves out, as they stood at `010bce74`.

A router takes its time from its wall clock at boot. If that is not synchronised, and is over a minute before the end of a range of epochs that the router's disk shows as spent, it adds the difference, in whole minutes. Once in a boot it steps likewise past epochs that have been proven spent for 3 s.

- It also steps if the other side would be the larger island once the excluded links, and the first link of each declared
  segment, are left out. So are all links of a neighbour that has denied a packet's time in the last 30 s, in the
  session that is still open, and of one that agrees with it but whose link has stayed out of the map for 8 s. This frees routers that a liar has lured to a false time.
  No more neighbours are left out than the other side has, unless the step leads back toward the router's own wall clock.

Its wall clock is here the host's as it was when last synchronised, or else at boot.

While a running neighbour agrees with it, a router waits 0.2 s before any step, or `f` + 1 seconds if it still lacks certificates for that neighbour's advertisements.
It steps to no time after second 4,000,000,000 (in 2096), since epochs wrap in 2106.
Routers that are still starting have a vote only among themselves. A step begins every session anew, under a new boot
id, and doubles the wait before that router's next step.
