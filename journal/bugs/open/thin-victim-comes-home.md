# thin-victim-comes-home: a thin victim returned to its attacker

**State:** partly fixed; the rest was tried and failed.
**Known issue:** A victim of a few packets a second goes back to a dropper that pleads congestion, and can be harmed for over a minute, if its ingress restarts or has many other thin routes that lose packets.

**How it showed.** In the simulator, beside an empty and wider way: at 10 packets a second the harm lasted 76 to 122 s on 8 seeds of 8, and at 50 it lasted over a minute on one.

**Cause.** The loss moves the bucket before the router is suspected. `Steering::tend` probed home about 20 s later, the probe arrived, and the victim returned.

**Fix.** Under 100 packets a second to an egress, a router whose queue has worn out a bucket's patience is [shunned](congestion-excuse.md) for that egress, for ten minutes.

**Tried.** To keep all traffic from looking back for ten minutes. It then stayed on its detour after an honest overload, and three overloaded pinned scenarios failed.

**What is left.** The rate is that of all traffic to the egress, not the victim's own. And such a doubt is not written to disk.
Both mends were tried, on seeds 1 to 16 of the two tests, and neither is kept.

| attempt | seeds with harm for over 60 s | why not |
|---|---|---|
| `is_thin` for each bucket | 1, against 11 | a stream starved in the pinned `seed-3565134327`, which was not traced; and nearly every bucket of a large mesh is thin |
| such doubts on disk | 8, against 16 | new traffic begins at home, and shuns only after some seconds |
| up to 16 of them on disk, recalled as suspects | 0, against 16 | five pinned scenarios changed their result: `seed-618560353` starved a stream, and four that starve held. That was not traced |

**Test.** `AThinVictimWhoseAttackerPleadsCongestion.HasLeftForGoodWithinAMinute`, which was expected to fail. On seeds 1 to 24 the harm lasted 75 to 230 s before, and at most 35 s now.
Expected to fail: `AThinVictim.*`.

**Cost.** Thin traffic keeps its detour for ten minutes after an honest burst too. After that the attacker gets a few packets more.

**Second reader.** On real processes a tester saw one packet harmed in 170 s, in two runs. Beside another customer's 120 packets a second, the victim came home in 3 runs of 3, and the harm lasted 57 to 113 s.
With one restart of the ingress it lasted 85 to 108 s.

**Later.** The victim no longer returns after ten minutes, unless [copies have passed](../../decisions/suspicion.md). Two more rules on that page mend both tests of `AThinVictim`, and are not yet in the router.

**Unfinished.** A patch that mends part of this, with its numbers, is on [another page](between-two-attackers.md#unfinished-rules-for-three-other-bugs).

## Beside a busy customer

**Fix.** A queue spares low ranks. So one that drives a bucket off by dropping a packet whose rank is well below the mean is put in doubt, however much else goes to that egress.
On 16 seeds the harm lasted over a minute on 1, against 10. In that one the victim had not come back: 81 s passed between its first two losses. `StaysAwayThoughAnotherCustomerSendsMoreToItsEgress` has lost its mark.

**Tried for the restart.** [This patch](thin-victim-comes-home.patch), which applies to the commit that adds it, keeps up to 16 short doubts on disk, and mends that test.
But `rolling-upgrade` then has 9, 10, 9 and 9 routers `congested`, at a limit of 8, and 7, 8 and 8 without it. Its doubts are all of honest queues, and the restarts are what ends them.
To let the first heavy loss raise no doubt gave 8 and 10. It is not kept.
