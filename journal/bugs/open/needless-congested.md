# needless-congested: one message made idle routers call themselves `congested`

**State:** partly fixed; the rest was tried and failed.
**Known issue:** For ten minutes after a router joins a running mesh with an empty or old disk, a faulty router nearby can make it `congested` though it is idle. It then says only that it cannot tell, but traffic shuns it, and the alert fires.

**How it showed.** One made-up objection gave `congested:x` and `congested:y`, with no queue drop and no restart.

**Cause.** A router supposes the worst of intervals that it has not counted: those over ten minutes old, and those from before its boot.

**Fix.** Objections to the first are ignored, as no correct end still has one open. For the second, a router keeps one bit on its disk: whether its queues have dropped over 4 packets in the last ten minutes. If they had not, it admits nothing.

**What is left.** An empty disk does not say. To suppose the best there would make a sound segment `lossy` when an overflowing router loses its disk, which is worse than a needless `congested`.

**Second fix.** The router no longer signs what it does not know. An admission for a time of which it has no counts says `cannot_tell`, and `tally explain`, the page and the verdict's detail say so.
That also covers a restart with a kept disk whose bit is set, since the bit does not say whether the loss was above normal. At its first counted cause the router signs a plain admission, which ends one interval later if need be, so that it replaces the other.
The verdict is treated alike either way. If traffic did not shun a router that cannot tell, every dropper would say that.

**Test.** `MakesNoIdleRouterSayThatItOverflows` and `Congested.SaysThatItCannotTellOnlyUntilItHasCountedCause` are for the second fix. `AnObjectorToLongForgottenOverflow`, `AnObjectorToOverflowFromBeforeABoot` and `AnObjectorToOverflowFromBeforeARestart` fail without the fix. `AnObjectorToOverflowFromBeforeALostDisk.MakesNoIdleRouterCallItselfCongested` is expected to fail.

**Cost.** Two writes for each spell of overflow. An old copy of a disk may have the bit wrong. If the router had just begun to lose over 1% and had not yet admitted it, that segment then becomes `lossy`.

**Second reader.** Of the first half: the limit is the one at which an end gives up its own entries, so by reading it neither excuses a dropper nor leaves a sound segment's objection unheard.
A tester restarted overflowing routers, as processes, with kept, torn and empty disks: no segment became `lossy`, and no idle router `congested`. No liar took part. By reading, the bit is also lost when a router's key is replaced, as the old key signed it.

**In random runs.** In seeds 91002446 and 91000848 a router beside an attacker comes back with an empty disk, and says `congested` 25 to 28 s later. The first holds with the disk kept, or without the attacker.
The second also fails with the disk kept. The check counts only the drops since the last boot, so that router may have had cause; this was not traced.

**A second reader of the second fix**, by reading only. The edit of `verdicts_after_a_restart` changes no check. A dropper gains nothing by `cannot_tell` in routing, but it does get the milder words in `explain`, which say that a dropper can say the same.

**With an old disk.** In seed 2379038050 a router whose only way on is an attacker comes back from a backup, and says 30 s later that it cannot tell. It holds with the disk kept.

**Third fix, since undone in part.** The argument above knew only two choices, a `congested` router or a `lossy` segment. The third is to let the judge say what happened: a router in the segment failed, and packets were lost.
A router now admits only if its counts or its disk show drops. Those of its first seconds count too: without them, `seed-3129008313` had a sound segment `unstable` on 4 seeds of 40. If a plea for lost counts stays unadmitted, and that router's link has been down since, the judge calls that one segment `unstable`. It does so where it would have called it `lossy`, and for as long, so a dropper gains no time.
An objector gains nothing, as it is an end of the segment. `AnObjectorToOverflowFromBeforeALostDisk.MakesNoIdleRouterCallItselfCongested` then held, and `AnAccount.IsUnstableIfAnInnerRouterHasForgottenItsOverflow` is for the judge.

**Its cost.** A router may lose its disk just after it has begun to overflow, before it has admitted that, and never overflow again. The segments that lost packets there are then `unstable` for 10 minutes, where the whole router was `congested` for 5.
`seed-3129008313`, where an overloaded router comes back with an empty disk, has shown that on one of its seeds.

**Undone by a second reader.** That cost breaks promise 1 with one crash and no liar: see [lost-disk-unstable](../fixed/lost-disk-unstable.md). A router that has lost its disk again says that it cannot tell, but only at the last objection.
So `AnObjectorToOverflowFromBeforeALostDisk.MakesNoIdleRouterCallItselfCongested` is again expected to fail. Its liar now sends the last objection, and `MakesNoIdleRouterSayThatItOverflows` is back.
Not tried: to let the judge excuse forgotten overflow once. A dropper would gain every interval that it had kept open before a restart, and no verdict would show it.

**Traced.** Its test gives no `lossy` verdict, and no account has a debit. `congested:x` is its only verdict, and excludes nothing.
