# overcertified-link: a link that is certified for more than it carries becomes `lossy`

**State:** open.
**Known issue:** A full link whose certified capacity is more than its wire carries becomes `lossy`, though both its routers are correct.

**How it showed.** docs/limits.md admitted it, and the test below shows it.

**Cause.** The queue shapes to the certified figure, so the excess is lost on the wire, where it cannot be pleaded as overflow.

**Tried.** Not yet attempted. It looks exactly like a dropper on a link with room, so a verdict without blame may be the only sound answer. The measured pace of [uncertified-link](bug-uncertified-link.md) is the lead for TCP.

**Test.** `AFullWire.GivesNoVerdictIfItIsCertifiedForTooMuch` is expected to fail. On seeds 1 to 6, the link becomes `unstable` and `lossy`. Its scenario is `tests/hostile/open/overcertified-link.yaml`.
