# false-victims: junk that is marked as protected takes most of a link

**State:** open.
**Known issue:** A compromised ingress that marks its junk as a victim's packets takes up to four fifths of a full link, and starves small customers of other ingresses.

**How it showed.** docs/limits.md admitted it, and the test below shows it.

**Cause.** Protected queues together weigh four times as much as all others, and only an ingress knows whether its claim is true. Small customers that all lose alike [are never claimed](bug-starving-streams.md) themselves.

**Tried.** Not yet attempted. A lead: share a link among ingresses first, and favour protected packets only within an ingress's share and the floors.

**Test.** `AHogThatCallsItsJunkProtected.TakesOnlyItsShareOfALink` is expected to fail. On seeds 1 to 6, customers that need under half of the link lose 41 to 51%. Its scenario is `tests/hostile/open/false-victims.yaml`.
