# uplink-rule-drops-in-silence: customers that only the default route reaches are cut off, with no alarm

**State:** not reached.

**Known issue:** If an egress has ever had a subnet of its own prefix on one device, and reaches customers in that prefix only by the default route on another, it drops their packets and raises no alarm. Add a route for those customers.

**How it shows.** Found by a tester of [egress-without-its-lan](../fixed/egress-without-its-lan.md), whose fix brought it. The host had its certified address as a /24 on a bridge with no ports, and all customers behind the default route. With 0.4.0, 4 of 4 addresses were reached. Now none was, and only the counter in `nft list ruleset` showed it.

**Cause.** That host looks like one whose LAN lacks a part of its prefix. No alarm reads the rule's counter.

**Why the rule stays.** Without it, packets leave unencrypted, and nobody notices. The changelog has the step to take before an upgrade. An alarm at the first such drop is the next to try.

**Test.** `test_customers_behind_the_default_route_are_served_or_else_an_alarm_says_why` in [test_uplinks.py](../../../tests/e2e/test_uplinks.py).
