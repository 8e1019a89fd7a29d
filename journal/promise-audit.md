# The promise audit

Written by someone who had read the documents and none of the code. The checker and the timetable of faults are in
[audit/](../audit/README.md). Its tests doctor a record in 22 ways, at least one for each of its 16 checks.

**Result at afaf531: promises 1 to 4 held. Promise 5 still breaks** for some seconds when every host boots at once and
one has a clock that is 30 s ahead: see [the repeat](#the-repeat). At 261b1ee that case also broke promise 1 and sealing.
In no run was a correct router accused or convicted, or an epoch split.

## The runs

Six virtual machines of two cores in three sites, 24 routers, 60 links, MTU 1,500, round trips of 20 to 40 ms, 0.5% to 1%
loss each way between sites, clocks off by up to 200 ms. Nine streams sent 2,100 packets/s, over a background of 2,000
a router (6,000 in run 3). Their network is tunnelled, and their speeds vary, so the times are only a guide.

| run | commit | scenario | outcome |
|---|---|---|---|
| 1 | d406dd3 | `scenario.yaml`; the faults came 7 s late, and the total power loss 21 s after the verdict | findings 1 and 2 |
| 2 | ffb85a5 | `scenario.yaml`, with the wrong clock put right before the total power loss | finding 3 and an unexplained loss |
| 3 | e1eeffe | `hostile.yaml` | all held |
| 4 | 261b1ee | as run 2, emptying only the routers' state | all held |
| 5 | 261b1ee | `scenario.yaml` as in the README: run 4 with the clock left wrong, as in run 1 | findings 4 and 5 |

## The promises

Figures are wrong cases / cases examined.

| promise | how it was checked | run 3 | run 4 | run 5 |
|---|---|---|---|---|
| 1. A correct router is never excluded as malicious | every accusation and conviction holds an attacker | 0/2 | 0/10 | 0/10 |
| 1. Crashed, paused or cut-off routers are only failed links | nor is anything `lossy` without an attacker in it | 0/14 | 0/10 | **16/26** |
| 2. Harm is excluded within 60 s | each attacker's last harm; each connected router's first exclusion | 0/46 | 0/66 | 0/66 |
| 3. Disk, then wire | `stored` precedes `announced` and `excluded` | 0/21,760 | 0/451 | 0/1,125 |
| 3. Verdicts survive; what was confirmed is never lost | after a kill or power loss, all blame is in force before any link is up. Power was cut within half a second of a verdict, once at one host and once at all | 0/16 | 0/213 | 0/213 |
| 3. An outsider can verify | `tally-verify` accepts a file for each, and proves the same routers | 0/2 | 0/10 | 0/10 |
| 4. A partition agrees on each epoch | digests of every pair connected through correct routers for the Δ before | 0/111 | 0/189 | 0/190 |
| 4. Each side goes on sealing | a seal in every 15 s with a neighbour | 0/632 | 0/1,041 | **20/1,041** |
| A router that was away catches up before it seals | no seal until Δ after it synchronised, or after a pause | 0/34 | 0/54 | 0/54 |
| A link is up only once ledgers are exchanged | at `link_up`, it holds the blame that the neighbour held | 0/53 | 0/490 | 0/534 |
| An old, torn or empty disk catches up before it forwards | at its first link and first seal, it holds its old blame | untried | 0/46 | 0/46 |
| 4. Never reversed | no blame is lifted without a pardon | 0/60 | 0/259 | 0/259 |
| 4. After healing, all hold the union | at the end | 0/44 | 0/210 | 0/210 |
| Faults cost time, never a right answer | clients get nothing damaged, and no more than was sent | 0/982 | 0/1,659 | 0/1,656 |
| 5. Traffic flows whenever a path of unsuspected routers exists | under 2% lost in each such second, from 3 s after any fault begins or ends | 0/810 | 0/750 | **96/779** |
| 5. The same, however close the faults | never out for over 3 s | 0/951 | 0/1,389 | **92/1,389** |

The documents give no time for promise 5 or for sealing: the 3 s and 15 s are the audit's, set before it saw a real run.

In runs 4 and 5 harm ended within 0.47 s, and every router had excluded the attacker within 0.48 s. For the attacker
inside a partition, the far side did so once it healed, 19.5 s on. A failure in transit silenced a receiver for at most
0.36 s. In run 3, under three times the load, it was 0.54 s; the silent attacker harmed for 2.4 s and was excluded in 6.6 s.

## Findings

1. **A router that booted with a wrong clock was a black hole with its links up.** Six of nine streams delivered next
   to nothing for the 4 s that remained, two of them merely in transit. Since e02b298 a host that boots 30 s ahead or
   an hour behind joins a running mesh at once (run 3), but see 4 and 5.
2. **The accusation that tipped a conviction was announced, but had no evidence file.** Mended in e02b298.
3. **`start` with an emptied `--work` deletes the host's earlier records in `--out`.** That is a fault of the lab. It took
   a minute of one host's records, so three checks failed on run 2 for want of them.
4. **When all boot at once, a host that is 30 s ahead stays cut off for 24 s.** Its routers raise a clear alarm, and step
   their clocks six times, 4 s apart. The four streams that end there delivered nothing meanwhile.
5. **Nine seconds later, all four of its correct routers were `lossy`**, for "one end cannot remember packets".

Unexplained: in run 2 the four links between two hosts fell silent for a moment, with no fault near, and a stream lost
133 packets. A plain UDP probe, added for run 4, saw the machines' own network stall three times for 0.3 to 0.5 s. That
is the likely cause, but run 2 had no probe.

`tally lab merge` said that every promise held in runs 1 and 2, and that traffic kept flowing in run 5. Its check of
promise 5 is weaker than this one.

One check was changed after it failed. A host that dies loses its last half second of counts, so in run 1 five seconds
showed more delivered than sent. For the second of a sender's death, the bound became the stream's rate.

A second reader found that too loose. It excused three seconds, up to a rate that the endpoints cannot exceed, and also
for a scripted crash, which loses no counts. Now only a death inflicted on the host excuses anything, and only the packets
that fell due in the 0.55 s after its last counts. That holds on the records of runs 1, 4 and 5 (0 of 4,877 seconds),
taking the deaths from `merge`. One gap is left: `merge` drops a second for which no `sent` was recorded at all.

## What could not be checked

- That `stored` means synced. The order of events is the router's own word; power was cut tenths of a second after
  a verdict, never between the write and the announcement.
- Single packets. The endpoints belong to the lab, compare the bytes themselves, and record only counts for each second.
  Background traffic has no endpoints.
- Plain `tallyd` with a TUN device: the lab runs `tallyd-lab`.
- What a router answers on its control socket while it catches up.
- Promise 5 in the 3 s around any fault, beyond the limit on outages; with so many faults that is nearly half of the seconds.
- Not inflicted: congestion, colluding neighbours, the other covers, a full disk, pardons, drains, reloads, a host lost
  for good. Nor were the claims of the operator's guide tried. There was no README yet.

## The repeat

By a second outsider, after the mends, on six machines set up as before and with the checks unchanged. The total power
loss came site by site, within a second. Run 8 was made because the core had been tidied since run 6. No run is left out.

| | run 6 | run 7 | run 8 |
|---|---|---|---|
| commit | f496ff0 | f496ff0 | afaf531 |
| scenario and faults | as run 5 | as run 3 | as run 5 |
| 1. No correct router is blamed | 0/10 | 0/2 | 0/10 |
| 1. Honest faults are only failed links | 0/10 | 0/18 | 0/10 |
| 2. Harm is excluded within 60 s | 0/66 | 0/46 | 0/66 |
| 3. Disk, then wire | 0/443 | 0/19,828 | 0/446 |
| 3. Verdicts survive | 0/213 | 0/16 | 0/213 |
| 3. An outsider can verify | 0/10 | 0/2 | 0/10 |
| 4. A partition agrees | 0/189 | 0/112 | 0/189 |
| 4. Each side goes on sealing | 0/1,034 | 0/632 | 0/1,034 |
| Catches up before it seals | 0/54 | 0/34 | 0/54 |
| A link is up only once ledgers are exchanged | 0/465 | 0/53 | 0/570 |
| A bad disk catches up | 0/38 | untried | 0/38 |
| 4. Never reversed | 0/255 | 0/60 | 0/255 |
| 4. All hold the union | 0/210 | 0/44 | 0/210 |
| Clients get only what was sent | 0/1,651 | 0/981 | 0/1,651 |
| 5. Traffic flows | **1/695** | 0/810 | **20/695** |
| 5. Never out for over 3 s | 0/1,230 | 0/951 | **7/1,227** |

In runs 6 and 8 harm ended within 0.56 s, and every connected router had excluded the attacker within 0.55 s. In run 7
the silent attacker harmed for 2.1 s and was excluded in 6.6 s. The probe saw no short stall of the network. Finding 5 did
not recur.

6. **Finding 4 is only partly mended.** In run 6 the host that was 30 s ahead had its links up half a second after its
   routers began. In run 8 one of its routers went half way, 15 s from everyone, and another not at all. Both stepped
   their clocks 4 s later, and again 2 s after that. Three streams were out until 6 s after the start, and again for 2.5 s.
   One run of each cannot tell whether timing or the tidying made the difference. [Since mended](clocks.md) in the simulator.
7. **A host that restarts cut off carries traffic 3.1 s after `start`**, and the audit allows 3 s. In runs 6 and 8 a
   stream within it lost 18 and 15 packets past the limit. The routers' first event comes after 1.9 s, and their links
   1.1 s later. Runs 4 and 5 were as slow, but their restart fell a little later in its second. Since then the
   launcher's wait has been cut by 1 s, and the routers' by 0.7 s.

`tally lab merge` said that every promise held in all three. It wrote off any router that a fault had touched in the last
10 s, and allowed 5 s more. Since 5af1149 it also applies this audit's two rules, in the simulator too. On the records of
the eight runs it then failed 1, 2, 5 and 8, as the audit does. It passed run 6, because those records date a restart from
1.5 s after `start`; they no longer do. Where links can fill, it still counts only seconds in which nothing arrives.

That check was changed once after it failed. In 2 of 3,000 simulations a burst of the scenario's own wire loss outlasted a
link's probes, and cost part of a second with no recorded fault near. Such a second is now excused from the 2%, but
still counts toward an outage.

### The README's claims

| claim | |
|---|---|
| Promises 1 to 4 | checked, and held. Promise 2 only under the covers `lie` and `silence`; under `restart` [it can break](check-review.md) |
| Promise 5 | checked: findings 6 and 7 |
| Finds, names and routes around routers that drop, alter or misroute | checked. The attacker that misrouted and lied in many ways was accused and `lossy`, but not convicted |
| Anyone can check a contradiction with the operator's public key | checked |
| An accusation names a link; one that says nothing gets `lossy` links | checked |
| Correct neighbours never contradict each other, whatever the load, clocks or restarts | checked up to 6,000 packets/s a router, but not with full queues |
| A short delay is not detected | in the simulator: 0.35 s went unseen and 0.4 s took 10 s to exclude. The README said 0.3 s, and now says 0.4 s |
| One that blames its wire gets `lossy` links; one that restarts gets no verdict | in the simulator only |
| `scripts/demo` and `scripts/test`, the figures in `docs/results`, the 1.25% and the 45%, epochs held up, snapshots, an empty disk among faulty neighbours, 40 routers a route, the MTU | not checked |
