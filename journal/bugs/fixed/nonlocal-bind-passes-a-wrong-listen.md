# nonlocal-bind-passes-a-wrong-listen: under `ip_nonlocal_bind` every address passed for the host's

**State:** fixed.

**How it showed.** Found by a tester. A reload with a mistyped `listen` succeeded, and all links fell, with no alarm.

**Cause.** `is_foreign_address` tried `bind`, which that setting lets pass. The check's warnings, the alarm at the start, each link's source and the firewall's list of own addresses had the same fault.

**Fix.** It asks the kernel whether the route to the address is local.

**Test.** `test_a_listen_that_the_host_lacks_is_refused_though_anything_may_be_bound` in [test_ordinary_hosts.py](../../../tests/e2e/test_ordinary_hosts.py), for both families. It fails with the programs of 6ca0de75.

**Cost.** One more system call at each such question, of which a link has a few each second.
