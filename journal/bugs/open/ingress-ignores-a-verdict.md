# ingress-ignores-a-verdict: a compromised ingress goes on sending through what is `lossy`

**State:** impossible.
**Known issue:** A compromised ingress can keep sending its own customers through a segment that is `lossy`, and correct routers forward them.

**How it showed.** docs/limits.md admitted it, and the test below shows it.

**Cause.** The ingress chooses the route. Transit routers refuse only what is accused or convicted, since what is `lossy` may be the only way.

**Tried.** Transit routers refused every route that holds something `lossy`. The test's customer then got 11 to 15% of its packets on three seeds, where it gets 95%: the ingress keeps to its route, and the dropper's share becomes everything.

**Why nothing can be gained.** Only the ingress's own customers are on the route, and it has their packets before they are numbered. Whatever the others do, it can drop the same 5% itself, and no router sees that.
So no rule elsewhere, not even one that sent the packets another way, raises what those customers can count on. And refusing would cost the others: `lossy` is one end's word, with no proof, and a correct ingress
uses such a segment when it has nothing better. A liar's word would then cut traffic off, against promise 5.

**Test.** `ADropperThatBlamesItsWire.GetsNoTrafficFromAnIngressThatIgnoresTheVerdict` is expected to fail. On seeds 1 to 6, the harm lasts to the end, 112 s. Its scenario is `tests/hostile/open/ingress-ignores-a-verdict.yaml`.
