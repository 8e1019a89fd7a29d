# reload-closes-the-noc: a reload to a port that is taken closes the NOC's listener, and counts as a success

**State:** fixed.

**How it showed.** A tester moved `noc` to another program's port. The router then listened on neither.

**Cause.** The old listener was closed before the new port was tried.

**Fix.** The reload's check tries the new port, as it does for `listen`, and refuses.

**Test.** `test_a_reload_to_a_port_that_is_taken_is_refused_and_the_listener_stays`. It fails with the earlier programs.

**Cost.** None.

**Second reader.** With a new address and the same port it still happened: see [noc-moves-to-a-taken-address](noc-moves-to-a-taken-address.md).
