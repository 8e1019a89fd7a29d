# fast-clock-complains-later: a router that had booted ahead later complained of a correct author

**State:** fixed.

**How it showed.** Found by a tester. A router booted 40 s ahead, fetched a verdict, and was stepped back. 40 s later it skipped five epochs and signed a complaint, and other routers sealed `partial-`.

**Cause.** The arrival was filed under the wrong time, and seemed to happen when that time came.

**Fix.** When a router resumes sealing, arrivals that are filed ahead are moved to the present. The special case that passed over them is gone.

**Test.** `AnothersVerdictWithoutBlame.ThatCameWhileTheClockWasAhead…`. It fails on the code of a01601c2.

**Cost.** None.

**Second reader.** Read the change, and ran the first case again on real routers. It holds, and no test was loosened.
