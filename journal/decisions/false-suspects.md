# Two regressions, and what a false suspect costs

After [acquittals](acquittals.md), `calm-after-storm` missed its limit on 4 seeds of 16 in place of 1, and `fuzz-53` starved a stream on 32 of 36 in place of 19. A print of each suspicion and trial showed why.

## `calm-after-storm`

1. `at` wakes from its pause at 33 s, and its links fail once more. That is no crash, so it counts as a first failure of its neighbour, the hub `de`.
2. `de` crashes at 38 s. Only the *first* of two failures was tested for a crash, so `de` became a suspect: 73 times on seed 206.
3. No copies could acquit a router that was suspected for its links. So on seed 101 a stream kept a detour of eight hops to the end.

**The rules.** The second failure is tested for a crash too. And such a suspect is tried once its pause is over. The pause outlasts an acquittal, so a router that resets its link when the traffic returns still waits four times as long each time.
That replaces the flag `has_reset_link`. A restart forgets this pause, as it does the others.

| `settled_loss`, in % | 101 | 201 | 202 | 203 | 204 | 205 | 206 | 207 |
|---|---|---|---|---|---|---|---|---|
| before | 3.7 | 2.0 | 0 | 0 | 0 | 0.1 | 3.5 | 0 |
| after, with other changes to steering | 0 | 7.4 | 0 | 0 | 0 | 0.3 | 2.8 | 3.1 |

**So that cause is gone, and the scenario misses as often.** On seeds 201 and 206 the stream that lost had no suspect, and every way to its egress is thin. The later misses were not traced.
One miss in 16 against four is within chance, and within the record of 30%.

## `fuzz-53`

Control traffic takes 54% of the one clean link, and the streams lose 89%, which is just at the check's limit. So the count of failures swings with very little.

| 20 seeds | fail | the streams' loss | control, against data |
|---|---|---|---|
| with acquittals | 18 | 89.45% | 1.02 |
| without | 14 | 89.31 ± 0.20 | 0.92 |
| and with the old rule for 90% | 13 | 89.23 ± 0.20 | 0.91 |

The cause is some 65 trials of the attacker. Each ingress tried it for each egress, and copies went on while other queues dropped up to 90% of them.

| each on top of the last | copies of trials, mean of two seeds |
|---|---|
| before | 2,740 |
| a failed trial puts off the router's trials for all egresses | 2,810 |
| so does one that falls silent, and those that are running end | 2,000 |
| other queues may drop only 5% | 1,520 |

All three are kept. But they take only 0.3 ± 0.4 points off the streams' loss, and [the watchlist](patient-attackers.md#the-watchlist) adds summaries. **So the scenario fails as often as before them:** all of 8 seeds.

## `rolling-upgrade`

Seed 103 is no regression. Six routers overflow on every draw, and up to three more by chance: seeds 101 to 104 give 7, 6, 9 and 6, at a limit of 8. The print showed no suspect in it, but many doubts of honest queues, which keep thin streams on detours.
To let the first loss raise no doubt gave 8, 7 and 8, and would give a dropper its victim back once. It is not cured: after these changes its own seed, 101 and 102 give 8, 8 and 5, and a build shortly before gave 9, 7 and 8.

## Not kept

| rule | gain | why not |
|---|---|---|
| a link's failure raises only its own ends, and not the rest of the route | seed 101 would not have needed its detour | two droppers that reset links became `unstable` after 3.9 s in place of 3.6, and after over 6 s on 2 of 40 seeds, against none |
| failures are remembered for ten minutes | [harm for 90 s in place of 700](../bugs/open/trickle-behind-resets.md) | a link that has healed stays avoided |
| short doubts go on disk | [a thin victim stays away after a restart](../bugs/open/thin-victim-comes-home.md) | `rolling-upgrade` misses its limit on every seed |

So harm is still not remembered whatever its excuse. Copies clear a false suspect only for traffic whose detour fails, and each of these rules costs traffic whose detour works.

## The random scenarios

The ten failures of 1,000 from seed 7320000, and three others that stopped sealing:

| cause | seeds | |
|---|---|---|
| every host has rebooted, and an attacker keeps routers away | 7320452, 8200012, 8200017, 8200064 | [waits-for-the-operator](../bugs/open/waits-for-the-operator.md), which no rule can mend |
| one router stops sealing three seconds before the check's end | 7320587 | not traced |
| a stream starves on thin links | 7320103, 7320314, 7320505, 7320821, 7320881 | in the two that still failed when they were run again, control is 69 and 81% of the data |
| an attacker keeps some traffic in an overloaded mesh | 7320451, 7320647, 7320709 | two [plead congestion](../bugs/open/congestion-excuse.md), and the third is pardoned twice |

No rule was changed for them. The largest class needs less control traffic on thin links.

## Against the targets

| | target | measured |
|---|---|---|
| loss after a conviction or in a surge | 1.5 times the bound, plus 2 points | not run |
| a victim with a wide enough way | whole within 10 s | not run |
| an ingress within its share, beside a claim | under 2% | its tests held, some commits before the last |
| of 16 bugs of suspects, forgotten harm and claims | 8 closed | 4: home-through-the-unstable is new. [The mend of two-surges](../bugs/open/two-surges.md#equal-weights) was taken back |
| expected failures of scenarios | fewer | two lines fewer, and none added |
| random scenarios that fail | 20 of 5,000 | 1 of 144 fresh ones, which fails before these changes too. Of 200 from seed 7320000, 2 against 1, some commits earlier |
| those with no attacker | 2 of 2,000 | not run |

## The neighbour of an unstable router

With all of the above, `home-through-the-unstable` starved a stream for 6 s on seed 19, which its test runs. That was the only failure on 392 seeds. Before these changes one of 393 failed too, by another check.
The new rule for traffic that has taken what is `unstable` made suspects of both ends of a link that failed under it. It now spares the neighbour of a router that fails as a whole, and seeds 1 to 20 hold.
We did not show that the false suspect starved that stream: the change may only have redrawn the run.
