# ingress-ignores-a-verdict: a compromised ingress goes on sending through what is `lossy`

**State:** open.
**Known issue:** A compromised ingress can keep sending its own customers through a segment that is `lossy`, and correct routers forward them.

**How it showed.** docs/limits.md admitted it, and the test below shows it.

**Cause.** The ingress chooses the route. Transit routers refuse only what is accused or convicted, since what is `lossy` may be the only way.

**Tried.** Not yet attempted. Transit routers could refuse such a route where their own map shows another. The customer would gain nothing, since its ingress could as well drop the packets itself.

**Test.** `ADropperThatBlamesItsWire.GetsNoTrafficFromAnIngressThatIgnoresTheVerdict` is expected to fail. On seeds 1 to 6, the harm lasts to the end, 112 s. Its scenario is `tests/hostile/open/ingress-ignores-a-verdict.yaml`.
