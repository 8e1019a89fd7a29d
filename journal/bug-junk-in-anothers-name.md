# junk-in-anothers-name: junk in a correct ingress's name costs its customers

**State:** open.
**Known issue:** A compromised router that sends junk in a neighbouring ingress's name can cost that ingress's customers about a tenth of their packets on a full link.

**How it showed.** docs/limits.md admitted it, and the test below shows it. It showed only with junk that is marked as protected, on a link that five ingresses share. With unprotected junk, or with three ingresses, the victim lost under 0.5% after its first ten seconds.

**Cause.** Only the egress can check a stamp, so the junk shares the victim's line in each queue. The attacker answers nothing, so it is only `lossy`, and its routes are never barred.

**Tried.** Not yet attempted. A lead: give each way by which packets come to a link its own lines.

**Test.** `AHogThatSendsInAnothersName.TakesNoMoreFromItThanInItsOwn` is expected to fail. On seeds 1 to 6, the victim loses 10 to 12%. With the same junk in the attacker's own name it loses under 2%.
