# only-way-too-long: traffic whose only way is too long is lost without an alarm

**State:** partly fixed; the rest was not reached.
**Known issue:** If failures or verdicts leave only ways of over 128 routers between two edges, their traffic is lost, with an alarm.

**How it showed.** With no attacker and no fault, on a chain of 42 routers.

**Cause.** A route held 40 routers at most, and [now holds 128](../../decisions/long-routes.md). That size is documented, but nothing checked a map against it.

**Fix.** `tally keygen` refuses, before it writes anything, a map in which the shortest way between two routers with prefixes has over 40 routers.
Failures and verdicts can still leave only longer ways, and that traffic is still lost. Then the ingress raises an alarm that names the egress: at the first packet,
and again only after a minute in which it lost none for that reason.

**Test.** `AStreamWhoseOnlyWayIsTooLong.RaisesOneAlarm` plays the first case, now drawn in `long_ways_test.cc`, and demands exactly one alarm. Its check that the stream arrives is expected to fail.
`KeygenTest.RefusesPrefixesThatAreFurtherApartThanARouteHolds` tries 40 and 41. Both were seen to fail without the fix.

**Cost.** A mesh file with such a pair is refused, even if the two exchange no traffic.

**Second reader.** Cut the only short way at 3, 15 and 85 s. The alarm came at 3 and 85 s, and at no other time (`AStreamWhoseShortWayKeepsFailing.*`). The test that replaced the expected failure has the same map and seed, and demands more.
By reading, the alarm needs a packet that was really lost. Where segments crowd the search, a way that fits but passes through an end of one of them may have been overlooked.
