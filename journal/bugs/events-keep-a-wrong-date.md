# events-keep-a-wrong-date: `explain` says that a verdict ended before it began

**State:** partly fixed; the rest was tried and failed.
**Known issue:** If the mesh's time is set back while a router is down, the dates that it has stored stay as they were. If that goes for most of the routers asked, `tally explain` can put a verdict's end before its beginning. After a restart, a date that a wrong time server gave can be shown again as it was given.

**How it showed.** A tester put the time server back by an hour, and cleared a verdict: "unstable from 19:48:07 until 18:48:49".

**Cause.** `tallyd` dates each event by the host's clock, and nothing corrects that. Harm is dated by mesh time.

**Fix.** What a router tells the tools is dated by mesh time, and moves with each step of that, in memory and in `verdict_events`, as harm does. The events of earlier starts move only with a step that would put this start before them: any other may just mend the clock of the boot.
The reply to `events` gives the sum of the steps, so an open page reads the events anew. The log and `events.jsonl` keep the host's time.

To date the end by the clock of the beginning was weighed. No date would change, but both would be wrong, and the harm would move away from them.

**Cost.** Two readings of the clock for each event, and one write of the file for each step. A verdict's date changes when the mesh's time does.

**Why the rest stays.** By itself, a router that reboots and finds an event of 19:48 at 18:48 cannot tell whether its last clock was ahead or this one is behind.
Nor can it tell whether a step was to the right time. To move stored dates for good was tried, and [spoilt right ones](right-date-moves-for-good.md).

A second reader found that this is no proof that nothing can be done. A restart without a reboot keeps the monotonic clock, and neighbours that stayed up advertise the shift. Neither has been tried.

**Test.** `test_a_verdicts_dates_move_with_the_mesh_also_under_an_open_page` in `test_host_clocks.py`, and `TheEventsOfVerdicts.*`, of which `StayInOrderIfTheClockGoesBackBetweenTwoStarts` is expected to fail. The tester's case is `test_a_verdict_ends_after_it_began_though_the_clocks_have_gone_back`, and now holds.
