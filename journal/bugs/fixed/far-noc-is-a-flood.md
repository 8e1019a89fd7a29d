# far-noc-is-a-flood: a distant NOC with over 32 handshakes under way is turned away

**State:** fixed.

**How it showed.** A tester ran 48 commands at a time through a proxy with 150 ms each way. A third failed.

**Cause.** Handshakes that were under way counted against the 32 that may fail for one address.

**Fix.** Those that [show a pass](noc-lockout.md) have a budget of their own, as large as the number that may be open.

**Test.** `test_a_hundred_of_its_handshakes_may_be_under_way_at_once`. It fails with the earlier programs.

**Cost.** None.
