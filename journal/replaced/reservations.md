# Reservations

*Replaced by [floors](../decisions/floors.md). The last commit with reservations is 27361cb, and this page describes that.*

Congestion was the last free excuse. Junk kept a link full, and behind that an attacker dropped all of one flow for good.
`docs/protocol.md` at that commit says how reservations worked. This page says why.

## Designs, compared on paper

| design | why not |
|---|---|
| a standing share of each link for every ingress | no messages at all, but a 640th of a link protects nobody |
| flood all requests, so that every router computes every share | no grants, but about 1.7% of Harrowgate's bytes |
| grants that are never cut, only not renewed | a victim waits a lifetime behind those that asked for everything |
| signed grants, and a strike for one that is withheld or short | a signature at each hop, and a second way to a strike with timeouts of its own |
| **unsigned grants that cite the rivals, and silence grants everything** | chosen |

In the last, every way to cheat ends as a lost reserved packet, which the summaries already count. Its price: a router that
withholds the request makes the victim lose all its reserved packets. It could have dropped them anyway.

A packet beyond its grant is refused, not demoted. A demoted one would need a bit that changes on the way, and would overtake
its own run.

The hard part is that a lost reserved packet is a strike, so a faulty ingress must be unable to make a *correct* router lose one.
Hence policing by stamps' time, cuts that wait longer downstream, slots that are voided only by a citable request, and
counting bunched packets as doomed. `tests/hostile/reservation_test.cc` has the attackers.

## What went wrong

- **The victim did not stay.** We hoped that reservations need not touch routes. But the steering loop kept moving the victim's
  bucket, and each move left it bare until the next grant. In `long-flows` it lost 26% in the last 15 s. Now it keeps to its reserved route,
  and harmed customers go before other claims: 0%.
- **Citations outweighed everything else.** With GEANT's hub convicted, in 45 s:

  | | grants | MB |
  |---|---|---|
  | shares rounded to four bits (a23a574) | 14,252 | 41.7 |
  | to two bits, and no asking for more once cut | 8,641 | 21.1 |

  On the thin links of `calm-after-storm` they starved the data, and control reached 22 to 56%. Now a rival crosses a link once
  and is named after that (a650eaf), and a whole route must carry 50 kB for each request (ebf11cd; [the first is free again](../decisions/thin-routes-and-control.md)). Requests and grants are then 4.7 MB there,
  beside 27 MB of reports.
- **A restarted router refused reserved packets for 10 s.** It was sent the requests before it knew any certificate. They are now
  repeated until answered.
- **After a pardon, grants cited requests under the dead key.** The pardoned router could not verify them, took that for
  silence, and sent more than the next router admitted: a sound segment became `lossy`. Such requests are no longer cited. A
  grant that was made before the pardon can still cite one, for up to a minute.
- **Steering was quicker than the claim.** In `needle` the flow left after 1 s, unclaimed, came home 20 s later and was harmed
  again: 2 of 11 seeds had a bypass of over 25 s. The others mostly took 4.9 s, as a run that loses everything draws no report. With a
  quicker claim for glaring cases and an early marker (2b03042), all take 1.8 s or less.

## Results

At 2b03042, as `scripts/check-run` judges them: the file's seed and 1 to 10 in the simulator, and one run in the lab.

| scenario | simulator | lab |
|---|---|---|
| `needle` | 11 of 11 hold; bypass 1.8 s at worst | holds; 1.6 s |
| `only-way` | 11 of 11 hold; excluded in 23.7 s at worst | holds; 22.4 s |
| `long-flows` | the victim loses nothing in the last 15 s; **10 of 11 miss the limit on control**, with up to 0.85% | the same; 0.63% |

`bench/matrix.py` gives its victim four times what any detour can carry, so the victim starves and goes back to the suspect. With
200 packets/s for it and 5,000 a router, the 22 runs that have the action `drop` or the cover `congestion` all hold. The slowest
bypasses were 5.11 s, twice, by two colluders under `congestion`.

## Misses

- **Control in `long-flows` and `one-customer` is over its limit of 0.5%.** With the hub gone half of all packets are lost, and
  most control is reports and markers: an earlier run with claims switched off had 0.59%. [A later count](../decisions/thin-routes-and-control.md) found copies to be as many, and cut those.
- **`bench/matrix.py` as it is: 14 of 72 runs break a promise**, and 47 have a bypass of over 5 s. In the three that we looked at, the
  stream got less than its fair share of the thin detours. No correct router was blamed.
- Only the upstream end of a segment judges its loss. Routers that can hear it only through the attacker do not learn the verdict.
- A TCP flow that is larger than its grant is split between two queues, and may be reordered. That may be why eight
  flows through a full link once had 4,542 retransmissions ([queue.md](../decisions/queue.md)); we did not check.

  The promise audit then saw 30 to 50% of a stream reordered on full links, and the simulator up to 9%. We tried leaving a grant unused
  when it is too small, unless it is for a victim (d0c9b1b). Reordering fell to 0.1% at most on three seeds. But two hostile tests failed, in one of which a customer
  lost 19%, and a dropper could escape by having the grant cut. So it was removed, and the reordering stays open.
