# events-keep-a-wrong-date: `explain` says that a verdict ended before it began

**State:** not reached.
**Known issue:** Events keep the dates that their host's clock gave them. After that clock has been set, `tally explain` can put a verdict's end before its beginning, or its harm.

**How it showed.** A tester put the time server back by an hour, and cleared a verdict: "unstable from 19:48:07 until 18:48:49".

**Cause.** `tallyd` dates each event by the host's clock, and nothing corrects that. Harm is dated by mesh time.

**Fix.** None yet. The events in memory and in the file of verdicts would have to move with the host's clock, and `tally watch` tells new events from old by their dates.

**Test.** `test_a_verdict_ends_after_it_began_though_the_clocks_have_gone_back` in `test_event_log_open_bugs.py` is expected to fail.
