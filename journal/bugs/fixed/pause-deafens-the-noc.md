# pause-deafens-the-noc: a pause amid a NOC's question leaves every NOC unanswered for ten times as long

**State:** fixed.

**How it showed.** A tester paused a router for 4 s while it worked on a question. It answered no NOC for 40 s.

**Cause.** The listener rests nine times as long as the loop has worked, and measured that by the clock.

**Fix.** It measures the processor time of the loop's thread.

**Test.** `ANocServer.TakesNoPauseForWorkFromWhichTheLoopMustRest`. It fails if the clock is put back in.

**Cost.** None.
