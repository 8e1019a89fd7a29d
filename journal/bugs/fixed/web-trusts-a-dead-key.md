# web-trusts-a-dead-key: a running `tally web` goes on trusting a key that a pardon has killed

**State:** fixed.

**How it showed.** A tester pardoned c while the page ran at a NOC. 35 s later c's old key still counted as answering.

**Cause.** Pardons were fetched once, when the command started.

**Fix.** Every command that asks again and again fetches them again, at most every 2 s.

**Test.** `test_a_key_that_a_pardon_has_killed_no_longer_speaks_for_its_router` now has a page running. It fails with the earlier programs.

**Cost.** One more small question to a sample of routers, every 2 s.

**Second reader.** The edited tests keep all their checks. `tally watch` was not covered: see [watch-keeps-dead-keys](watch-keeps-dead-keys.md).
