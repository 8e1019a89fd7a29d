# Which caveats are limits, and which are bugs

A reader compared the guides of `a01601c2` with each other and with the five promises. They contradicted each other 24 times (C), and weakened a promise 37 times (W).
The table also goes through [the limits](../../docs/reference/limits.md) (L), and the pages that were called fixed but admitted a remainder (R).

The stronger promise stands. A caveat is a limit only with a reason why no program could do better. Anything else is a bug, which is fixed, or has its line in the README, its page and its marked test.
"Run" was tried on the programs; "read" was settled from the texts or the code only.

| | about | decision | open bugs | fixed bugs |
|---|---|---|---|---|
| C1 | `tally agree` and a router that is behind | Guide mended: 1 beside sound routers, 3 if all are behind. Run: `test_signed_answers.py` |  |  |
| C2 | A wrong file at a reload | Program mended. Run |  | [failed-reload-raises-no-alarm](../bugs/fixed/failed-reload-raises-no-alarm.md) |
| C3 | A resent packet | Guide mended: it is `unreported`. From the 42 runs on [that page](../bugs/open/customer-counts-off.md) |  |  |
| C4 | Forwarding before catching up | Guide mended: it learns what each neighbour holds first. Read | [empty-pair-votes](../bugs/open/empty-pair-votes.md) |  |
| C5 | What is lost with a disk | Guide mended. The drain was run | [lost-disk-ends-a-drain](../bugs/open/lost-disk-ends-a-drain.md) |  |
| C6 | Stored blame | Bug |  | [blame-in-the-log](../bugs/fixed/blame-in-the-log.md) |
| C7 | Rolling back | The promise stands, as no release has added a kind of record. An older router could not verify one, and to ignore it would split the seals. Run: `test_features.py` rolls a feature in and out |  |  |
| C8 | Restarts after a drain | Both sentences were promises, and cannot both hold: once the drain has ended with the restart, packets cross again, and a dropper could imitate a restart. Run: four restarts, each after `drain --wait`, gave no verdict. Four after one plain drain made both links `unstable`. `--keep` is for that |  | [drained-restart-unstable](../bugs/fixed/drained-restart-unstable.md) |
| C9 | A new operator's key | A reload takes it. Sample file mended. Run: `test_rotation.py` |  |  |
| C10 | A new certificate | Bug, for `k` and `f`. A new key or a first prefix changes `key` or `tun`, for which the same file asked for a restart. Run | [new-k-or-f-needs-a-restart](../bugs/open/new-k-or-f-needs-a-restart.md) |  |
| C11 | What an observer avoids | It obeys `avoid` too. Guide mended. Read |  |  |
| C12 | `f` + 2 links | README mended. Limit: see W1 |  |  |
| C13 | Hiding a conviction | Both hold: it takes a correct router's old answer too. Guide mended. Read | [map-from-the-boaster](../bugs/fixed/map-from-the-boaster.md) |  |
| C14 | Leaving a `congested` router | The guide now names both exceptions. Read | [congestion-excuse](../bugs/open/congestion-excuse.md), [large-victim-stays](../bugs/open/large-victim-stays.md) |  |
| C15 | The guaranteed rate | The guide now names the bug | [feigned-full-processor](../bugs/open/feigned-full-processor.md) |  |
| C16 | Alerts on one router's word | Limit: metrics are unsigned, so a lone holder of a lapse or a conviction gives the same series as a liar. To page for neither would break the promise of those alerts. Neither names a router. Run: `alerts_test.yaml` has a lone liar, who sets off only the dispute |  |  |
| C17 | When a stopped router seals | Limit: it may have missed a record, and must catch up before it votes. Run: the first seal came 3.9 s after the start, whether it had been off for 1 s or for 20 |  |  |
| C18 | Two quick failures | The promise stands: those within 10 s are one. Run on a hub of five links: two crashes 4 s apart gave no verdict, and 20 s apart made all five `unstable` (L11) |  |  |
| C19 | Evidence with `batch_ms` | Program mended. Run |  | [batching-delays-the-evidence](../bugs/fixed/batching-delays-the-evidence.md) |
| C20 | Where the operator's key is used | Never on a router. The examples now name a forwarded socket |  |  |
| C21 | The default of `f` | `k`, and so 2, in a mesh file; 3 in a scenario, whose guide now says so. Read |  |  |
| C22, C23 | Dead time, and the smallest datagram | Program mended: the lab took values at which its routers exited. Run: `test_lab_options.py` |  |  |
| C24 | The processor | All three sets of instructions. Guides mended. Read |  |  |
| W1 | Naming needs witnesses | Limit: `f` liars can sign all that `f` true witnesses can, so fewer would convict a correct router | [excuses-are-not-named](../bugs/open/excuses-are-not-named.md) |  |
| W2 | Two liars on routes of 64 | Limit: see W1. It is the map, and not the length. Run: `tally topology check` finds four witnesses for none of its 128 routers. The guide now says so |  |  |
| W3 | Bypassed in a minute | Bug | [back-to-the-excluded](../bugs/fixed/back-to-the-excluded.md), [thin-victim-comes-home](../bugs/open/thin-victim-comes-home.md), [large-victim-stays](../bugs/open/large-victim-stays.md), [trickle-behind-resets](../bugs/open/trickle-behind-resets.md) |  |
| W4 | A revoked key as a witness | Bug | [dead-keys-convict](../bugs/open/dead-keys-convict.md) |  |
| W5 | At most `f` in all | Limit: the proof of W1. Without a bound, no number of witnesses is enough |  |  |
| W6 | Failures are only failed links | Bug | [collapse-at-640](../bugs/open/collapse-at-640.md), [cuts-are-lossy](../bugs/open/cuts-are-lossy.md), [snapshot-is-lossy](../bugs/open/snapshot-is-lossy.md) | [hub-of-crashers](../bugs/fixed/hub-of-crashers.md), [unstable-after-a-step](../bugs/fixed/unstable-after-a-step.md) |
| W7 | Congestion excludes nothing | Bug | [uncertified-link](../bugs/open/uncertified-link.md), [overcertified-link](../bugs/open/overcertified-link.md), [thin-links-are-lossy](../bugs/fixed/thin-links-are-lossy.md), [repeated-floods](../bugs/open/repeated-floods.md) |  |
| W8, W10 | 2% for 30 s, also with lulls | Bug | [every-allowance](../bugs/open/every-allowance.md), [rare-blackouts](../bugs/open/rare-blackouts.md), [late-verdicts](../bugs/open/late-verdicts.md), [lagging-judge](../bugs/open/lagging-judge.md), [late-second-harm](../bugs/open/late-second-harm.md) |  |
| W9, W35 | One that pleads congestion | Bug | [congestion-excuse](../bugs/open/congestion-excuse.md), [large-victim-stays](../bugs/open/large-victim-stays.md) |  |
| W11 | A damaged log | Bug |  | [blame-in-the-log](../bugs/fixed/blame-in-the-log.md) |
| W12 | Agreement on epochs | Bug | [slower-than-delta](../bugs/fixed/slower-than-delta.md), [late-author](../bugs/open/late-author.md) |  |
| W13 | No reversal without evidence | Bug | [stale-pardon](../bugs/open/stale-pardon.md), [raised-f-lifts](../bugs/open/raised-f-lifts.md), [readmitted-dropper](../bugs/open/readmitted-dropper.md) |  |
| W14 | Traffic flows | Bug | [full-disk-cuts-customers](../bugs/open/full-disk-cuts-customers.md), [clock-links](../bugs/open/clock-links.md), [victim-in-a-cascade](../bugs/open/victim-in-a-cascade.md) | [clock-stairs](../bugs/fixed/clock-stairs.md) |
| W15 | Catching up | Bug | [empty-pair-votes](../bugs/open/empty-pair-votes.md), [old-pair-votes](../bugs/open/old-pair-votes.md), [stale-mesh-size](../bugs/fixed/stale-mesh-size.md) | [shrunk-mesh-is-a-minority](../bugs/fixed/shrunk-mesh-is-a-minority.md) |
| W16 | Pauses | Bug | [paused-answers](../bugs/open/paused-answers.md) |  |
| W17 | One router's unsigned word | Limit: only it knows its routes and counters, and a liar would sign its lie. One that is catching up gives status 3 |  |  |
| W18 | Waiting for the operator | Bug | [waits-for-the-operator](../bugs/open/waits-for-the-operator.md) |  |
| W19 | Drains, counts and harm | A crash still costs the counts since their last write, and the answer says so | [lost-disk-ends-a-drain](../bugs/open/lost-disk-ends-a-drain.md) |  |
| W20 | Orders and a rotation | Bug |  | [rotation-drops-certificates-in-use](../bugs/fixed/rotation-drops-certificates-in-use.md), [rotation-in-a-partition](../bugs/fixed/rotation-in-a-partition.md) |
| W21 | Sealing twice | Bug | [empty-disk-seals-twice](../bugs/open/empty-disk-seals-twice.md), [snapshot-is-lossy](../bugs/open/snapshot-is-lossy.md) | [seals-twice-by-default](../bugs/fixed/seals-twice-by-default.md) |
| W22 | Surges | Bug | [starving-streams](../bugs/open/starving-streams.md), [two-surges](../bugs/open/two-surges.md), [false-victims](../bugs/fixed/false-victims.md) |  |
| W23 | A rotation | Bug | [rotation-leaves-a-gap](../bugs/open/rotation-leaves-a-gap.md) | [missed-rotation-is-a-flood](../bugs/fixed/missed-rotation-is-a-flood.md) |
| W24 | Only neighbours are reloaded | Limit: a router with an empty disk has only its certificate to tell a site from the mesh | [stale-mesh-size](../bugs/fixed/stale-mesh-size.md) |  |
| W25 | The wrong customer | Bug |  | [first-policy-rule](../bugs/fixed/first-policy-rule.md) |
| W26 | A commit in 2 s | Bug. Run | [slow-commit-drops-links](../bugs/open/slow-commit-drops-links.md) |  |
| W27 | Nothing leaves by a wire | Bug | [underlay-flood](../bugs/open/underlay-flood.md) | [flush-opens-the-egress](../bugs/fixed/flush-opens-the-egress.md) |
| W28 | `--check` | Program mended, for the ledger. Run. It still fails for a port or a wire that the router starts without, with an alarm: the guides promised that too |  | [check-passes-a-locked-ledger](../bugs/fixed/check-passes-a-locked-ledger.md) |
| W29 | Home 5 s after `clear` | Limit: a correct author must keep to the rate by which neighbours tell a flood |  | [slow-clear](../bugs/fixed/slow-clear.md) |
| W30 | A verdict's time left | Limit: offences renew a probation at its author, so only that one knows |  |  |
| W31 | Failover | Bug. Run | [quiet-link-fails-over-late](../bugs/open/quiet-link-fails-over-late.md), [flood-at-640](../bugs/open/flood-at-640.md), [silence-on-a-full-detour](../bugs/open/silence-on-a-full-detour.md) | [reroute-reorders](../bugs/fixed/reroute-reorders.md), [storm-slows-failover](../bugs/fixed/storm-slows-failover.md) |
| W32 | Reordered victims | Bug | [harrowgate-after-convictions](../bugs/open/harrowgate-after-convictions.md) |  |
| W33 | Liars and convictions | Bug | [liar-withholds-the-pardon](../bugs/fixed/liar-withholds-the-pardon.md), [map-from-the-boaster](../bugs/fixed/map-from-the-boaster.md) |  |
| W34 | An old disk | Bug | [old-disk-lifts](../bugs/open/old-disk-lifts.md) |  |
| W36 | Alerts | Limit: see C16. Only 64 links are named, or a liar could make any number of series |  |  |
| W37 | 640 routers | Bug | [collapse-at-640](../bugs/open/collapse-at-640.md), [harrowgate-after-convictions](../bugs/open/harrowgate-after-convictions.md), [continent-loses](../bugs/open/continent-loses.md) |  |
| L1 | "Not supported", all six | Never promised |  |  |
| L2 | The ends are trusted | Limit: no other router sees a packet before the ingress or after the egress | [forged-sources](../bugs/fixed/forged-sources.md) |  |
| L3 | Links and segments; more than `f`; revoked keys; what a pardon upholds | Limit: see W1 and W5 | [finding-too-large](../bugs/open/finding-too-large.md), [dead-keys-convict](../bugs/open/dead-keys-convict.md), [stale-pardon](../bugs/open/stale-pardon.md) |  |
| L4 | An imitated fault, or a full link | Limit for blame: a correct router with that fault signs the same | [excuses-are-not-named](../bugs/open/excuses-are-not-named.md), [readmitted-dropper](../bugs/open/readmitted-dropper.md), [congestion-excuse](../bugs/open/congestion-excuse.md) |  |
| L5 | Delay, reordering and copying | Limit: a slow wire does the first two, and a copy changes nothing that another router sees | [slow-from-the-first-packet](../bugs/open/slow-from-the-first-packet.md) |  |
| L6 | Allowances; blackouts; links that look full; small guaranteed rates; false victims | Bug | [every-allowance](../bugs/open/every-allowance.md), [rare-blackouts](../bugs/open/rare-blackouts.md), [congestion-excuse](../bugs/open/congestion-excuse.md), [feigned-full-processor](../bugs/open/feigned-full-processor.md), [false-victims](../bugs/fixed/false-victims.md) |  |
| L7 | Driving traffic off a router; being the only way with room | Limit: nobody else can tell which end of a segment lies | [back-to-the-excluded](../bugs/fixed/back-to-the-excluded.md), [needless-congested](../bugs/open/needless-congested.md) |  |
| L8 | A quiet route's first 32 packets; altering far under 2% | Within promise 2 |  |  |
| L9 | Costly messages, control traffic, bursts of verdicts, late records | The first two are bounded, and break no promise | [flood-at-640](../bugs/open/flood-at-640.md), [late-author](../bugs/open/late-author.md), [spent-liar](../bugs/open/spent-liar.md) |  |
| L10 | The only path; capacity; a mesh short of CPU | Limit: no routing carries more than the least cut | [collapse-at-640](../bugs/open/collapse-at-640.md) |  |
| L11 | Two failures of a hub | Limit: a dropper can imitate them. Nobody is blamed |  | [hub-of-crashers](../bugs/fixed/hub-of-crashers.md) |
| L12 | A link's true capacity | Bug | [uncertified-link](../bugs/open/uncertified-link.md), [overcertified-link](../bugs/open/overcertified-link.md) |  |
| L13 | A lost datagram; shared queues; the cost of routes; threads | Costs, which break no promise |  |  |
| L14 | Moved and split flows | Bug | [harrowgate-after-convictions](../bugs/open/harrowgate-after-convictions.md) | [reroute-reorders](../bugs/fixed/reroute-reorders.md) |
| L15 | 3 s to cross; small partitions | Bug | [slower-than-delta](../bugs/fixed/slower-than-delta.md), [late-author](../bugs/open/late-author.md) |  |
| L16 | Rebooted meshes; empty, full and hanging disks; snapshots | Bug | [full-disk-cuts-customers](../bugs/open/full-disk-cuts-customers.md), [waits-for-the-operator](../bugs/open/waits-for-the-operator.md), [empty-pair-votes](../bugs/open/empty-pair-votes.md), [old-pair-votes](../bugs/open/old-pair-votes.md) |  |
| L17 | A lower `f` | Limit: a router that is away may have the higher one |  | [mixed-f](../bugs/fixed/mixed-f.md) |
| L18 | The mesh's time | Limit: routers have no source of time but their hosts | [few-know-the-time](../bugs/open/few-know-the-time.md), [clock-lure](../bugs/open/clock-lure.md) |  |
| L19 | Seconds are not sealed again | That is promise 4 | [verdict-missing-from-seals](../bugs/fixed/verdict-missing-from-seals.md) |  |
| L20 | "Secrecy", all four | Never promised |  |  |
| L21 | "Sizes" | Bounds that keep a liar from filling memory. Four can break a promise | [only-way-too-long](../bugs/open/only-way-too-long.md), [finding-too-large](../bugs/open/finding-too-large.md), [full-slots](../bugs/open/full-slots.md), [hub-stall](../bugs/open/hub-stall.md) |  |
| R1 | Pages that were called fixed | Reopened | [spent-liar](../bugs/open/spent-liar.md), [only-way-too-long](../bugs/open/only-way-too-long.md) |  |
| R2 | alter-unsummed, mixed-f, slow-clear | See L8, L17 and W29 |  |  |
| R3 | damaged-log, verdicts-behind-a-size-filter, barred-credit | Their remainders have pages of their own | [every-allowance](../bugs/open/every-allowance.md) | [size-filter-remainder](../bugs/fixed/size-filter-remainder.md), [blame-in-the-log](../bugs/fixed/blame-in-the-log.md) |
| R4 | restart-changes-probation | Limit: after a reboot a disk may be a backup, so a probation must begin again | [late-verdicts](../bugs/open/late-verdicts.md) |  |
| R5 | snapshot-accused, wrong-key-erases, second-accusation-pages-nobody | **Not settled.** Each admits a remainder that was only read: a summary that leaves unchecked, another mesh's verdict without blame, and a dispute beyond 64 accusations. No test shows any |  |  |
