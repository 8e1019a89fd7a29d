# lifted-conviction-lapses: a conviction that the operator had given up was lapsed at a router that had been away

**State:** fixed.

**How it showed.** Found by a tester. z was off while p1 was convicted and `--lift p1` was handed over. Once `f` was raised, z called p1 `lapsed`, and the alert fired.

**Cause.** A router took every lifting that it already had to be for an earlier conviction, and pardons are sent first.

**Fix.** A lifting is for an earlier conviction only if it is dated before this one, or if the router has seen it end one. For that, a lifted conviction's note stays, closed.
So a liar that dates a second conviction back cannot have it fall in silence at a router that saw the first.

**Test.** `AConvictionThatARouterGetsAfterItsLifting`. It fails on the code of a01601c2. `ASecondConvictionOfOneKey` guards the other side.

**Cost.** One small entry for each lifted key, until its pardon. A router that missed both goes by the date that the operator's machine signed, so that clock must be right.

**Second reader.** The first case holds on real routers. But a liar could change either date: see [lifting-covers-a-later-conviction](lifting-covers-a-later-conviction.md) and [backdated-lifting-lapses](backdated-lifting-lapses.md).
