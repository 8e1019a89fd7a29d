# The journal

One page for each decision: the problem, what was tried, the numbers, and what we got wrong. A page's figures are from
the time of its decision; [the README](../README.md#results) has the latest. The protocol has
[a glossary](../docs/protocol.md#glossary).

The router was rewritten after its *first version*, `bb59a2c`, and again after its *second*, `27361cb`. Pages whose decisions were replaced are kept as they were
written, so they name mechanisms and files that are gone.

| catching attackers | | its decision |
|---|---|---|
| [traces.md](traces.md) | Tally each route and trace one packet: the fast way to an attacker. **Start here** | Stands. What followed an excuse was replaced by [summaries](summaries.md) |
| [summaries.md](summaries.md) | Signed counts at the ends of every segment, and what they cost | Stands. Its judging was **replaced** by [account](account.md) |
| [account.md](account.md) | Whatever is not confirmed is a debit, and each allowance is rationed or public | Stands |
| [floors.md](floors.md) | A standing promise to victims, beside the reservations that it replaces | Stands |
| [slewed-sessions.md](slewed-sessions.md) | How a slewed clock got a correct segment accused, and the model that now sees it | Stands |
| [needless-verdicts.md](needless-verdicts.md) | A thousand verdicts on one silent hub, and the wait that leaves a few dozen | Stands |
| [control-messages.md](control-messages.md) | What a neighbour's control message may cost | Stands |
| [baseline.md](baseline.md) | The published judge, with its loss threshold, and what it gets wrong | Stands, as the yardstick |
| [tallies.md](tallies.md) | Sequence numbers against keyed sums, full sets and sketches | Stands. [summaries](summaries.md) adds the counts on segments that it rejected |
| [gaps.md](gaps.md) | Reporting a gap at once, reordering and delay as harm, and no timer for thin routes | Stands |
| [bounds.md](bounds.md) | Which way each bounded table fails, refusing bad routes, and indexing the packet log | Stands |
| [packets.md](packets.md) | Encryption without stored nonces, and 1,400 bytes on any route | Stands |
| [digest.md](digest.md) | A private fingerprint in place of SHA-256 | Stands, amended by [bounds](bounds.md) and [packets](packets.md) |
| [link-repair.md](link-repair.md) | Repairing the wire's losses, against allowing for them | Stands. [order](order.md) adds to it |
| [order.md](order.md) | Keeping order on each link, against restoring it at the egress, with real TCP | Stands |
| [penalty.md](penalty.md) | One penalty for bad wires, failing links and lossy segments, and a shortage of CPU without votes | Stands |
| [epochs.md](epochs.md) | Agreement without a quorum, and its model | Stands. Its registers were replaced by [ledger](ledger.md) |
| [ledger.md](ledger.md) | Slots for verdicts without blame, convictions that last, and a flooder that the mesh does not multiply | Stands |
| [imitation.md](imitation.md) | Attackers that hide in failing, full or young links | **Replaced** by [summaries](summaries.md), [penalty](penalty.md) and [floors](floors.md) |
| [attackers.md](attackers.md) | Which attackers won at first, and what changed | Its counting of excuses was **replaced** by [summaries](summaries.md) and [penalty](penalty.md) |
| [test-bed.md](test-bed.md) | Attackers that beat the first version, checks that no longer look away, a gate without dice, and a bound on any routing | Stands |

| carrying traffic | | its decision |
|---|---|---|
| [steering.md](steering.md) | One loop with buckets, prices and probes in place of three controllers, and the variants that lost | Stands, amended by [suspects](suspects.md) |
| [suspects.md](suspects.md) | Suspects one router at a time, moves only to where there is room, and a queue of two levels | Stands |
| [last-faults.md](last-faults.md) | The faults that kept the third design from landing, the defences that lost, and why streams still starve | Stands |
| [full-links.md](full-links.md) | Who goes first on a full link, spreading a flow over several routes, and what a stream is owed | **Replaced** by [steering](steering.md), [queue](queue.md) and [floors](floors.md) |
| [queue.md](queue.md) | What capacity counts, CoDel and ECN, and why ongoing flows lost their weight | Stands |
| [reservations.md](reservations.md) | The last free excuse, and grants that nobody signs | **Replaced** by [floors](floors.md). Their last commit is `27361cb` |
| [thin-routes-and-control.md](thin-routes-and-control.md) | Congestion as an excuse on thin routes, and the cost of control on full links | Stands, but for its reservations: see [floors](floors.md) |
| [starving-flows.md](starving-flows.md) | Seven mistakes that starved flows, which packet a queue drops, and trunk reservation | **Replaced** by [steering](steering.md), [queue](queue.md) and [suspects](suspects.md) |
| [congestion.md](congestion.md) | Displaced traffic, fair queues, and control bytes under loss | **Replaced** by [steering](steering.md) and [queue](queue.md). Fair queueing between ingresses stays |
| [links.md](links.md) | Liveness and flooding on 9,000 links | Stands. The fixed dead time, and avoiding a router that was just lost, were replaced by [penalty](penalty.md) |
| [handshake.md](handshake.md) | Noise with cookies in place of a home-made handshake, and renewing keys within a session | Stands |
| [clocks.md](clocks.md) | Whose clock gives way, and how soon a link returns | Stands, amended by [split-clocks](split-clocks.md) |
| [split-clocks.md](split-clocks.md) | Clocks that split within one island, and links that are choked | Stands |
| [forwarding.md](forwarding.md) | One router on one core | Stands |
| [batching.md](batching.md) | How packets share datagrams | Stands. When reports leave is now in [gaps](gaps.md) |
| [overload.md](overload.md) | Why a mesh that was short of CPU collapsed, and what broke the loops | **Replaced** by [penalty](penalty.md). Shedding stays |
| [storms.md](storms.md) | A burst of flooded news that 640 processes did not get over, and what still fails there | Stands |
| [scale.md](scale.md) | 640 routers on one machine and on sixteen, bottleneck by bottleneck | A record of the first version |
| [growth.md](growth.md) | 2,560 routers, spreading displaced traffic, and a machine lost | A record of the first version. Its spreading of traffic was **replaced** by [steering](steering.md) |
| [line-rate.md](line-rate.md) | What 100 Gbit/s would need | Arithmetic, from the first version's costs |
| [kernel-routes.md](kernel-routes.md) | Prefixes that fail over, and a full BGP table at the edge | Stands |
| [offloads.md](offloads.md) | One TCP flow, and who may drop to keep its queue short | Stands |
| [daemon.md](daemon.md) | When to wake, and what to believe of a disk | Stands |

| finding out whether it works | | its decision |
|---|---|---|
| [promise-audit.md](promise-audit.md) | The promises, checked from outside on real machines | All three designs. The convictions that it saw lapse in the first are mended in [ledger](ledger.md) |
| [check-review.md](check-review.md) | Whether the checks and attack tests are still strict after their changes | A record. [test-bed](test-bed.md) has the later checks |
| [harmed-share.md](harmed-share.md) | Checks that measure the harm, and ask only for what is possible | Stands |
| [hostile-review.md](hostile-review.md) | Attacks designed from the protocol alone | A record. Its rules for excuses, overload and dating records were **replaced** by [summaries](summaries.md), [penalty](penalty.md) and [ledger](ledger.md) |
| [random-simulation.md](random-simulation.md) | Random scenarios and planted bugs | Stands. Fresh seeds in the test suite were replaced by [test-bed](test-bed.md) |
| [fuzzing.md](fuzzing.md) | Hostile bytes from a peer that holds a real key | Stands |
| [simulator.md](simulator.md) | A scenario in virtual time | Stands. Links are now sized as in [queue](queue.md) |
| [lab.md](lab.md) | A scenario as real processes | Stands |
| [operator-view.md](operator-view.md) | What the operator sees | Stands |
| [busy-or-not.md](busy-or-not.md) | Telling a busy router from one that only says so, and a restart that keeps its routes | Stands |
| [incident-drill.md](incident-drill.md) | A newcomer's drill | A record of the first version |

## Bugs

One page for each bug that was found at `3b1411c` or since: how it showed, its cause, its fix, its test and what it cost.

A bug that is only partly fixed is classed by what remains of it.

- **Impossible:** its page argues, for all that remains, that no fix can exist without breaking another promise.
- **Tried and failed:** its page records a real attempt at what remains.
- **Not reached:** some of what remains has neither. A fix that was only weighed, or put aside for its cost, counts as not reached.

| class | bugs | of those, partly fixed | pages |
|---|---|---|---|
| fixed | 167 |  | [a-run-destroys-the-keys](bug-a-run-destroys-the-keys.md), [abridged-cpu](bug-abridged-cpu.md), [accusation-race](bug-accusation-race.md), [aggregate-beats-multipath](bug-aggregate-beats-multipath.md), [agree-compares-nothing](bug-agree-compares-nothing.md), [alert-on-one-routers-word](bug-alert-on-one-routers-word.md), [alerts-silenced](bug-alerts-silenced.md), [alter-unsummed](bug-alter-unsummed.md), [answers-while-behind](bug-answers-while-behind.md), [asking-stalls-the-router](bug-asking-stalls-the-router.md), [audit-keeps-the-replaced](bug-audit-keeps-the-replaced.md), [back-into-the-hole](bug-back-into-the-hole.md), [bad-wire-then-surge](bug-bad-wire-then-surge.md), [barred-credit](bug-barred-credit.md), [blocked-log](bug-blocked-log.md), [calm-early-drop](bug-calm-early-drop.md), [capacity-reload](bug-capacity-reload.md), [cheapest-way-too-long](bug-cheapest-way-too-long.md), [checked-trains](bug-checked-trains.md), [churn-loses-route-changes](bug-churn-loses-route-changes.md), [clean-way-missed](bug-clean-way-missed.md), [clock-step-back](bug-clock-step-back.md), [complainers-deferred](bug-complainers-deferred.md), [congested-in-the-first-second](bug-congested-in-the-first-second.md), [control-before-data](bug-control-before-data.md), [correct-router-distrusted](bug-correct-router-distrusted.md), [crash-loop-is-lossy](bug-crash-loop-is-lossy.md), [customer-source](bug-customer-source.md), [cut-twice](bug-cut-twice.md), [dead-key-proves-a-name](bug-dead-key-proves-a-name.md), [dead-key-upheld](bug-dead-key-upheld.md), [deleted-log](bug-deleted-log.md), [detail-on-one-word](bug-detail-on-one-word.md), [device-flap](bug-device-flap.md), [dissector-trains](bug-dissector-trains.md), [doubts-an-honest-queue](bug-doubts-an-honest-queue.md), [drain-says-failed](bug-drain-says-failed.md), [drained-relay](bug-drained-relay.md), [ef-surge](bug-ef-surge.md), [egress-loop](bug-egress-loop.md), [endless-reports](bug-endless-reports.md), [endless-self-accusation](bug-endless-self-accusation.md), [equal-metric](bug-equal-metric.md), [events-disk-hangs](bug-events-disk-hangs.md), [evidence-file-lost](bug-evidence-file-lost.md), [evidence-file-names](bug-evidence-file-names.md), [explain-after-restart](bug-explain-after-restart.md), [explain-suspects-a-busy-router](bug-explain-suspects-a-busy-router.md), [export-overwrites](bug-export-overwrites.md), [false-partition](bug-false-partition.md), [fetched-once](bug-fetched-once.md), [forgotten-fullness](bug-forgotten-fullness.md), [fsync-error](bug-fsync-error.md), [full-disk-flap](bug-full-disk-flap.md), [half-reload](bug-half-reload.md), [halves-do-not-add-up](bug-halves-do-not-add-up.md), [halves-glued](bug-halves-glued.md), [halves-in-two-runs](bug-halves-in-two-runs.md), [harm-on-anothers-route](bug-harm-on-anothers-route.md), [harm-to-another-stream](bug-harm-to-another-stream.md), [held-accusation](bug-held-accusation.md), [held-device](bug-held-device.md), [history-from-the-future](bug-history-from-the-future.md), [host-takeover](bug-host-takeover.md), [hostile-socket](bug-hostile-socket.md), [huge-inventory](bug-huge-inventory.md), [inquiry-not-resumed](bug-inquiry-not-resumed.md), [kernel-route-details](bug-kernel-route-details.md), [keygen-loses-keys](bug-keygen-loses-keys.md), [keygen-rename](bug-keygen-rename.md), [keygen-rerun](bug-keygen-rerun.md), [keygen-rerun-forgets-restart](bug-keygen-rerun-forgets-restart.md), [lagging-bursts](bug-lagging-bursts.md), [large-certificates](bug-large-certificates.md), [last-epoch-hang](bug-last-epoch-hang.md), [laundering](bug-laundering.md), [ledger-fetched-over-thin-links](bug-ledger-fetched-over-thin-links.md), [link-taken-out](bug-link-taken-out.md), [long-dead-time](bug-long-dead-time.md), [loss-on-one-word](bug-loss-on-one-word.md), [lossy-after-pardon](bug-lossy-after-pardon.md), [lossy-hubs](bug-lossy-hubs.md), [lowered-f](bug-lowered-f.md), [metrics-blocked](bug-metrics-blocked.md), [mixed-datagram-bytes](bug-mixed-datagram-bytes.md), [mixed-k](bug-mixed-k.md), [neighbours-pause-is-a-relapse](bug-neighbours-pause-is-a-relapse.md), [neighbours-step-is-a-failure](bug-neighbours-step-is-a-failure.md), [no-protocol-names](bug-no-protocol-names.md), [observe-only-on-one-word](bug-observe-only-on-one-word.md), [odd-encoding](bug-odd-encoding.md), [old-certificate](bug-old-certificate.md), [old-image-black-hole](bug-old-image-black-hole.md), [old-image-cut-off](bug-old-image-cut-off.md), [old-image-higher-f](bug-old-image-higher-f.md), [one-flow-two-egresses](bug-one-flow-two-egresses.md), [one-liar-convicts-anyone](bug-one-liar-convicts-anyone.md), [one-way-cut-gives-a-verdict](bug-one-way-cut-gives-a-verdict.md), [only-way-too-long](bug-only-way-too-long.md), [outage-ends-inquiry](bug-outage-ends-inquiry.md), [pace-cycles](bug-pace-cycles.md), [pace-overshoots](bug-pace-overshoots.md), [packets-outrun-a-certificate](bug-packets-outrun-a-certificate.md), [padded-findings](bug-padded-findings.md), [page-takes-memory](bug-page-takes-memory.md), [pardon-confirmed-but-void](bug-pardon-confirmed-but-void.md), [pardon-not-stored](bug-pardon-not-stored.md), [paused-router-distrusts](bug-paused-router-distrusts.md), [probe-reflection](bug-probe-reflection.md), [protection-wears-out](bug-protection-wears-out.md), [raised-f](bug-raised-f.md), [reflected-traces](bug-reflected-traces.md), [refused-accusation](bug-refused-accusation.md), [refused-before-pardon](bug-refused-before-pardon.md), [reload-k](bug-reload-k.md), [reload-refused](bug-reload-refused.md), [removed-author](bug-removed-author.md), [removed-owner](bug-removed-owner.md), [replay-after-49-days](bug-replay-after-49-days.md), [replay-after-step](bug-replay-after-step.md), [replay-without-room](bug-replay-without-room.md), [report-bitmaps](bug-report-bitmaps.md), [reports-in-many-names](bug-reports-in-many-names.md), [restart-misroutes](bug-restart-misroutes.md), [restarted-feeder-is-heard](bug-restarted-feeder-is-heard.md), [restarted-without-certificates](bug-restarted-without-certificates.md), [restore-changes-datagram-size](bug-restore-changes-datagram-size.md), [route-survives-restart](bug-route-survives-restart.md), [router-label-silences](bug-router-label-silences.md), [same-serial](bug-same-serial.md), [seal-accuses](bug-seal-accuses.md), [seal-forgets-the-conviction](bug-seal-forgets-the-conviction.md), [shared-prefix](bug-shared-prefix.md), [site-down-shown-up](bug-site-down-shown-up.md), [slewed-log](bug-slewed-log.md), [slow-disk-is-lossy](bug-slow-disk-is-lossy.md), [slow-stop](bug-slow-stop.md), [slow-verifier](bug-slow-verifier.md), [snapshot-accused](bug-snapshot-accused.md), [sound-store-discarded](bug-sound-store-discarded.md), [spent-liar](bug-spent-liar.md), [spoofed-peer](bug-spoofed-peer.md), [stale-fuzz-check](bug-stale-fuzz-check.md), [stale-routes](bug-stale-routes.md), [stale-stamps](bug-stale-stamps.md), [stalled-wire](bug-stalled-wire.md), [stolen-key-said-dead](bug-stolen-key-said-dead.md), [storm-slows-failover](bug-storm-slows-failover.md), [stray-wrong-victim](bug-stray-wrong-victim.md), [surge-kills-bgp](bug-surge-kills-bgp.md), [suspect-supplies-the-evidence](bug-suspect-supplies-the-evidence.md), [swaps-count-as-loss](bug-swaps-count-as-loss.md), [thin-route-stays](bug-thin-route-stays.md), [torn-disk-votes](bug-torn-disk-votes.md), [torn-mark-comes-late](bug-torn-mark-comes-late.md), [unhanded-pardon](bug-unhanded-pardon.md), [unsigned-offers](bug-unsigned-offers.md), [unsynced-at-start](bug-unsynced-at-start.md), [upheld-pardon-not-synced](bug-upheld-pardon-not-synced.md), [upheld-shown-unproven](bug-upheld-shown-unproven.md), [verdict-behind-the-attacker](bug-verdict-behind-the-attacker.md), [verdict-outlasts-pardon](bug-verdict-outlasts-pardon.md), [verify-obeys-file-names](bug-verify-obeys-file-names.md), [victim-forgotten](bug-victim-forgotten.md), [waiting-memory](bug-waiting-memory.md), [watch-hides-an-accusation](bug-watch-hides-an-accusation.md), [wrong-key-erases](bug-wrong-key-erases.md) |
| impossible | 21 | 15 | [excuses-are-not-named](bug-excuses-are-not-named.md), [forged-sources](bug-forged-sources.md), [ingress-ignores-a-verdict](bug-ingress-ignores-a-verdict.md), [liar-withholds-the-pardon](bug-liar-withholds-the-pardon.md), [overcertified-link](bug-overcertified-link.md), [rare-blackouts](bug-rare-blackouts.md)<br>*Partly fixed:* [clock-lure](bug-clock-lure.md), [dead-keys-convict](bug-dead-keys-convict.md), [empty-disk-seals-twice](bug-empty-disk-seals-twice.md), [empty-pair-votes](bug-empty-pair-votes.md), [map-from-the-boaster](bug-map-from-the-boaster.md), [mixed-f](bug-mixed-f.md), [needless-congested](bug-needless-congested.md), [old-disk-lifts](bug-old-disk-lifts.md), [old-pair-votes](bug-old-pair-votes.md), [raised-f-lifts](bug-raised-f-lifts.md), [readmitted-dropper](bug-readmitted-dropper.md), [restart-changes-probation](bug-restart-changes-probation.md), [slower-than-delta](bug-slower-than-delta.md), [stale-pardon](bug-stale-pardon.md), [stepped-far-end](bug-stepped-far-end.md) |
| tried and failed | 47 | 37 | [clock-stairs](bug-clock-stairs.md), [edge-of-life](bug-edge-of-life.md), [large-victim-stays](bug-large-victim-stays.md), [loss-after-the-storm](bug-loss-after-the-storm.md), [shunned-onto-a-thin-wire](bug-shunned-onto-a-thin-wire.md), [slow-from-the-first-packet](bug-slow-from-the-first-packet.md), [snapshot-is-lossy](bug-snapshot-is-lossy.md), [trickle-behind-resets](bug-trickle-behind-resets.md), [two-holders](bug-two-holders.md), [victim-in-a-cascade](bug-victim-in-a-cascade.md)<br>*Partly fixed:* [aggregate-black-hole](bug-aggregate-black-hole.md), [back-to-the-excluded](bug-back-to-the-excluded.md), [backup-reuses-id](bug-backup-reuses-id.md), [between-two-attackers](bug-between-two-attackers.md), [clock-links](bug-clock-links.md), [congestion-excuse](bug-congestion-excuse.md), [copies-fill-the-link](bug-copies-fill-the-link.md), [cuts-are-lossy](bug-cuts-are-lossy.md), [damaged-log](bug-damaged-log.md), [down-but-used](bug-down-but-used.md), [early-stamps](bug-early-stamps.md), [every-allowance](bug-every-allowance.md), [false-victims](bug-false-victims.md), [flood-at-640](bug-flood-at-640.md), [full-slots](bug-full-slots.md), [home-through-the-unstable](bug-home-through-the-unstable.md), [hub-of-crashers](bug-hub-of-crashers.md), [hub-stall](bug-hub-stall.md), [inquiries-crowd-summaries](bug-inquiries-crowd-summaries.md), [junk-in-anothers-name](bug-junk-in-anothers-name.md), [late-verdicts](bug-late-verdicts.md), [longer-way-called-slow](bug-longer-way-called-slow.md), [longer-way-is-paced](bug-longer-way-is-paced.md), [old-image-datagram-size](bug-old-image-datagram-size.md), [overdue-at-one-end](bug-overdue-at-one-end.md), [pace-yields](bug-pace-yields.md), [paused-answers](bug-paused-answers.md), [pinned-scenarios-starve](bug-pinned-scenarios-starve.md), [replay-after-restart](bug-replay-after-restart.md), [restart-ends-the-inquiry](bug-restart-ends-the-inquiry.md), [stale-mesh-size](bug-stale-mesh-size.md), [starved-summaries](bug-starved-summaries.md), [starving-streams](bug-starving-streams.md), [swapped-halves](bug-swapped-halves.md), [thin-victim-comes-home](bug-thin-victim-comes-home.md), [uncertified-link](bug-uncertified-link.md), [underlay-flood](bug-underlay-flood.md) |
| not reached | 10 | 6 | [driven-back-to-a-delayer](bug-driven-back-to-a-delayer.md), [silence-on-a-full-detour](bug-silence-on-a-full-detour.md), [silent-dropper-keeps-a-trickle](bug-silent-dropper-keeps-a-trickle.md), [thin-links-are-lossy](bug-thin-links-are-lossy.md)<br>*Partly fixed:* [collapse-at-640](bug-collapse-at-640.md), [lagging-judge](bug-lagging-judge.md), [late-author](bug-late-author.md), [lone-router-answers](bug-lone-router-answers.md), [two-surges](bug-two-surges.md), [wire-guess](bug-wire-guess.md) |
