# watch-repeats-a-verdict

**State:** not reached.
**Known issue:** `tally watch` prints a standing verdict as news whenever a router restarts.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** `Watch::is_news` forgets all verdicts at any `caught_up`.

**Test.** [The tester's script](../../tests/finds/answers/watch-repeats-a-verdict) is expected to fail. It has the steps.
