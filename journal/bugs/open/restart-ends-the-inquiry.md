# restart-ends-the-inquiry: after a restart of the ingress the attacker was not named, and the victim went back to it

**State:** partly fixed; the rest was tried and failed.
**Known issue:** If an ingress restarts at the first accusation of an attacker that its victim met on a detour, and no suspect that the ingress still knows explains that detour, that attacker is named only when it next does harm.

**How it showed.** `promise-check reboot`: the ingress is killed at the first accusation. The attacker was named only after 65 s, when the victim went through it again. In `liars` it took 102 s.

**Cause.** Cases, suspects and examinations live in memory, and only fresh damage opens them. An accused link carries nothing, so none came.

**Fix.** For each accusation under ten minutes old that a router finds as it starts, `Inquest::resume` works out the routes that were shortest before it. For each egress in use whose route crossed it, it suspects the same routers,
and examines them with copies of all its customers' packets. Nothing more is stored, so it works with an empty disk too.
It does the same for the routes round the suspects that its disk remembers, and that are in no accusation. It misses any other detour. Read, and not shown: a very small part of the traffic gets few of the copies. Such an attacker is named when it next does harm.

**Test.** `AnIngressThatRestartsAtTheFirstAccusation`, with a kept and an empty disk; also for a victim that is 1% of the traffic. All four cases fail without the fix. Rows 8 and 9 of `promise-check reboot liars` hold.

**Cost.** One or two path searches each second for up to ten minutes after such a restart, and copies from an ingress that may not have been the victim. On very thin links those can [get sound segments a verdict](../fixed/inquiries-crowd-summaries.md).

**Second reader.** By reading only: looked for a way to make it suspect routers without a true accusation, to keep it searching beyond ten minutes, or to reach outside a short route, and found none. Later a tester showed the detour on real routers: the victim had left a router that pleaded congestion, and the attacker on its new way was not named in the 73 s after the restart, against 0.3 s without one. `AnIngressThatRestartsWhileItsVictimIsOnADetour` shows it.
Its first way is now 5 Mbit/s in place of 2, so that the victim still [suspects that queue](../fixed/doubts-an-honest-queue.md) and takes the detour.

A tester found that as strict: both checks are unchanged, and the one without a restart still holds.

**Second fix.** Hence the routes round the suspects. `StillNamesTheAttackerThere` fails without it. Its attacker was convicted on 1 seed of 16 before, and on 16 with the first form of this fix.
That form also went round accused routers, which a resumed inquiry itself makes suspects. The further copies then starved a stream in `inquiries-crowd-summaries-seed-3`, so those are left out.

**What is left.** A detour for load, or one whose reason went with the disk. `StillNamesTheAttackerIfNothingShowsWhyItWasThere` is expected to fail. An accusation holds only a hash of the packet's stamp, so it does not show the route.

**Tried.** Every restarted ingress examined every recent accusation, whatever its routes. That test then held. But on seeds 1 to 4 of [inquiries-crowd-summaries](../fixed/inquiries-crowd-summaries.md) the copies raised the `lossy` segments from 161 in all to 245. It is not kept.

**Second reader.** A tester repeated the detour on real routers. With the second fix the attacker was convicted 8 s after the first accusation in 3 runs of 3; without it, within a minute in 1 of 3.
The test that lost its mark has the same map, traffic and checks.

**Considered.** To store the route and the victim before tracing. The test that still fails restarts its ingress with an empty disk, so that cannot mend it.
