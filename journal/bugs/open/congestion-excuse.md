# congestion-excuse: a dropper that says that it is `congested` is never excluded

**State:** partly fixed; the rest was tried and failed.
**Known issue:** A dropper that fills its link, feigns a slow wire where no capacity is certified, or has an accomplice next to it, and calls itself `congested` is shunned but never excluded: it keeps the traffic that finds no room elsewhere, a single flow of over 30% of the other way that loses nothing, and all that loses nothing, even what had left it, while many routers are `congested` (over 12 of 160, or over `f` or 3 of 640); and on the only way it can drop all of a small customer's packets for about 4 s, at first and whenever the ingress restarts.

**How it showed.** Row 7 of `testbed/promises/promise-check`: on the only way, a router dropped 5% of a heavy customer for 72 s, and was only `congested`.

**Cause.** The account takes declared overflow off without limit, and routing did not avoid what is `congested`.

**Fix.** Every ingress [shuns](../../../docs/reference/policy.md#avoiding-congested-routers) such a router: all traffic leaves for a way that a probe shows to have room, and stays if there is none.
A link that notes no load may be 70% full, so it has room only for 30% of its capacity. An earlier attempt took it for 35% full, and could overfill it.

**Tried.** To exclude it. On GEANT with no attacker, where 1.77% of all packets were lost, 15.2% were when raw loss gave `lossy`, and 10.0% when it gave `unstable`.

**What no fix can do.** Both ends count the same for a dropper on a full link and for a full link. So whatever excludes one excludes the other, and to leave where there is no room is the 10 to 15% above. Row 7 stays broken.

**What is left besides.** One flow of over 30% of an empty way stays until it loses packets.

**Tried for that flow.** A prototype had every report on a single packet, as a probe's is, note each load however low, and took a link to have room for all that the note left free.
In the fluid model the flow of 50% then left, and up to six ingresses that saw the same empty way did not overfill it. But a note shows one moment. Where the way's own traffic was 65% for 20 s in every 40, 0.7% of the traffic was lost in 59 moves, against none and no move before.
In the simulator three pinned scenarios newly starved a stream (`seed-618560353`, `seed-2461364375`, `inquiries-crowd-summaries-seed-3`), and five no longer did; they were not traced. Reports on healthy paths also grow. It is not kept.

**Test.** `ACongestedRouter.*`, `ABystander.LeavesADropperThatIsOnlyCongested`, and a new check of every run, "traffic leaves what is congested". No check counts `congested` as an exclusion.
Expected to fail: `APairThatDropsAndSaysThatItIsCongested.IsExcludedWithinAMinute`, `AMeasuredWire.DoesNotExcuseTheLossOfAHeavyVictim` for a link that is [measured](uncertified-link.md), and `ACongestedRouter.IsLeftByAFlowThatWouldHalfFillAnEmptyWay`.

**Cost.** With no attacker, and with the later rules that are built on shunning:

| total loss | before | now | `observe_only` |
|---|---|---|---|
| GEANT, 300 packets/s a router, seeds 1 to 3 | 1.84 to 2.04% | 1.90 to 2.04% | 2.37 to 2.51% |
| Sprint, seed 1 | 2.11% | 2.66% | 3.22% |

More routers become `congested`, as the detours have less to spare: 103 on Sprint in place of 75, and 7 or 8 in `rolling-upgrade` in place of 4 to 7. Its limit is 8, which one of four other seeds misses with 9.
To send traffic back from a detour that is over 86% full did not lower that. On 640 routers it [made sound segments `lossy`](../fixed/lossy-hubs.md), so it now stops while over 64 routers are `congested`. Sprint's figures are from before that.
Other overloaded pinned scenarios now [starve a stream](starving-streams.md): 7029620, 31000356 and fuzz-30 do, and 618560353, 7010566 and fuzz-85 no longer. Of 300 fresh random scenarios none failed, before or after.
Traffic takes longer ways for as long as a router is `congested`, five minutes at the least, and is reordered once when it moves. Each ingress spends up to 12 probes and three searches a second.
An attacker that floods a correct router until it is `congested` can draw traffic onto itself.

**Second reader.** A tester planted two bugs, no shunning and a return to what is shunned, and the new check caught each on 3 seeds of 3. No other check was eased. It passes over a stream that was ever harmed, and over the 70 s around any fault.
The bystander's scenario passed on real processes, but shunning can [overfill a way of unknown capacity](shunned-onto-a-thin-wire.md).
Row 7's victim now loses 24% in place of 5%. In the simulator that came with the sharing of a link [among ingresses first](starving-streams.md), presumably since the dropper's junk gets a share of its own.

**In random runs.** In seed 91003046 such a dropper takes every packet that is not protected. Its victims are protected after 4 s, and one loses 4 s more when its ingress restarts. It gets no exclusion on 6 seeds of 6; without that restart the harm is too short for the check.

**Weighed again,** with the rule that a segment's loss is not forgotten: see [patient attackers](../../decisions/patient-attackers.md#what-the-rule-does-not-reach).
