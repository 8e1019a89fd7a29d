# barred-credit: junk on a route that has just been barred covers a dropper

**State:** open.
**Known issue:** An accomplice that keeps getting its own segments accused can hide a dropper's loss, for 10 s with each and about `f` + 1 times in all.

**How it showed.** A router dropped 100% for 120 s with no verdict, against 9 s without the trick. Every 10 s an accomplice had one more of its segments accused, and sent 6,000 packets along it and through the dropper.

**Cause.** For 0.25 to 0.5 s such packets are both forwarded and credited. The credit has no ration, and is given whether or not they arrive, so those that do stand in for the victim's.

**Not yet attempted.** Leads: enforce a verdict later at each place along a route, and give no credit; or let the far end count the arrivals that it knows to be barred.

**Test.** `ADropperWhoseAccompliceSendsJunkOnRoutesThatWereJustBarred` is expected to fail on three seeds. Its controls pass.
Since a finding sums up the accusations between two routers, the accomplice has only three segments to spend there, and the first case ends in a verdict after 39 s. So the dropper now stops after 30 s, and is never excluded. The limit is the same.
The first case stays in the suite as `IsExcludedIfItGoesOn`, and passes. A second reader found the two alike but for the number of ways and the run's length.
