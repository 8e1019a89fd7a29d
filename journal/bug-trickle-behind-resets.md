# trickle-behind-resets: a thin route stays with a dropper that resets its links

**State:** not reached.
**Known issue:** A dropper that resets a link after each packet that it drops keeps the routes of about one packet a second, and goes on harming them.

**How it showed.** docs/limits.md admitted it, and the test below shows it. [An earlier review](check-review.md) counted up to 17 packets in three minutes.

**Cause.** Each strike looks like one failure of one link. On a thin route they come too seldom to keep that link `unstable`.

**Tried.** Nothing aimed at it. With [shunning](bug-congestion-excuse.md) and the rules built on it, the harm still lasts 656 to 830 s on seeds 1 to 8: the attacker is only `unstable`, and the busy victim too returns after ten minutes. A lead: hold such a failure against the router, and not only against the link, once another of its links has a verdict.

**Test.** `ADropperThatResetsALinkAfterEachStrike.LosesItsThinRoutesToo` is expected to fail. On seeds 1 to 6, the last harm comes 656 to 830 s after the first. Its scenario is `tests/hostile/open/trickle-behind-resets.yaml`.
