# false-victims: junk that is marked as protected takes most of a link

**State:** fixed.

**How it showed.** docs/limits.md admitted it. On seeds 1 to 6 of the test below, customers that need under half of the link lost 41 to 51%.

**Cause.** Protected lines together weighed four times as much as all others, and only an ingress knows whether its claim is true.

**Fix.** A link is shared among ingresses first, and victims are preferred within their ingress's share. They may raise that share to a third of the link, so every other ingress keeps two thirds of its own. Floors are as before.

**Tried.** No more than the ingress's share and the floors. True victims need more: the stream of `one-customer` was then out for 39 s, that of `honest-storm` for 4 s, and that of `long-flows` lost 38%.

**Test.** `AHogThatCallsItsJunkProtected.TakesOnlyItsShareOfALink`, and `Queue.FalseVictimsLeaveEachOtherIngressTwoThirdsOfItsShare`.
`Queue.AVictimThatFitsInItsPartLosesNothing` demanded 70% of a link for one victim beside two other ingresses, which is the bug. Two tests replace it: within the ingress's share, and within a third of the link.

**Cost.** A true victim that is above its floor gets a third of a full link, where it got four fifths. A false one still gets that third, and more with [other routers' names](bug-junk-in-anothers-name.md) or a second way to the link.
Junk reports had been held off only because customers became victims (`JunkReportsByManyWays`), so reports beyond their budget now weigh a quarter of an ingress.
