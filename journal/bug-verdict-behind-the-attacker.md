# verdict-behind-the-attacker: routers behind an attacker do not learn that it is `lossy`

**State:** open.
**Known issue:** Routers that can hear a segment's upstream end only through the attacker never learn that the segment is `lossy`.

**How it showed.** docs/limits.md admitted it, and the test below shows it.

**Cause.** Only the upstream end judges loss, and the attacker passes on no record.

**Tried.** Not yet attempted. Those routers are in effect in another partition, and the attacker can also keep from them how many packets were sent. No lead is known.

**Test.** `ADropperThatBlamesItsWire.IsExcludedByTheRoutersBehindItToo` is expected to fail. On seeds 1 to 6, the judge has its verdict within the minute, and the router behind the attacker never does. Its scenario is `tests/hostile/open/verdict-behind-the-attacker.yaml`.
