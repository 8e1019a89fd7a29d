# watch-keeps-the-old-key: a `tally watch` or `tally web` that runs through a rotation calls true convictions unproven

**State:** fixed.

**How it showed.** A tester rotated the operator's key while both ran, renewed x's certificate, and had x convicted. Both said `unproven`, and a new `tally explain` said `convicted`.

**Cause.** `operator.pub` was read once.

**Fix.** It is read before each round. If it has changed, all evidence is checked again, and so is the certificate of each open connection.

**Test.** `test_a_page_that_is_running_follows_a_new_operators_key`. It fails with the earlier programs.

**Cost.** One small file is read in each round.

**Second reader.** The test ran only the page. A watch at a NOC still lost its routers: see [watch-keeps-dead-keys](watch-keeps-dead-keys.md).

**Second reader.** `test_a_page_that_is_running_follows_a_new_operators_key` is as strict with `--offline`: its folder has signed everything itself, and no assertion changed.
