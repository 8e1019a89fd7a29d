# route-before-its-notice: a packet by a route that is just being added reaches another tenant

**State:** tried and failed.
**Known issue:** On a host with a rule for another routing table, a packet that takes a route in the moment in which it is added can come out at the main table's site: about one packet for a thousand such changes under load.

**How it showed.** A tester's run of `promise-check` broke row 75. With one tenant's route added and deleted every 20 ms under 7,000 packets a second, 1, 5, 0, 0, 1 and 1 of its packets came out at the other's site, in about 860 adds each.
With a01601c2 it was 0, 0, 0, 0, 4 and 4.

**Cause.** By reading, the kernel uses a route before it sends its notice. [The check of a lone answer](first-policy-rule.md) begins only with that notice. A test that holds the notice back shows the same.

**Tried.** [Checking every packet](route-before-its-notice.patch) on such a host let none stray in six runs. But it takes every refusal for the work of a change, so two tests miss their alarm.
It would also drop packets on any host with a VPN's rule whenever the kernel's notes are incomplete, and costs [11 µs a packet for 4](../routing-tables.md#while-routes-change).
To refuse a lone answer only where complete notes contradict it may be enough. That was not tried.

**Test.** [test_late_notices.py](../../tests/e2e/test_late_notices.py) is expected to fail.
