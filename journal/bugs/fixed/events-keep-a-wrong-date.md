# events-keep-a-wrong-date: `explain` says that a verdict ended before it began

**State:** fixed.

**How it showed.** A tester put the time server back by an hour, and cleared a verdict: "unstable from 19:48:07 until 18:48:49".

**Cause.** The two dates came from two clocks, and nothing said so.

**An earlier fix.** Release 0.3.0 moved the stored dates with each step of the mesh's time. But a router that reboots and finds an event of 19:48 at 18:48 cannot tell whether its last clock was ahead or this one is behind, nor whether a step was to the right time. So it missed steps while it was down, and [spoilt right dates](right-date-moves-for-good.md).

**Fix.** [No date moves](../../decisions/one-date.md). The records say that the verdict has ended, and if the end reads earlier than the beginning, `explain` and the page say that the clock was set back between them.

**Test.** `test_an_end_before_its_beginning_is_explained_if_the_clock_went_back_between_two_starts` in `test_verdict_dates.py`. The tester's case is the last in `test_event_log_open_bugs.py`.

**Cost.** A date that a wrong or guessed clock gave stays as it was given.
