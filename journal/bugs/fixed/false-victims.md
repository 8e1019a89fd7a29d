# false-victims: junk that is marked as protected takes most of a link

**State:** fixed.

**How it showed.** docs/limits.md admitted it. On seeds 1 to 6 of the test below, customers that need under half of the link lost 41 to 51%.

**Cause.** Protected lines together weighed four times as much as all others, and only an ingress knows whether its claim is true.

**Fix.** A link is shared among ingresses first, and victims are preferred within their ingress's share. They may raise that share to a third of the link, so every other ingress keeps two thirds of its own. Floors are as before.

**Tried.** No more than the ingress's share and the floors. True victims need more: the stream of `one-customer` was then out for 39 s, that of `honest-storm` for 4 s, and that of `long-flows` lost 38%.

**Test.** `AHogThatCallsItsJunkProtected.TakesOnlyItsShareOfALink`, and `Queue.FalseVictimsLeaveEachOtherIngressTwoThirdsOfItsShare`.
`Queue.AVictimThatFitsInItsPartLosesNothing` demanded 70% of a link for one victim beside two other ingresses, which is the bug. Two tests replace it: within the ingress's share, and within a third of the link.

**Cost.** A true victim that is above its floor gets a third of a full link, where it got four fifths, and the acceptance scenarios [`cascade`](../open/victim-in-a-cascade.md) and [`calm-after-storm`](../open/loss-after-the-storm.md) now miss a limit. A false one still gets that third, and more with [other routers' names](../open/junk-in-anothers-name.md) or a second way to the link.
Junk reports had been held off only because customers became victims (`JunkReportsByManyWays`), so reports beyond their budget now weigh a quarter of an ingress.

**What that left.** A claim still raised its ingress's share at the cost of all who had none.
A cap was tried in `FairLines::weights`: claims raise no share above four times the unclaimed shares divided by the claimed, so that the unclaimed keep their fifth. The case of four surges below then loses under 3% as real processes, its test holds, and one false claim costs what it did.
`one-customer` and `honest-storm` held on three seeds each, and `long-flows` on three of four. But on its own seed its settled loss went from 0.9% to 5%, against a limit of 1%. That was not traced, so the cap was not kept.

**Second reader.** A tester let five ingresses share a link, as real processes, where the five customers of one needed under a fifth. Beside one false claim they lost 5%. Beside four customers that surged and were claimed, with no attacker, they lost 30 to 36% for 30 s or more:
it was 11% before this fix, when the unclaimed kept a fifth of the link together, and 0.2% under the same load with no claims.
The two new tests are not as strict as the one they replace, nor can they be, as its 70% is the cost above. But the first has no second ingress, so `Queue.AVictimThatFitsInItsIngresssShareLosesNothingBesideOtherIngresses` was added, and holds.

Another reader asked whether the controls of `AnIngressThatIsWithinItsShare` fail by this bug. In a copy of the lighter one, chance got some customers claimed on each of six seeds. Of twelve seeds, six lost 4% or more, and with claims patched out none did.
They still lost 2.5 to 3.6%, which was not traced. The heavier control lost nothing on twelve seeds either way, so its rare failures are not shown to be this bug's.

## The rest

**Fix.** While a link carries victims, an ingress that asks for no more than an equal part of it outweighs them all: see [equal parts](../../decisions/equal-parts.md).

**Test.** The two tests of `AnIngressThatIsWithinItsShare` lost 34% and 8%, and lose 0.3% and at most 0.1%. `Queue.NoClaimTakesFromAnIngressThatAsksForLessThanAnEqualPart` shows the rule.
