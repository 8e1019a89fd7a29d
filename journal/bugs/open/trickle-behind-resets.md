# trickle-behind-resets: a thin route stays with a dropper that resets its links

**State:** tried and failed.
**Known issue:** A dropper that resets a link after each packet that it drops keeps the routes of about one packet a second, and goes on harming them.

**How it showed.** docs/limits.md admitted it, and the test below shows it. [An earlier review](../../runs/check-review.md) counted up to 17 packets in three minutes.

**Cause.** Each strike looks like one failure of one link. On a thin route they come too seldom to keep that link `unstable`.

**Tried.** With [shunning](congestion-excuse.md) and the rules built on it, the harm still lasts 656 to 830 s on seeds 1 to 8: the attacker is only `unstable`, and the busy victim too returns after ten minutes.

Three rules were tried, each on top of the last. None is kept.

| rule | seeds of 8 with harm for over 60 s |
|---|---|
| a link's first failure under our traffic makes a suspect of a router that is in any other verdict | 8 |
| a suspect that is in any verdict stays in doubt for a day | 5 |
| so does every router that another's verdict names, suspect or not | 4 |

With all three, the same one of 200 random scenarios failed as without. But they send traffic away for a day from any router that has crashed twice, and the last lets one liar do that to its neighbours.
What a thin route has seen before its first loss is a few failed links, just as of a router with bad wires. At one packet a second and 2%, that loss comes after more than a minute in three cases of ten.

**Test.** `ADropperThatResetsALinkAfterEachStrike.LosesItsThinRoutesToo` is expected to fail. On seeds 1 to 6, the last harm comes 656 to 830 s after the first. Its scenario is `tests/hostile/open/trickle-behind-resets.yaml`.

**Later.** Traffic now [returns only once copies have passed](../../decisions/suspicion.md). On four of seeds 1 to 6 the harm then ends within 34 s. On the other two, of which one is the test's, it lasts over ten minutes. That was not traced.

**Traced.** The thin route's link fails about once a minute, as a bad wire's does. Its probation doubles each time, and the route comes back after each.

**Tried again.** With [this patch](trickle-behind-resets.patch), a link's first failure under our traffic makes a suspect of a router that has another link that is `unstable`. The harm then lasts over 60 s on 2 of 12 seeds, against 4, and the test's own seed holds.
But the neighbours of a router that has crashed twice have such links too. On nine seeds of `calm-after-storm`, which has no attacker, the mean `settled_loss` was 7.4% with it, and 1.7% without. It is not kept.

**Tried once more.** To [remember a failed link for ten minutes](../../decisions/acquittals.md#remembering-failures). It is not kept. The bug shows on only some seeds, so its test tries seeds from 1 until one fails.

**And again,** with [cheaper false suspects](../../decisions/false-suspects.md). With ten minutes of memory the harm lasted at most 90 s on seeds 1 to 8, where it lasts over 600 s on three.
But an honest link that has flapped is then avoided long after its probation, which `ABlackoutEvery64Seconds` forbids. To remember only the failures of different links gained nothing. Neither is kept.
