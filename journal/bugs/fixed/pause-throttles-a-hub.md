# pause-throttles-a-hub: after one pause an idle hub throttled its neighbours for 11 s

**State:** fixed.

**Found by.** A tester, on real routers.

**How it showed.** A hub with 60 neighbours was paused for 2 to 20 s. It then asked each to keep under 1 Mbit/s, and a stream of 29 Mbit/s lost 97% for 11 s.

**Cause.** Its socket had filled with probes and handshake messages. `Backpressure` takes the bytes that are read in a backlog for all that the router can forward, and these cost far more for each byte than packets do.

**Fix.** After a start, or a gap of 0.5 s between two reads, nothing is measured until the socket has been emptied, or the backlog is of datagrams that came 0.6 s after that gap.
It is a small fix: a rate that short stalls have spoilt is still believed.

To leave out the small datagrams was weighed, and not built. One large datagram among them would give a still lower rate, and a true flood may be of small ones.

**Test.** `ABacklog.ThatALongPauseHasLeftSetsNoLimitHoweverSlowlyItIsRead`, and two beside it for a true flood after a pause. Their fixture now empties the socket once, as a router that is running has.

**Tried by a tester.** On real routers, pauses of 0.45 s, just too short for the new rule, and of 1.5 s set no limit at a hub with 60 neighbours. A true flood with repeated pauses was not tried.
A second reader found the fixture's change sound, but no test has a backlog straight after a start.

**Cost.** A flood that meets a router just after such a gap is pressed back 0.6 s later, and only once what came before has been read.
