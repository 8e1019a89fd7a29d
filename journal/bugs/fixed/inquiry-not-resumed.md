# inquiry-not-resumed: after a power failure at the first accusation, the attacker was not named

**State:** fixed.

**How it showed.** It was seen once, while another fix was checked, in the play `liars` of `promise-check` (rows 8 and 9): every router lost power as `q2` was first accused, and it was named only after 102 s, when a victim went through it again.

**Cause.** Two holes in [the resuming of an inquiry](../open/restart-ends-the-inquiry.md). In that run two routers had drawn the same accusation in different seconds. The ingress looked for the routes that were shortest just before its own, when the other already barred the link, and so found none.
And while that was traced, the simulator showed that an ingress which had not yet stored the accusation could hear of it a moment after it had caught up, as its neighbours were starting too. Then it resumed nothing, in 200 runs of 200.

**Fix.** An ingress resumes for every accusation that was drawn before it had caught up, whenever it hears of it, and goes by the earliest of that link or segment.

**Test.** `APowerFailureEverywhereAtTheFirstAccusation.OnlyPutsOffTheConviction` and `AnInvestigation.IsResumedFromTheEarliestAccusationOfALink` each fail without their half. Of 100 of those simulations, all now name the attacker. The race in `liars` cannot be called up at will.

**Cost.** None.

**Second reader.** A tester cut the power of six real routers at the first accusation: for 0.6 s, for 12 s, and with the ingress back 15 s before some or all of the others. In each of seven runs, one of them with only the ingress down and its disk empty, the attacker was convicted within 2 s of the ingress holding the accusation again.
