# disowned-f-stays: routers kept the `f` of a disowned certificate

**State:** fixed.

**Found by.** A tester.

**How it showed.** A convict ran with a forged `f` of 32, and was switched off. After `--disown` and the restarts, all stayed `catching_up`.

**Cause.** The store held the figure, but not where it came from, and a lower one needs every router's certificate.

**Fix.** A router stores the certificate by which it raises `f`. If that certificate is disowned, a start goes back to the figure before.

**Test.** `test_a_disowned_f_ends_though_the_router_that_had_it_is_off` in `test_disowning.py`.

**Cost.** Each router lowers `f` at its own restart. Until the last has restarted they judge by different figures, so those that have not [seal nothing](disowned-f-splits-seals.md). A rise that an earlier release stored has no certificate, and lasts as before.
