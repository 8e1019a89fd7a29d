# junk-in-anothers-name: junk in a correct ingress's name costs its customers

**State:** partly fixed; the rest was tried and failed.
**Known issue:** A compromised router that sends junk in another ingress's name can cost that ingress's customers a quarter of their packets or more, on a full link beyond their first two.

**How it showed.** docs/limits.md admitted it. With protected junk on a link that five ingresses share, the victim lost 10 to 12%, against under 2% with the same junk in the attacker's own name.

**Cause.** Only the egress can check a stamp, so the junk shares the victim's line in each queue. The attacker answers nothing, so it is only `lossy`, and its routes are never barred.

**Fix.** What comes straight from its ingress cannot be an impostor's, and has a share of its own. The victim then loses nothing.

**What is left.** Further away, a queue cannot tell an impostor from an ingress that uses two ways. A share for each way would let a hog multiply its own by the ways to the link, and was not built.
There the [line of the rescued](../fixed/protection-wears-out.md) has made it worse: junk that fills both lines of victims cost the victim 51%. The busiest way is now sought in both together, which leaves 24%.

**Test.** `AHogThatSendsInAnothersName.TakesNoMoreFromItThanInItsOwn` holds. `...OnALinkFurtherAway` is expected to fail.

**Cost.** A neighbour that also sends by a roundabout way has two shares of a link.

**Second reader.** A tester let a hog with six routers behind it fill a link, in the simulator only. An ingress next to that link, which needed under half of it, lost 1.7% in the first ten seconds and nothing after the hog's conviction.
A hog that uses many names and answers nothing was not tried. The test that holds makes the same demand as before.
