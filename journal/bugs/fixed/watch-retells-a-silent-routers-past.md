# watch-retells-a-silent-routers-past: `tally watch` printed a router's whole past as news

**State:** fixed.

**How it showed.** A tester began a watch while one router was out of reach. When that answered, a verdict that had long ended was printed.

**Cause.** The past was passed over only in the first round of asking.

**Fix.** A router that first answers later gives only what has happened since the watch began, by its own clock.

**Test.** `test_a_router_that_was_silent_at_the_start_tells_only_what_has_happened_since`.

**Cost.** None.
