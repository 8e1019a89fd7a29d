# check-passes-a-low-port: the service could not listen on a port that the check had passed

**State:** fixed.

**Found by.** A tester.

**How it showed.** With the port 443, `tallyd --check` passed, and the unit then failed again and again.

**Cause.** The check binds as root, and the unit had no CAP_NET_BIND_SERVICE.

**Fix.** The unit has it. A check that refused low ports would have been wrong wherever a drop-in grants it.

**Test.** `test_a_low_port_that_passes_the_check_can_be_had_with_the_rights_of_the_unit` in `test_service.py`.

**Cost.** One more capability. With CAP_NET_ADMIN the service could already redirect any port to itself.
