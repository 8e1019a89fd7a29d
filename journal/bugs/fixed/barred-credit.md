# barred-credit: junk on a route that has just been barred covers a dropper

**State:** fixed.

**How it showed.** A router dropped 100% for 120 s with no verdict, against 9 s without the trick. Every 10 s an accomplice had one more of its segments accused, and sent 6,000 packets along it and through the dropper.

**Cause.** For 0.25 to 0.5 s such packets are both forwarded and credited. The credit has no ration, and is given whether or not they arrive, so those that do stand in for the victim's.

**Fix.** New blame is enforced 1 s later at each place along a route. So what one correct router passes on, the next does not refuse, and the segment needs no credit.
The first version looked only at what had been barred so long ago. After a pardon and a new accusation it refused packets at once (`seed-8100852`), so now a route must have been barred throughout.

**Test.** `ADropperWhoseAccompliceSendsJunkOnRoutesThatWereJustBarred.IsExcluded` had no verdict on three seeds, and now has one in time.
Read, not shown: the credit remains for some seconds after a link of the segment has come up, which costs the attackers [an outage](../open/every-allowance.md) too, and for 0.5 s after a route is readmitted.

**Cost.** An ingress that ignores new blame gets its packets through for 1 s more for each router before the first correct one, and 10 s at most. A router keeps the excluded sets of that time.

**Second reader.** A tester had a real router drop, and another alter, 2% of a customer's packets, so that three accusations and a conviction spread within a second under traffic. No sound segment got a verdict in the next minute. The junk was not played on real routers. By reading, the history of excluded sets always reaches back as far as the longest wait.
