# Patches

Designs that were built and lost, or were not finished. Each lies beside the page that tells of it, and `git apply` takes it at this commit:

| patch | commit |
|---|---|
| [idle-edge-loses-everything.patch](bugs/fixed/idle-edge-loses-everything.patch) | 287ab069 |
| [liar-withholds-the-pardon.patch](bugs/fixed/liar-withholds-the-pardon.patch) | 239db64b |
| [silent-dropper-keeps-a-trickle.patch](bugs/fixed/silent-dropper-keeps-a-trickle.patch) | ded7961e |
| [site-before-the-timeout.patch](bugs/fixed/site-before-the-timeout.patch) | d48b762a |
| [backpressure-bystanders-later.patch](bugs/open/backpressure-bystanders-later.patch) | 0380d5c7 |
| [between-two-attackers.patch](bugs/open/between-two-attackers.patch) | 45a45c1c |
| [bundle-member-is-lossy.patch](bugs/open/bundle-member-is-lossy.patch) | 552996cb |
| [cuts-are-lossy.patch](bugs/open/cuts-are-lossy.patch) | 7499bbc8 |
| [dead-keys-convict.patch](bugs/open/dead-keys-convict.patch) | 9db11219 |
| [driven-back-to-a-delayer.patch](bugs/open/driven-back-to-a-delayer.patch) | a7d515ba |
| [empty-pair-votes-minority.patch](bugs/open/empty-pair-votes-minority.patch) | 9db11219 |
| [empty-pair-votes-neighbours.patch](bugs/open/empty-pair-votes-neighbours.patch) | 9db11219 |
| [events-lost-in-a-crash.patch](bugs/open/events-lost-in-a-crash.patch) | fc8e9cdb |
| [finding-too-large.patch](bugs/open/finding-too-large.patch) | 2ac6a476 |
| [full-disk-cuts-customers.patch](bugs/open/full-disk-cuts-customers.patch) | d1caa2fb |
| [harm-before-a-failure-copies.patch](bugs/open/harm-before-a-failure-copies.patch) | aa480781 |
| [home-through-the-unstable.patch](bugs/open/home-through-the-unstable.patch) | fd59ce2a |
| [hub-stall-own-room.patch](bugs/open/hub-stall-own-room.patch) | 05506b0c |
| [late-author.patch](bugs/open/late-author.patch) | d48b762a |
| [late-second-harm.patch](bugs/open/late-second-harm.patch) | 492268cf |
| [loss-with-no-attacker-first-seconds.patch](bugs/open/loss-with-no-attacker-first-seconds.patch) | 492268cf |
| [loss-with-no-attacker.patch](bugs/open/loss-with-no-attacker.patch) | 48ae2da5 |
| [next-hop-falls-to-a-shorter-route.patch](bugs/open/next-hop-falls-to-a-shorter-route.patch) | 992e55f4 |
| [pace-outlasts-a-fault-brief-rests.patch](bugs/open/pace-outlasts-a-fault-brief-rests.patch) | 8331819b |
| [pace-outlasts-a-fault.patch](bugs/open/pace-outlasts-a-fault.patch) | b630c5ac |
| [replace-from-a-backup-moves-a-prefix.patch](bugs/open/replace-from-a-backup-moves-a-prefix.patch) | 2fbf4f7a |
| [resends-overflow.patch](bugs/open/resends-overflow.patch) | 492268cf |
| [restarted-egress-makes-suspects.patch](bugs/open/restarted-egress-makes-suspects.patch) | e04913ba |
| [rule-hides-a-listener.patch](bugs/open/rule-hides-a-listener.patch) | 48ae2da5 |
| [slow-commit-drops-links.patch](bugs/open/slow-commit-drops-links.patch) | 48618197 |
| [spent-liar.patch](bugs/open/spent-liar.patch) | d48b762a |
| [stale-pardon.patch](bugs/open/stale-pardon.patch) | 2fbf4f7a |
| [second-restore-is-lossy.patch](bugs/open/second-restore-is-lossy.patch) | cc488ddc |
| [stale-site-seals-map.patch](bugs/open/stale-site-seals-map.patch) | cc488ddc |
| [stale-site-seals.patch](bugs/open/stale-site-seals.patch) | 88f07b6e |
| [thin-victim-comes-home.patch](bugs/open/thin-victim-comes-home.patch) | 16bf837b |
| [two-surges.patch](bugs/open/two-surges.patch) | 9e950c42 |
| [trickle-behind-resets.patch](bugs/open/trickle-behind-resets.patch) | ded7961e |
| [cheap-attacks-accused-first.patch](decisions/cheap-attacks-accused-first.patch) | bc3223bb |
| [cheap-attacks-shedding.patch](decisions/cheap-attacks-shedding.patch) | 6f894245 |
| [cheap-attacks-trials.patch](decisions/cheap-attacks-trials.patch) | 92a672c7 |
| [cheap-attacks-turns.patch](decisions/cheap-attacks-turns.patch) | 5ebefdb3 |
| [claimants-deep-of-late.patch](decisions/claimants-deep-of-late.patch) | 6aee9705 |
| [collapse.patch](decisions/collapse.patch) | c7d96771 |
| [coming-to-rest-variants.patch](decisions/coming-to-rest-variants.patch) | 1524917e |
| [control-traffic-hash-tree.patch](decisions/control-traffic-hash-tree.patch) | b9678692 |
| [crowded-cores-trials.patch](decisions/crowded-cores-trials.patch) | 92a672c7 |
| [doing-less.patch](decisions/doing-less.patch) | e5d47a67 |
| [doubts-aimed-at.patch](decisions/doubts-aimed-at.patch) | eb590e1d |
| [doubts-every-egress.patch](decisions/doubts-every-egress.patch) | 5f6c0be9 |
| [few-routes-variants.patch](decisions/few-routes-variants.patch) | 8520ea97 |
| [few-routes-wider-split.patch](decisions/few-routes-wider-split.patch) | 0e96d481 |
| [few-routes-wider.patch](decisions/few-routes-wider.patch) | eb590e1d |
| [findings-by-offers.patch](decisions/findings-by-offers.patch) | c1f79da8 |
| [fixed-work-no-timer.patch](decisions/fixed-work-no-timer.patch) | 8563ed22 |
| [forward-secrecy.patch](decisions/forward-secrecy.patch) | 9e950c42 |
| [forwarding-table-next-link.patch](decisions/forwarding-table-next-link.patch) | 159e557f |
| [fragile-limits-two-intervals.patch](decisions/fragile-limits-two-intervals.patch) | 3bd4ff5f |
| [harrowgate-slices.patch](decisions/harrowgate-slices.patch) | 956c2a12 |
| [harrowgate-weights.patch](decisions/harrowgate-weights.patch) | 0c2c99b9 |
| [hashes-timing.patch](decisions/hashes-timing.patch) | 55976d29 |
| [lagging-judge.patch](decisions/lagging-judge.patch) | 16bf837b |
| [large-meshes-stacks.patch](decisions/large-meshes-stacks.patch) | 308f83ec |
| [line-rate-idle.patch](decisions/line-rate-idle.patch) | 2deb9057 |
| [link-repair-benchmark.patch](decisions/link-repair-benchmark.patch) | 7bfe0710 |
| [long-routes-spread-deadline.patch](decisions/long-routes-spread-deadline.patch) | 8a619ac1 |
| [noc-stand-ins.patch](decisions/noc-stand-ins.patch) | eacf0751 |
| [one-judge-merged-rules.patch](decisions/one-judge-merged-rules.patch) | 3fa9e009 |
| [one-set-of-rules.patch](decisions/one-set-of-rules.patch) | ae8ad82f |
| [packet-path-more-lookahead.patch](decisions/packet-path-more-lookahead.patch) | f3fe9969 |
| [packet-pipeline-groups.patch](decisions/packet-pipeline-groups.patch) | c2bae4be |
| [packet-pipeline-hashes.patch](decisions/packet-pipeline-hashes.patch) | aafb94ce |
| [packet-pipeline-signatures.patch](decisions/packet-pipeline-signatures.patch) | aafb94ce |
| [patient-attackers-one-summary.patch](decisions/patient-attackers-one-summary.patch) | 0d33c3a5 |
| [planned-work-markers.patch](decisions/planned-work-markers.patch) | 000d5ff7 |
| [rails-model.patch](decisions/rails-model.patch) | 4079fcbe |
| [short-steps-good-news.patch](decisions/short-steps-good-news.patch) | 5ebefdb3 |
| [starved-routers.patch](decisions/starved-routers.patch) | 2deb9057 |
| [stretches-scores.patch](decisions/stretches-scores.patch) | f5a8072e |
| [stretches-smallest.patch](decisions/stretches-smallest.patch) | 8aba3c86 |
| [summary-backlogs-excuse.patch](decisions/summary-backlogs-excuse.patch) | 1ea071e4 |
| [suspicion-one-table.patch](decisions/suspicion-one-table.patch) | b1e4cc9a |
| [suspicion-three-rules.patch](decisions/suspicion-three-rules.patch) | 0380d5c7 |
| [the-dip-storm.patch](decisions/the-dip-storm.patch) | aff12372 |
| [the-dip-turns.patch](decisions/the-dip-turns.patch) | 6fc6c1ca |
| [the-kick-accused-first.patch](decisions/the-kick-accused-first.patch) | e9093850 |
| [the-kick.patch](decisions/the-kick.patch) | 0d33c3a5 |
| [thin-links-by-lot.patch](decisions/thin-links-by-lot.patch) | b53f43c4 |
| [thin-queues-variants.patch](decisions/thin-queues-variants.patch) | cf3b77ce |
| [threads-bundles.patch](decisions/threads-bundles.patch) | a47abf1f |
| [trains-variants.patch](decisions/trains-variants.patch) | 853bf6d6 |
| [unmerged-workers.patch](decisions/unmerged-workers.patch) | 643b46ff |
| [vector-hashes-aegis.patch](decisions/vector-hashes-aegis.patch) | ad2f4c8d |
| [vector-hashes-gcm.patch](decisions/vector-hashes-gcm.patch) | 439096a6 |
| [vector-hashes-held-parcels.patch](decisions/vector-hashes-held-parcels.patch) | 2bbbe0d0 |
| [whole-flows-variants.patch](decisions/whole-flows-variants.patch) | b1e4cc9a |
| [wilful-harm.patch](replaced/wilful-harm.patch) | 900787cf |
| [last-check-0.4.0-outside.patch](runs/last-check-0.4.0-outside.patch) | 2f5810f5 |
| [where-the-time-goes-copies.patch](runs/where-the-time-goes-copies.patch) | e5d47a67 |
| [where-the-time-goes-tail.patch](runs/where-the-time-goes-tail.patch) | c21f08f6 |
