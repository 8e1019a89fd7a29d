# The limits, as listed at `010bce74`

Kept for its figures. [docs/limits.md](../../../docs/reference/limits.md) is the current page.

Each limit links to the page that measured or argued it. The figures are those pages', mostly from the simulator.
Where the page is a bug's, they are from the commit that brought or changed that page. Other figures are from `3b1411c` or before, unless a commit is named, and were not measured again after the bug fixes.
Those marked † are older still: of `27361cb`, before the account and the floors. [The known issues](../../../README.md#known-issues) list every open bug, of which this page has only some.

## By design

- **The ends are trusted with their own customers.** A faulty ingress or egress can harm them unseen. The mesh vouches for the way
  to an egress, not for the routes that it announces.
- **An accusation names a link or a segment**, in which some router is lying. Naming the router takes its own inconsistent
  signature, or accusations that no `f` other routers explain. **With more than `f` compromised, the second way can convict a correct
  router.** The conviction stays, and routers raise an alarm if the accusations show that there are too many.
- **A dead key is a witness wherever its pardon has not arrived.** A router that is cut off from a pardon [can convict a correct one](../../bugs/open/dead-keys-convict.md)
  until the pardon comes. Its evidence file stays, and `tally-verify` then calls it invalid; for a copy that was taken elsewhere, give it the pardons.
  One that may have lost the pardon waits instead. It is fooled only if the neighbours that it hears all lack or hide the pardon, or by 2`f` + 2 keys.
  So a few routers that are cut off after a reboot may convict nobody by witnesses, and seal nothing, until the cut heals or you run `tally resume`.
- **A pardon upholds only the convictions that the operator has heard of.** One that rests on the pardoned key falls if it comes in the moment before the pardon,
  if it is held only by routers that are not asked and of which no three are linked (convicts aside), if all that are asked hide those behind old certificates and the operator's folder is not at hand, or with `--despite-partition`. It is then lapsed, as after a raise of `f`.
  Only the routers that held it, and have kept their disks, know that and avoid the convict. They too use it where there is no other way.
- **An attacker that imitates a fault is excluded, but not called malicious.** One that blames its wire, resets its links or says
  nothing becomes `lossy` or `unstable`. If it [behaves during its probation](../../bugs/open/readmitted-dropper.md) it returns, and can harm again until it is found again: its old victims after a day, and others at once. A correct router that
  stalls or fails often enough gets the same verdicts.
- **Delay and reordering only move traffic.** They give no verdict.
- **It cannot avoid the only path.** What is `lossy` or `unstable` still carries the traffic that has no other way.
- **It cannot make capacity.** When GEANT's hub is convicted, and links are sized to their load, 50% of all packets are lost.
  [The best possible routing would lose 38%](detours.md). With three times the capacity it is under 1%.†
- **Loss above the floors, on a link that is really full, is only made public.** The router must call itself `congested`, and traffic leaves if another way
  has room or loses less, but nothing is excluded. `tally explain` [cannot single out such a dropper](../../decisions/busy-or-not.md#the-reading) if it fills the link itself, or its neighbours really load the link to half or more,
  or an accomplice upstream says so, and it must hear every neighbour.

## What an attacker can still get away with

- **Outages within the ration.** Two routers in a row and an accomplice [took the account's allowances in turn](unpunished.md), with no verdict, at `7f2b43c`: 18% of a segment's packets for 30 s or 1.9% for ten minutes,
  and 42% or 3.6% of one customer's. Most of that is dropped just before a reset. Counting what the outages lose, [one test](../../bugs/open/every-allowance.md) costs a stream 23% and 2.8%. Better plans may exist.
- **Spoiling a drain.** A faulty ingress can go on sending through a drained router. `tally drain --wait` then fails, and a restart counts as a failure.
- **Drawing traffic onto itself.** One that floods a correct router until that is `congested` makes traffic [shun it](../../bugs/open/congestion-excuse.md), perhaps for a way through the attacker. A false `lossy` does the same to the routers [inside that segment](../../bugs/fixed/thin-route-stays.md), for the good of an accomplice.
- **A link that only looks full.** One that is [a little over half used](../../decisions/account.md#links-that-only-look-full) can pass for full, and so can any link between two faulty routers. Above the floors the dropper is then only `congested`.
- **Two attackers in a row need no full link** to be only `congested`: no correct router sees the link between them.
- **On a route of over eight routers**, [two that both hold packets](../../decisions/account.md#the-far-end-of-the-deadline) can make them expire with no verdict. An accomplice's junk that is [early](../../bugs/fixed/early-stamps.md) or [overdue](../../bugs/fixed/overdue-at-one-end.md) covers a dropper there too.
- **A dropper that says its link is down** and lets no packet or report through [is taken for a failed link](../../bugs/open/down-but-used.md), even if an accomplice keeps that from the ingress.
- **[A step of the far end's clock](../../bugs/open/stepped-far-end.md)** hides the loss of up to 9 s before it, or 24 s on a thin segment.
- **Swallowing a thin route whole, or its reports too.** The ingress misses a report only after 32 packets and 3.5 s. From 256 routers on that is [6.5 s for ordinary packets](../../decisions/control-traffic.md#reports), or 256 packets if those come sooner.
- **Altering far less than 2% of a busy segment** [can go unseen](../../bugs/fixed/alter-unsummed.md), unless the packets are protected or expedited. [Decoys](../../bugs/open/full-slots.md) can put off a verdict by 30 s, and [a crowd of segments](../../bugs/open/hub-stall.md) as thin as the victim's by longer.
- **Sound segments can be given a verdict without blame** by [crowding their summaries](../../bugs/fixed/starved-summaries.md) on a thin link.
- **Rare blackouts.** One second of total loss and a reset [is excluded](../../decisions/account.md#blackouts) after 31 s if it comes every 30 s, after 241 s if every 120 s, and never if every 240 s.
  Two faulty routers that reset the link between them last 91 s at the first pace, and for ever at the second.
- **[Floors are small](../../decisions/floors.md#side-by-side)** behind a hub (0.5% of a link, behind 94 others), and a link under 0.6 Mbit/s has none. A dropper can overfill one by harming a heavy
  customer too, and so can an accomplice upstream. It is then only `congested`. A customer is protected once it loses over 1.25%, and not before.
- **An ingress can forge the source of a packet for a customer**, as on the Internet. The customer's [answers](../../bugs/fixed/forged-sources.md) then travel in its egress's name.
- **A false claim of victims** takes up to a third of a full link, or the ingress's fair share if that is more, besides its floors. A router that reaches the link both directly and by way of others can take half, or two shares.
  True victims get no more.
- **A starving flow goes back to its suspect** if no detour can carry it: after 12 s, then 48, 192 and 600 s. If that suspect is `lossy` or `unstable` too, it [stays on a detour](../../bugs/fixed/back-to-the-excluded.md) that loses up to 90%, however little the suspect dropped.
- **A router that resets a link after each strike** keeps [a trickle of thin routes](../../bugs/open/trickle-behind-resets.md), and goes on harming them for over ten minutes.
- **Delay** is noticed [only from 150 ms](../../decisions/gaps.md#what-remains), and 160 ms more for each link that says it is busy. A route that is slow from its first packet is left at 300 ms
  over a quicker one from the same ingress, if that was used seconds before. Otherwise, or if its delay grows by under 10 ms a second, it is left only at 0.75 s.
- **An ingress that sends each packet on a new route** [costs others memory](../../decisions/account.md#what-is-left): 90 MB at a router for 1,000 packets/s at `3b1411c`, and [somewhat less since](../../bugs/open/hub-stall.md). On Sprint, 200 a second double the control traffic.
- **A router's further accusations wait up to 1 s**, or (`f` − 1)/4 s if that is more, for the conviction that may replace them. Meanwhile other ingresses still use those links.
- **A neighbour can cost a router** [27 ms with one record](../../decisions/control-messages.md), and 6% of a core in all. Its waiting messages may fill 4 MiB, and the summaries and traces that wait for a link 8 MiB each.
- **Only a segment's upstream end judges loss.** While that end pauses or sheds packets, or is amid routers that are [short of CPU](../../bugs/open/lagging-judge.md), a dropper that contradicts nobody gets a verdict only if it drops 1% in every interval for 45 s. If it is that end's neighbour and says that it lags too, the verdict is only `unstable`.
- **A router can send junk in another's name** until a verdict bars its routes, since only the egress can check a stamp. Queues drop first what came by
  the busiest way, which [spares a thinner victim](../../decisions/queue.md#whom-a-full-line-drops) but not one that sends as much. On its first two links an ingress is safe from that. A neighbour is held to 1.5 times its link's certified
  capacity. Where none is certified, nothing limits it.
- **An attacker can make routers skip epochs** with late records, until it is deferred: some 10 s in every 60`f`. A partition with at most `f` correct routers then seals only one epoch in 13 for each of them.
  It can also stop a router's sealing for 30 s [after each boot](../../bugs/open/spent-liar.md). Routing does not wait for epochs.
- **A seal says nothing of the records of a source that is [deferred](../../bugs/open/late-author.md)**, although routing obeys them. Such a seal begins with `partial-`, and routers that share it can differ on those records: `tally agree` compares them. That can be a correct router behind a link that is cut every few seconds; and in one epoch of 13, any that an attacker names.

## Secrecy

- Customers' packets are encrypted from ingress to egress, but [without forward secrecy](../../decisions/packets.md#the-cipher). Whoever steals either router's exchange key can read what was recorded
  between the two.
- Routes, sizes, timing and control messages are in the clear. So is each packet's rank, by which a dropper can tell a large customer or flow from a small one, and guess that a few packets of a high rank are copies. Copying traffic is not detected.
- **Certificates do not expire, and [replacing the operator's key](../../../docs/install/keys.md#replacing-the-operators-key) does not undo what a thief has done with it.** Routers keep the verdicts and pardons that they took before.
- **A [NOC's](../../../docs/operate/monitoring.md#a-noc-without-ssh) key reads everything that a router knows,** and neither `tally web` nor `/metrics` has a login. A flood from eight addresses can keep a NOC from connecting.

## Faults

- **Random simulations still find failures.** At `c2b34c4`, [72 of 20,000 failed a check](random.md), 5 of them without attackers. In most a victim stayed with its attacker, or [a stream got too little](../../decisions/last-faults.md#what-is-left-and-how-thin-the-margin-is) on overloaded links.
  In 7, lasting harm was not excluded within 60 s, which breaks promise 2. At `11ae3ac`, 6 of 1,500 harder ones failed. [expected-failures.txt](../../../tests/sim/expected-failures.txt) lists the open ones that the test suite holds.
- **Very long links can be called `lossy`**, since [the deadline's step](../../decisions/account.md#the-far-end-of-the-deadline) does not follow a link's delay. With full links and an ingress that sends nearly expired packets,
  links of 100 ms give a false verdict on 3 seeds of 200. At 150 ms it was one or two of 11, and at 250 ms five to seven. Five links of 250 ms in a row that lose 1% [need no attacker](../../bugs/fixed/edge-of-life.md).
- A router that has lost its ledger uses a link only once all that it lacks has crossed that link: [about a second for 30 records at 80 kbit/s](../../bugs/fixed/ledger-fetched-over-thin-links.md).
- **A router that has restarted may call itself `congested` for nothing**, if a segment lost packets just before, and its queues had lately dropped some or its disk is empty. It has forgotten how many, and a free excuse would let one reset hide any loss.
- **A mesh that is short of CPU [delivers only what it can](../../bugs/open/collapse-at-640.md).** Routers shed their customers' packets beyond 2,000 a second, and a crash takes up to four times as long to notice. A router that lags, or more than 2`f` of whose neighbours do, signs no verdict without blame for that time, except for lasting loss.
  Where fewer routers stall, their links and segments get the verdicts that a dropper's would.
- **As 640 processes on eight hosts, `flood.yaml` and `harrowgate.yaml` [miss their limits](../../decisions/storms.md).** The flood costs 0.4 to 1.4% of all packets and up to 2 s of outage,
  and a few sound segments may become `lossy`. Harrowgate overloads those hosts, and loses a third. No correct router was blamed, and no epoch disputed.†
- **A burst of verdicts in a large mesh**, which one router can bring about, makes a short storm, in which a dead link takes up to 1.5 s to leave the routes, if its router is short of CPU or has a neighbour that answers late. Traffic is [on backups](../../../docs/operate/troubleshooting.md#when-it-is-slower) meanwhile, where it has any.
- **Agreement on epochs needs a record to cross the mesh in 3 s**, or in the time that [the map shows](../../bugs/fixed/slower-than-delta.md). Blame does not.
- **A lower `f` holds only once [no router has a certificate with the higher one](../../bugs/fixed/mixed-f.md)**, or that router's key has been replaced, and every listed router has been started. While one has not, each router that restarts is `catching_up`, or needs its own `tally resume`.
- **A router that is resumed from a snapshot of its memory, and not restarted, [relies on its neighbours' receipts](../../bugs/fixed/snapshot-accused.md)** to find that out before it signs anything. Restart it all the same, or [sound segments can become `lossy`](../../bugs/open/snapshot-is-lossy.md).
- A router with an empty disk and only faulty neighbours cannot learn old verdicts.
- Routers with empty disks that reach only each other [forward without the old verdicts](../../bugs/open/empty-pair-votes.md). One that reaches only a cut-off neighbour which has stayed up seals with that side's verdicts, as the neighbour does.
- A slot keeps four branches, so [four starts that know nothing of a `lossy` or `unstable` verdict](../../bugs/open/old-disk-lifts.md) can lose it. A liar can make every router obey 128 such verdicts,
  and by dating versions far ahead make it store 100 for each of its 32 slots.
- After the clocks are put back, a `lossy` or `unstable` verdict that still stands when its date comes round is obeyed throughout, but is [missing from the 24 seals before that date](../../decisions/branches.md#dates).
- **A mesh that is new, or whose hosts have all rebooted, [waits for every router, or for the operator](../../bugs/open/waits-for-the-operator.md)** before it seals, answers, or ends an earlier probation. So does a cut-off site whose hosts all reboot. That breaks rows 18 and 34 of [the promises](../../../testbed/promises/PROMISES.md), so that no router seals from an old disk. With thousands of routers, one is nearly always away.
- A reboot of its author begins a probation again, and so can stretch it by its own length.
- **The mesh agrees on a time, which need not be the true one.** Routers that boot with wrong clocks are cut off [until they have stepped](../../decisions/clocks.md). If they are the
  larger island, the others follow them. If the mesh then [runs through seconds that it has sealed](../../bugs/fixed/clock-step-back.md), it does not seal them again.
  A router that has also lost its disk learns which those are only if it reaches one that has not.
- **Clocks over 0.75 s apart within one island** keep their link down [until they have slewed](../../decisions/split-clocks.md#sound-links-stayed-down), at 10 ms a second, or nine times as fast in the 15 s after a boot. Before that quick slew, in 600 reboots of a whole mesh with wrong clocks, that took 28 and 41 s
  in two, and in two others islands stepped back and forth. Beyond about 1.15 s the link can stay down [until the hosts' clocks are synchronised](../../bugs/open/clock-links.md). A liar can move its neighbours' clocks by 0.2 s, and whoever controls the hosts' NTP the whole mesh's, by 10 ms a second.
- **A liar can [lure a router to a false time](../../bugs/open/clock-lure.md)** if it is that router's only working link. It can also step one back toward a wrong wall clock, if that has no more correct neighbours than liars.
  A router whose wall clock is right comes back with its other links. Any other stays cut off until it catches the liar denying the time of a packet, or the liar has a verdict.
- **Reports may take a quarter of a link before data, and [summaries and traces another](../../bugs/fixed/control-before-data.md).** Summaries may use both, and records 60%. An attacker can make them do so.
- On a route of nine routers or more, a router that holds back halves of packets [destroys those beyond 32 MiB](../../bugs/fixed/swapped-halves.md) for one ingress, or 64 MiB for all, with no verdict.
- In [1,000 router-hours with no attacker](calm.md), at `ecfe6ee`, nothing was `lossy`, and nothing `unstable` before its second crash. Two failures within 70 s make even a hub `unstable`, and the mesh [does without it for 30 s](../../decisions/penalty.md#failures). 400 random runs with a fault every few seconds, and no attacker,
  had [about 1,600 such verdicts](../../decisions/account.md#blackouts), against 2,141 at `27361cb`.
- **A full or hanging disk cuts off that router's own customers.** A router that cannot store a verdict may neither obey nor relay it, so it takes its links down. So does one whose disk needs over 2 s to commit a verdict.
- **A power cut that also damages the store's log** can lose the blame of [the last 4 s](../../bugs/fixed/damaged-log.md) at that router, with no alarm. It catches up from its neighbours before it seals or answers.
- **A flush of the host's firewall is noticed only once it has happened.** Of 20,000 forbidden packets a second, about two pass at each flush. Until the rules are back, what enters the mesh keeps a CS6 mark that they would clear.
- Readiness and the watchdog were tested with a stand-in for systemd.
- That systemd holds the TUN device through a restart was tried once, by hand, with systemd 252 in a container. The test suite uses a stand-in, with which [a full table was followed again after 1.3 s](full-table.md).

## Performance

- **Give every link that can fill its true capacity.** Without one it is [measured](../../bugs/open/uncertified-link.md), but only once its wire overflows, not behind a policer or a buffer of under 25 ms, and not under 1 Mbit/s.
  Either end can feign a slow wire there, so a dropper may be only `congested`, with the floors of 1 Mbit/s. A link that is certified for more than its wire carries becomes `lossy`.
- **One lost datagram holds up every flow on its link** for about a round trip of that link. Over a link of 50 ms that loses 0.2%, one TCP flow
  [got 56 Mbit/s, and 74 without that hold](../../decisions/order.md#the-price).†
- Flows of one ingress share a line in each queue. Beside eight TCP flows a ping [took 8 to 15 ms](../../decisions/queue.md#short-queues), and beside UDP that overfills the link 86 ms, unless it is expedited.†
- All datagrams carry one DSCP, since a link keeps order.
- **Steering can cost a single stream.** With no attacker, at `ecfe6ee`, it [lost less in total than shortest paths](steering.md) in all 16 runs on five maps, but one stream of 38 lost 0.5% in place of 0.03%.
  A flow is reordered when its bucket moves (up to 0.2% of a stream there), and for as long as it is split over several routes.
- **Control traffic misses its aim of 0.4% of the data** when links are full and routers are being excluded: [0.35% on Harrowgate at rest, and about 0.65% with its attacks](../../decisions/control-traffic.md), and more on thin links.
  Each route in use costs reports and [summaries](summaries-cost.md).
- **One router misses its targets for speed.** Its threads take turns in one state machine, at one socket and at one TUN device. So transit cannot pass about 35 Gbit/s of full packets,
  and an edge's small packets gain little from threads. Datagrams that are no part of a whole train in one read are hashed inside that turn. No real network card was tried.
- A link carries at most 8.4 million packets a second, which is all that the packet log takes from one neighbour.
- A lost piece has its whole train sent again. So repairs take up to 0.5% more of a lossy wire than its loss alone would.

## Sizes

- A route has at most 128 routers, and a packet must cross it within its deadline of 1 to 3 s.
  If the cheapest way is longer, the best that fits is taken. If none fits, the ingress raises an alarm.
  Waits grow with it up to about 1.5 s one way. A victim leaves its attacker after three to four times that delay, so 100 hops of 10 ms take 3.5 s.
- Epochs allow for a record's quickest way across the map, with 20 ms at each router of a long one. On a thin map, attackers that withhold a record can force it round a way that takes longer, and routers so far apart count as partitioned.
- A route costs two bytes for each router in every packet and report. On `long-haul`, headers are 23% of the data.
- Only a router with `f` + 2 links [can be named](../../../docs/operate/lab.md#which-routers-can-be-named) by witnesses. On a thin map the verdicts stay on links.
- On 1,500-byte links the customers' MTU is 1,400. On a route of nine routers or more, a full-sized packet travels as two.
- A certificate holds about 7,000 IPv4 prefixes. Further routes come from the kernel's tables, some milliseconds after they change.
- **Tenants with overlapping addresses are not supported.** A packet goes to the egress that its table names, but does not say there which table that was; and while that egress is out of reach, the owner of a shorter prefix round its address takes its place.
  The TUN device must not be in a VRF. Routes into it from a VRF's table are read as any other table's, but were not tried with a VRF device.
- Within one table, a route for one source or TOS is matched after the host's firewall has translated or re-marked the packet.
- A record holds at most 896 KiB, and a search for culprits takes a bounded number of steps. Beyond either, routers stay accused and are not convicted.
- A segment in use [takes about 200 bytes, and 220 for each interval](../../bugs/open/hub-stall.md). Each sampled packet adds 4. Only the map and the packet rate bound their number: Harrowgate's largest router ends 244,000, or 11 million if `k` is 3.
  [The other tables are bounded](../../decisions/bounds.md).
- A `congested` verdict takes about 100 bytes on every router's disk. Changes are appended, once a second at most.
- A neighbour may offer 16,384 advertisements that a router lacks, and as many admissions. A larger mesh has not been tried.
