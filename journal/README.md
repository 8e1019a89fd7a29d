# The journal

One page for each decision: the problem, what was tried, the numbers, and what we got wrong. A page's figures are from
the time of its decision; [the README](../README.md#figures) has the latest. The manual has
[a glossary](../docs/reference/design.md#glossary). Most of these pages use [older names](decisions/the-move.md#the-words-of-older-pages).

The router was rewritten after its *first version*, `bb59a2c`, and again after its *second*, `27361cb`. Pages whose decisions were replaced are kept as they were
written, so they name mechanisms and files that are gone.

| folder | holds |
|---|---|
| [decisions](decisions) | what stands, and why |
| [replaced](replaced) | decisions that a later one has overturned |
| [runs](runs) | measurements, tests and second readings of one commit |
| [bugs](bugs/README.md) | a page for each, open or fixed |

[patches.md](patches.md) gives the commit that each design which lost applies to.

**Read these ten first.** Catching an attacker: [traces](decisions/traces.md), [summaries](decisions/summaries.md), [account](decisions/account.md), [detection](decisions/detection.md).
Agreeing on it: [epochs](decisions/epochs.md), [up-to-date](decisions/up-to-date.md). Leaving it: [steering](decisions/steering.md).
Speed: [where-the-time-goes](runs/where-the-time-goes.md), [collapse](decisions/collapse.md), [the-boundary](decisions/the-boundary.md).

[promises-and-limits.md](decisions/promises-and-limits.md) says which caveats of the guides are limits, and which are bugs.

| catching attackers | | its decision |
|---|---|---|
| [traces.md](decisions/traces.md) | Tally each route and trace one packet: the fast way to an attacker. **Start here** | Stands. What followed an excuse was replaced by [summaries](decisions/summaries.md) |
| [detection.md](decisions/detection.md) | From the first harm to the last router, step by step: lone losses, one fsync, and gathered accusations | Stands |
| [branches.md](decisions/branches.md) | A version of a slot replaces only what its author has seen, and needs no new date when clocks go back | Stands. Replaces doubted slots, eras and dormant declarations |
| [summaries.md](decisions/summaries.md) | Signed counts at the ends of every segment, and what they cost | Stands. Its judging was **replaced** by [account](decisions/account.md) |
| [account.md](decisions/account.md) | Whatever is not confirmed is a debit, and each allowance is rationed or public | Stands |
| [summary-backlogs.md](decisions/summary-backlogs.md) | Both ends of a link must advertise that summaries wait, as a simpler excuse let droppers go | Stands |
| [patient-attackers.md](decisions/patient-attackers.md) | Outages add up for ten minutes, and thin segments under suspicion do not save up | Stands. Amends [account](decisions/account.md) |
| [one-sync.md](decisions/one-sync.md) | A verdict costs one sync: the store's journal | Stands |
| [cheap-attacks.md](decisions/cheap-attacks.md) | Control first and fewer checks. The accused first, turns for summaries and lighter shedding lost | Stands. The aims are missed |
| [late-news.md](decisions/late-news.md) | More credit for one failure behind long links or a snapshot, for the whole ration of outages | Stands |
| [one-judge.md](decisions/one-judge.md) | One pure judge of loss, one table of offences, one state of overload, and why the core did not shrink | Stands |
| [dates.md](decisions/dates.md) | A packet is dated where its segment begins, and none expires in transit | Stands |
| [long-routes.md](decisions/long-routes.md) | Routes of 128 routers, waits that follow the map, and why reports keep their route | Stands |
| [floors.md](decisions/floors.md) | A standing promise to victims, beside the reservations that it replaces | Stands |
| [slewed-sessions.md](decisions/slewed-sessions.md) | How a slewed clock got a correct segment accused, and the model that now sees it | Stands |
| [needless-verdicts.md](decisions/needless-verdicts.md) | A thousand verdicts on one silent hub, and the wait that leaves a few dozen | Stands |
| [control-messages.md](decisions/control-messages.md) | What a neighbour's control message may cost | Stands |
| [baseline.md](decisions/baseline.md) | The published judge, with its loss threshold, and what it gets wrong | Stands, as the yardstick |
| [tallies.md](decisions/tallies.md) | Sequence numbers against keyed sums, full sets and sketches | Stands. [summaries](decisions/summaries.md) adds the counts on segments that it rejected |
| [gaps.md](decisions/gaps.md) | Reporting a gap at once, reordering and delay as harm, and no timer for thin routes | Stands |
| [bounds.md](decisions/bounds.md) | Which way each bounded table fails, refusing bad routes, and indexing the packet log | Stands |
| [packets.md](decisions/packets.md) | Encryption without stored nonces, and 1,400 bytes on any route | Stands |
| [egress-boot.md](decisions/egress-boot.md) | No packet opens in another boot of its egress | Stands |
| [capacity-changes.md](decisions/capacity-changes.md) | A capacity changes within the session, and the lower certificate counts | Stands |
| [egress-drop.md](decisions/egress-drop.md) | An egress whose host cannot keep up drops after the audit | Stands |
| [digest.md](decisions/digest.md) | A private fingerprint in place of SHA-256 | Stands, amended by [bounds](decisions/bounds.md) and [packets](decisions/packets.md) |
| [link-repair.md](decisions/link-repair.md) | Repairing the wire's losses, against allowing for them | Stands. [order](decisions/order.md) adds to it |
| [order.md](decisions/order.md) | Keeping order on each link, against restoring it at the egress, with real TCP | Stands |
| [pace.md](decisions/pace.md) | Slowing a link only when its wire falls behind, and finding the rate of a policer | Stands |
| [penalty.md](decisions/penalty.md) | One penalty for bad wires, failing links and lossy segments, and a shortage of CPU without votes | Stands |
| [epochs.md](decisions/epochs.md) | Agreement without a quorum, and its model | Stands. Its registers were replaced by [ledger](decisions/ledger.md) |
| [seal-wait.md](decisions/seal-wait.md) | A seal waits 20 s, and half of the guard against lag stays | Stands. Amends [epochs](decisions/epochs.md) |
| [fragile-limits.md](decisions/fragile-limits.md) | Two limits of scenarios held only for one draw, and why | Stands |
| [whole-stores.md](decisions/whole-stores.md) | A mark in memory proves a store whole; without one, a mesh waits for every router or for the operator | Stands. Replaces the 10 s rule, "most of the mesh" and the reading of SQLite's log |
| [the-operators-word.md](decisions/the-operators-word.md) | No history begins by itself, and only a router's own host bears out the time | Stands. Replaces the closed island of [whole-stores](decisions/whole-stores.md), and the witnesses of [knowing-the-time](decisions/knowing-the-time.md) |
| [ledger.md](decisions/ledger.md) | Slots for verdicts without blame, convictions that last, and a flooder that the mesh does not multiply | Stands |
| [lapsed.md](decisions/lapsed.md) | A conviction that loses a witness is remembered and avoided; and where a router or `tally-verify` cannot tell, it says so | Stands |
| [one-rule-for-evidence.md](decisions/one-rule-for-evidence.md) | What follows by one `f` follows by every lower one; evidence gives ids; a large finding travels in pieces | Stands |
| [imitation.md](replaced/imitation.md) | Attackers that hide in failing, full or young links | **Replaced** by [summaries](decisions/summaries.md), [penalty](decisions/penalty.md) and [floors](decisions/floors.md) |
| [attackers.md](decisions/attackers.md) | Which attackers won at first, and what changed | Its counting of excuses was **replaced** by [summaries](decisions/summaries.md) and [penalty](decisions/penalty.md) |
| [test-bed.md](decisions/test-bed.md) | Attackers that beat the first version, checks that no longer look away, a gate without dice, and a bound on any routing | Stands |

| carrying traffic | | its decision |
|---|---|---|
| [steering.md](decisions/steering.md) | One loop with buckets, prices and probes in place of three controllers, and the variants that lost | Stands, amended by [suspects](decisions/suspects.md), [few-routes](decisions/few-routes.md) |
| [few-routes.md](decisions/few-routes.md) | Shared detours, large buckets first, what shunning costs, and quicker splitting | Stands, amended by [coming-to-rest](decisions/coming-to-rest.md) |
| [coming-to-rest.md](decisions/coming-to-rest.md) | Probes that find no room, coarser buckets, and what still misses on full links | Stands |
| [whole-flows.md](decisions/whole-flows.md) | Split flows become whole again, and stalls move no traffic | Stands |
| [held-markers.md](decisions/held-markers.md) | Probes make no segments and no summaries | Stands |
| [suspects.md](decisions/suspects.md) | Suspects one router at a time, moves only to where there is room, and a queue of two levels | Stands, amended by [doubts](decisions/doubts.md) |
| [doubts.md](decisions/doubts.md) | Telling a dropper from a full queue by the order of its drops, and clearing a queue by copies | Stands |
| [wilful-harm.md](replaced/wilful-harm.md) | After harm that no fault causes, traffic does not go back for want of room | Undone |
| [suspicion.md](decisions/suspicion.md) | One table of decaying suspicion, which lost, and the rule from it that was kept: traffic returns only after copies | Stands |
| [thin-queues.md](decisions/thin-queues.md) | Four reasons why streams starve on thin links, three mends, and what an ideal queue would leave | Stands |
| [ranks.md](decisions/ranks.md) | Four bits in the stamp that spare small customers and flows, and what they show a transit router | Stands |
| [last-faults.md](decisions/last-faults.md) | The faults that kept the third design from landing, the defences that lost, and why streams still starve | Stands |
| [full-links.md](replaced/full-links.md) | Who goes first on a full link, spreading a flow over several routes, and what a stream is owed | **Replaced** by [steering](decisions/steering.md), [queue](decisions/queue.md) and [floors](decisions/floors.md) |
| [queue.md](decisions/queue.md) | What capacity counts, CoDel and ECN, and why ongoing flows lost their weight | Stands |
| [reservations.md](replaced/reservations.md) | The last free excuse, and grants that nobody signs | **Replaced** by [floors](decisions/floors.md). Their last commit is `27361cb` |
| [thin-routes-and-control.md](decisions/thin-routes-and-control.md) | Congestion as an excuse on thin routes, and the cost of control on full links | Stands, but for its reservations: see [floors](decisions/floors.md) |
| [starving-flows.md](replaced/starving-flows.md) | Seven mistakes that starved flows, which packet a queue drops, and trunk reservation | **Replaced** by [steering](decisions/steering.md), [queue](decisions/queue.md) and [suspects](decisions/suspects.md) |
| [congestion.md](replaced/congestion.md) | Displaced traffic, fair queues, and control bytes under loss | **Replaced** by [steering](decisions/steering.md) and [queue](decisions/queue.md). Fair queueing between ingresses stays |
| [fast-reroute.md](decisions/fast-reroute.md) | Leaving a silent link before it is down, and the loss of three sites | Stands, but what was stranded is now sent again |
| [dark-sites.md](decisions/dark-sites.md) | Leaving a failed site whole, without giving two liars a lever | Stands |
| [circuits.md](decisions/circuits.md) | Parallel circuits and bundles as one link | Stands |
| [features.md](decisions/features.md) | Version 7 as the last flag day | Stands |
| [claimants.md](decisions/claimants.md) | Why `honest-storm` starved its stream, and a count for each ingress that claims victims | Stands |
| [equal-parts.md](decisions/equal-parts.md) | A claim gets its third of a thin link, and takes nothing from a modest ingress | Stands. Amends [claimants](decisions/claimants.md) |
| [acquittals.md](decisions/acquittals.md) | Copies of the victim's packets acquit any suspect, within a budget | Stands. Amends [suspicion](decisions/suspicion.md) |
| [false-suspects.md](decisions/false-suspects.md) | Two regressions traced, three rules that remember harm not kept, and the random runs' failures by cause | Stands. Amends [acquittals](decisions/acquittals.md) |
| [stretches.md](decisions/stretches.md) | Harm is evidence about a stretch, and the ingress avoids a few routers that explain them all | Stands. Amends [suspects](decisions/suspects.md) |
| [one-set-of-rules.md](decisions/one-set-of-rules.md) | Steering has the same rules at every size | Stands |
| [rails.md](decisions/rails.md) | Thirteen ways to spread a trunk, and 3,200 routers with the best | Stands |
| [short-steps.md](decisions/short-steps.md) | What made steps long at 3,200 routers, and the hub as sites return | Stands |
| [the-whole-storm.md](decisions/the-whole-storm.md) | 3,200 routers in the rig, uncut and judged: a map fetched 27 times, and a convict's rail | Stands. Each fresh seed misses the table |
| [crowded-cores.md](decisions/crowded-cores.md) | 18 small changes, each timed by itself at 640 processes, and why a hop costs more after the attacks | Stands. The aim is missed |
| [thin-links.md](decisions/thin-links.md) | Why `excuses` failed: shunning crowded thin links, or one attacker never struck | Both are mended |
| [costs-0.4.0.md](runs/costs-0.4.0.md) | What the fixes of 0.4.0 cost Harrowgate as 640 processes | No promise breaks. By medians of three noisy pairs, a hop takes 2.5% more CPU, loss is 15.3% against 10.6%, and bypass 0.68 s against 0.50 |
| [repeats.md](decisions/repeats.md) | Fast reroute that keeps flows in order | Stands |
| [handover.md](decisions/handover.md) | Resends at every change of way | Stands |
| [links.md](decisions/links.md) | Liveness and flooding on 9,000 links | Stands. The fixed dead time, and avoiding a router that was just lost, were replaced by [penalty](decisions/penalty.md) |
| [thin-flooding.md](decisions/thin-flooding.md) | Feeds and offers, appended admissions, and the roster | Stands. It replaces the flooding of bulk news in [links](decisions/links.md) |
| [control-traffic.md](decisions/control-traffic.md) | Control bytes by kind, sleeping segments, fewer reports, and a shared signature that lost | Stands. The aim of 0.4% is not reached |
| [control-work.md](decisions/control-work.md) | Sleeping links, admissions in a crowd, findings by lot, and shorter answers that were left out | Stands, amended by [short-forms](decisions/short-forms.md). Not timed by itself at full size |
| [short-forms.md](decisions/short-forms.md) | Control bytes field by field, shorter reports and summaries, and what bounds them | Stands. Simulated Harrowgate meets its limit, but not the aim of 0.4% |
| [fixed-work.md](decisions/fixed-work.md) | Huge pages for code and heap, events written together, and walks that wait until something is due | Stands. Timed only on cuts |
| [handshake.md](decisions/handshake.md) | Noise with cookies in place of a home-made handshake, and renewing keys within a session | Stands |
| [clocks.md](decisions/clocks.md) | Whose clock gives way, and how soon a link returns | Stands, amended by [split-clocks](decisions/split-clocks.md) |
| [knowing-the-time.md](decisions/knowing-the-time.md) | Routers that know the time outweigh those that guess, and a wrong mesh steps to its hosts' time | Stands |
| [dates-across-a-step.md](decisions/dates-across-a-step.md) | A date is kept with its shift, so what it dates keeps its age when the mesh steps | Stands |
| [packet-time.md](decisions/packet-time.md) | Packets have a time of their own, so a step of the whole mesh loses none | Stands |
| [split-clocks.md](decisions/split-clocks.md) | Clocks that split within one island, and links that are choked | Stands |
| [forwarding.md](decisions/forwarding.md) | One router on one core | Stands |
| [batching.md](decisions/batching.md) | How packets share datagrams | Stands. When reports leave is now in [gaps](decisions/gaps.md) |
| [overload.md](replaced/overload.md) | Why a mesh that was short of CPU collapsed, and what broke the loops | **Replaced** by [penalty](decisions/penalty.md). Shedding stays |
| [harrowgate-costs.md](decisions/harrowgate-costs.md) | Where the CPU of 640 processes goes, beside the first version, and a check of work in the gate | Stands |
| [large-meshes.md](decisions/large-meshes.md) | 3,200 routers: each target and where it stands, and the longest steps | Stands |
| [flat-cost.md](decisions/flat-cost.md) | What news costs a router on a large map: findings, storms, offers and musters | Stands. It replaces the fixed waits of [storms](decisions/storms.md) |
| [storms.md](decisions/storms.md) | A burst of flooded news that 640 processes did not get over, and what still fails there | Stands |
| [scale.md](replaced/scale.md) | 640 routers on one machine and on sixteen, bottleneck by bottleneck | A record of the first version |
| [continent-hosts.md](runs/continent-hosts.md) | 3,200 real routers on many machines | Current |
| [growth.md](replaced/growth.md) | 2,560 routers, spreading displaced traffic, and a machine lost | A record of the first version. Its spreading of traffic was **replaced** by [steering](decisions/steering.md) |
| [line-rate.md](decisions/line-rate.md) | Each target for one router's speed, with its attempts and roofline; and what 100 Gbit/s would need | Stands. Seven targets are missed |
| [kernel-routes.md](decisions/kernel-routes.md) | Prefixes that fail over, and a full BGP table at the edge | Stands |
| [routing-tables.md](decisions/routing-tables.md) | Following policy rules by asking the kernel, and not by copying them | Stands |
| [ordinary-hosts.md](decisions/ordinary-hosts.md) | A firewall that is put back and not locked, source addresses, and slow and full disks | Stands, but for the firewall and the borrowed address |
| [own-routes.md](decisions/own-routes.md) | The routes into the mesh: their metric, their source, aggregates, and comparing them with the kernel's | Stands |
| [discard-routes.md](decisions/discard-routes.md) | An `unreachable` route lies under each of the router's own, and outlasts it | Stands |
| [prefix-owners.md](decisions/prefix-owners.md) | Whose prefix it is: withdrawals, and the prefixes within an aggregate | Stands |
| [testing-trains-and-reroute.md](runs/testing-trains-and-reroute.md) | What bad wires, crashes and damaged files did to trains, fast reroute, the store and the roster | Stands |
| [testing-circuits-and-keys.md](runs/testing-circuits-and-keys.md) | What faults and bad input did to threads, circuits, keys, orders and the NOC | A record |
| [sanitized-runs.md](runs/sanitized-runs.md) | Real routers with random faults under sanitizers, and how the leads on crashes and hangs ended | Current |
| [locked-firewall.md](decisions/locked-firewall.md) | A firewall that no flush reaches, and that a saved ruleset can hold | Stands |
| [unnamed-wires.md](decisions/unnamed-wires.md) | Asking the operator where a wire cannot be told, and why the guessing stays elsewhere | Stands |
| [offloads.md](decisions/offloads.md) | One TCP flow, and who may drop to keep its queue short | Stands |
| [trains.md](decisions/trains.md) | One number for up to 64 KB, one hash for tag and checksum, one socket, and link state fetched ahead | Stands. Adds to [offloads](decisions/offloads.md) |
| [packet-path.md](decisions/packet-path.md) | Batches that fetch ahead, slates for the census, and how many passes a packet needs | Stands. The aim of 300 ns is missed |
| [packet-pipeline.md](decisions/packet-pipeline.md) | Fetching ahead in steps, cheaper hashes and signatures, and what grows after an attack | Stands. Replaces the batches and the log of packet-path.md. The aim of 16 cores is missed |
| [hashes.md](decisions/hashes.md) | Which hash reads a packet, on processors without AVX-512 | Partly replaced by [vector-hashes](decisions/vector-hashes.md) |
| [vector-hashes.md](decisions/vector-hashes.md) | Our own GHASH and NH, sending without a copy, and the firewall's sets; AEGIS and others as patches | Stands |
| [forwarding-table.md](decisions/forwarding-table.md) | One cache line for each route, and a probed table of prefixes | Stands. Overturns a choice of [packet-pipeline](decisions/packet-pipeline.md) |
| [searches.md](decisions/searches.md) | Cheaper path searches with the same results, one budget for them, and a trace on a full link | Stands |
| [findings-by-offers.md](decisions/findings-by-offers.md) | Offers halve the bytes of records, but cost customers packets | Stands, at the second try |
| [compiler.md](decisions/compiler.md) | A recorded profile, optimisation across libraries, and a cheaper hash for the log | Stands |
| [starved-routers.md](decisions/starved-routers.md) | Why the last router heard of blame so late on full cores, and what shedding more costs | Stands. Changes the shedding of overload.md |
| [the-dip.md](decisions/the-dip.md) | Why 640 processes that fit at rest ran out of CPU in an attack: one disk, the turn, shedding and the scheduler | Stands. Replaces the weights and last runs of harrowgate-costs.md |
| [twelve-cores.md](decisions/twelve-cores.md) | Why 640 routers collapsed on a third of their cores, and why an accused router was never named | Stands |
| [collapse.md](decisions/collapse.md) | What makes 640 routers collapse: three loops, 21 runs, and five cures to try | The cures are in [doing-less](decisions/doing-less.md) |
| [dated-back.md](decisions/dated-back.md) | An accusation that is dated back spoils only the epochs that it adds | Stands |
| [harrowgate-0.4.0.md](runs/harrowgate-0.4.0.md) | Harrowgate as 640 processes in turn with three earlier commits, its outages, and the kick | Measurements. Most targets are met in one run of three |
| [harrowgate-0.4.1.md](runs/harrowgate-0.4.1.md) | 640 processes on even and uneven hosts, in turn with 0.4.0 | Measurements |
| [harrowgate-with-cures.md](runs/harrowgate-with-cures.md) | Harrowgate as 640 processes after the work on speed, in turn with earlier commits | Measurements. The targets are missed |
| [doing-less.md](decisions/doing-less.md) | A late router does less: the cures for the collapse, two more causes, and what each gains | Stands. Seals come back too late |
| [the-kick.md](decisions/the-kick.md) | News of waiting summaries kept up the storm. Why the accused first cost copies | Stands. The last router still seals too late |
| [where-the-time-goes.md](runs/where-the-time-goes.md) | Each phase of the main job at half, 90% and all of 640 routers, its limit, and why the edges are last | Measurements. The aims are missed |
| [working-memory.md](decisions/working-memory.md) | Heap that is touched before the router starts, and mimalloc | Stands |
| [threads.md](decisions/threads.md) | Several threads round one router, whole trains, the roofline, and a trial of bundles | Stands. Its targets are missed |
| [backpressure.md](decisions/backpressure.md) | A transit router that is sent more than its processor can carry | Stands |
| [up-to-date.md](decisions/up-to-date.md) | When a router may seal, answer and vouch: absence and refused records | Stands. It replaces the 10 s rule and the head count of [whole-stores](decisions/whole-stores.md) |
| [daemon.md](decisions/daemon.md) | When to wake, and what to believe of a disk | Stands |

| finding out whether it works | | its decision |
|---|---|---|
| [promise-audit.md](runs/promise-audit.md) | The promises, checked from outside on real machines | All three designs. The convictions that it saw lapse in the first are mended in [ledger](decisions/ledger.md) |
| [check-review.md](runs/check-review.md) | Whether the checks and attack tests are still strict after their changes | A record. [test-bed](decisions/test-bed.md) has the later checks |
| [harmed-share.md](decisions/harmed-share.md) | Checks that measure the harm, and ask only for what is possible | Stands |
| [hostile-review.md](runs/hostile-review.md) | Attacks designed from the protocol alone | A record. Its rules for excuses, overload and dating records were **replaced** by [summaries](decisions/summaries.md), [penalty](decisions/penalty.md) and [ledger](decisions/ledger.md) |
| [random-simulation.md](decisions/random-simulation.md) | Random scenarios and planted bugs | Stands. Fresh seeds in the test suite were replaced by [test-bed](decisions/test-bed.md) |
| [seeds.md](decisions/seeds.md) | Tests that count failures over many seeds, and a random stream for each part | Stands |
| [fuzzing.md](decisions/fuzzing.md) | Hostile bytes from a peer that holds a real key | Stands |
| [flaky-tests.md](runs/flaky-tests.md) | Tracing the tests and promises that failed now and then | Three causes found, one likely, and three not |
| [flaky-tests-0.4.1.md](runs/flaky-tests-0.4.1.md) | The same after 0.4.0, and the first run of the third list of promises | Five causes found; one test can still fail, and one is not traced |
| [flaky-tests-0.4.0.md](runs/flaky-tests-0.4.0.md) | The same for 0.4.0, with routers paused at random | Six causes found, and five tests left |
| [gate.md](decisions/gate.md) | Making `scripts/test` fast: unity builds, one graph of jobs, linters | Stands. The aims of 15 and 5 minutes are missed |
| [simulator.md](decisions/simulator.md) | A scenario in virtual time | Stands. Links are now sized as in [queue](decisions/queue.md) |
| [simulator-at-scale.md](decisions/simulator-at-scale.md) | 10,000 routers in one process, and a price for their CPU | Stands |
| [measured-cpu.md](decisions/measured-cpu.md) | A simulator that charges each router its real CPU time | Stands |
| [lab.md](decisions/lab.md) | A scenario as real processes | Stands |
| [operator-view.md](decisions/operator-view.md) | What the operator sees | Stands |
| [noc.md](decisions/noc.md) | Asking routers over TLS, and asking 3,200 of them | Stands |
| [page-operations.md](decisions/page-operations.md) | What the page shows of drains, orders, rates and failures, and on whose word | Stands |
| [page-login.md](decisions/page-login.md) | TLS and a login for the page | Stands |
| [checked-roll-outs.md](decisions/checked-roll-outs.md) | `tally diff`: each router tells of its own files | Stands |
| [operator-keys.md](decisions/operator-keys.md) | Keys made on routers, replacing the operator's key, and a faster `keygen` | Stands, but for where the list comes from |
| [operators-folder.md](decisions/operators-folder.md) | One lock and one commit for the operator's folder, and a rotation that asks the routers | Stands |
| [dead-certificates.md](decisions/dead-certificates.md) | One answer to whether a certificate's word still counts | Stands |
| [signed-answers.md](decisions/signed-answers.md) | An answer says who holds it and as of when, for 2f + 1 signatures | Stands |
| [most-of-the-mesh.md](decisions/most-of-the-mesh.md) | Status 0 takes over (n + f) / 2 routers, and pardons and new keys are confirmed at every router | Stands. Replaces the 2f + 1 signers of [signed-answers](decisions/signed-answers.md) |
| [who-was-hurt.md](decisions/who-was-hurt.md) | Which customers an incident is said to have hurt | Stands |
| [one-date.md](decisions/one-date.md) | A verdict's date is stored once, in the ledger | Stands. Replaces the dates of [incidents-by-key](decisions/incidents-by-key.md) |
| [planned-work.md](decisions/planned-work.md) | When a drained failure is free, and signed orders outside the ledger | Stands |
| [customer-counts.md](decisions/customer-counts.md) | Each customer's loss, and `tally explain` with thousands of verdicts | Stands |
| [counts-that-last.md](decisions/counts-that-last.md) | How customers' counts are stored, dated and known to be whole | Stands |
| [copies-at-neighbors.md](decisions/copies-at-neighbors.md) | How counts and the record of harm outlast a router's disk | Stands. Its note of progress was replaced by the next |
| [counts-that-check-themselves.md](decisions/counts-that-check-themselves.md) | Any file can be put back: an owner for counts, and a note of progress that lists what it rests on | Stands |
| [busy-or-not.md](decisions/busy-or-not.md) | Telling a busy router from one that only says so, and a restart that keeps its routes | Stands |
| [stored-effects.md](decisions/stored-effects.md) | An order's effect follows from what is stored; checksums; a synced spare copy of blame | Stands |
| [testers-passes.md](runs/testers-passes.md) | What independent testers found in each pass, and what the fixes cost | Stands |
| [runs-edge-and-hosts.md](runs/runs-edge-and-hosts.md) | A tester's trials of the edge, the host and the operator's orders in 0.4.0 | A record |
| [runs-seals-and-answers.md](runs/runs-seals-and-answers.md) | A tester's trials of seals, answers, dates and the upgrade to 0.4.0 | A record |
| [second-reading-0.4.0.md](runs/second-reading-0.4.0.md) | A second reading of the tests that 0.4.0 edited: what was mended, and what stays looser | A record |
| [scripts-0.4.1.md](runs/scripts-0.4.1.md) | The testers' scripts for leaks and losses, run again after the fixes | 28 of 29 hold |
| [strict-again.md](runs/strict-again.md) | Each check that 0.4.0 loosened, and what stands now | Stands |
| [second-reading-planes.md](runs/second-reading-planes.md) | A second reading of the boundary, the store's journal, forward secrecy and the tests that they edited | A record |
| [second-reading-threads.md](runs/second-reading-threads.md) | A second reading of the control thread, a pardon's allowance, and the changes and tests that landed with them | A record |
| [second-reading-twins.md](runs/second-reading-twins.md) | A reading for repeated code and rigs, code for older programs, switches that are off, and files as people save them | A record |
| [slow-attacks.md](runs/slow-attacks.md) | The five hostile tests that run only before a release | Current |
| [testers-of-planes.md](runs/testers-of-planes.md) | A test of the store's journal, the ledger's fetch, probes and forecasts on real routers | A record |
| [testers-of-speed.md](runs/testers-of-speed.md) | A test of the quicker paths on real routers: two finds beside FRR, and no false blame | A record |
| [second-reading-speed.md](runs/second-reading-speed.md) | A second reading of the quicker hashes, tables and cures, and of the tests that they edited | A record |
| [slow-hosts-0.4.0.md](runs/slow-hosts-0.4.0.md) | 640 processes on 40 machines, and beside hosts that lose half of their time | A tester's measurements of f5a8072e. A few slow hosts bring the mesh down |
| [last-check-0.4.0-outside.md](runs/last-check-0.4.0-outside.md) | What 0.4.0 promises anew, the control thread and the upgrade, checked from outside | A record of 3bd4ff5f and 2f5810f5 |
| [last-check-0.4.0-speed.md](runs/last-check-0.4.0-speed.md) | 640 processes and one router's rate, in turn with three earlier commits | Measurements of 3bd4ff5f. Four of Harrowgate's six targets are met on every seed, and its limit on outages on one |
| [last-check-0.4.0-promises.md](runs/last-check-0.4.0-promises.md) | `promise-check` three times, 5,380 random scenarios and the testers' scripts, after the last fixes of 0.4.0 | A record of 2f5810f5. Rows 4 and 98 are not traced |
| [half-0.4.0.md](runs/half-0.4.0.md) | Traffic, a conviction and copies in a mesh that is half release 0.4.0 | A record of f4bf300f |
| [last-check-0.3.0-speed.md](runs/last-check-0.3.0-speed.md) | 640 processes and one router's transit, before and after the fixes of 0.3.0 | Measurements. The 640 are slower, and the cause is not known |
| [last-check-0.3.0-promises.md](runs/last-check-0.3.0-promises.md) | The promises, checked from outside after the last fixes of 0.3.0 | A record of 529ba299 |
| [manual.md](decisions/manual.md) | One page of 118 KB becomes a design, a protocol and a policy | Stands |
| [the-boundary.md](decisions/the-boundary.md) | Taking the control plane out of the data plane's reach, and the rules that replace the one thread | Stands |
| [the-workers-table.md](decisions/the-workers-table.md) | A worker forwards by a table, and asks the control plane nothing | Stands |
| [control-thread.md](decisions/control-thread.md) | The control plane on its own thread: holds, the lease and planted bugs | Stands. A hold has no bound |
| [several-workers.md](decisions/several-workers.md) | A thread, a socket and a log for each worker, rings between them, and what wide links need | A patch |
| [unmerged.md](decisions/unmerged.md) | Several workers: built, and not in the product | Patches |
| [what-if.md](decisions/what-if.md) | Forecasts by the routers' own planner, and how far off they are | Stands. The aim of 10 points is missed |
| [link-probes.md](decisions/link-probes.md) | `tally trace`, and probes that name a box between two routers | Stands |
| [arm64.md](decisions/arm64.md) | A fallback that gives the same bytes, a library that did not, and the container image | Stands |
| [forward-secrecy.md](decisions/forward-secrecy.md) | One exchange for each pair and boot, then a chain of keys | Built, as a patch |
| [the-move.md](decisions/the-move.md) | Folders for two planes, and the field's words in the code | Stands |
| [incident-drill.md](runs/incident-drill.md) | A newcomer's drill | A record of the first version |

## Bugs

Each bug has a page in [bugs/](bugs/README.md).
