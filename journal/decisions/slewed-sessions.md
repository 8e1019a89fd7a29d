# A slewed clock got a correct segment accused

**The problem.** A summary is evidence only if each router's sessions are older than the first packet that it could have taken. When the
deadline grew from 1 s to 3 s, the age that this asks for went from 2 s to 3 s. So a margin of a second went without anyone deciding it.

That margin had hidden a mistake. A session's start was kept in monotonic time, and compared with the interval by the clock *as it is now*. Every
slew back therefore made a session look 5 ms older. Reading the code for the proof raised the doubt, and `AStampFromTheFuture` in
`tests/hostile/clock_test.cc` confirmed it: on 4 of its 15 timings, a segment of correct routers was `accused`. It takes a faulty router upstream, with a stamp
3 s ahead on a long route; two quick restarts of the segment's first router; and a clock that is slewed back for half a minute. No random run had found it,
and the model could not, as its clocks never went back.

| option | |
|---|---|
| the margin of 1 s again | Sound for 200 s of slewing, and so not "whatever the clocks". Each reset would also void the evidence of one second more |
| never slew back | One fast clock would lead the whole mesh |
| **keep the mesh time at which the link came up, and allow for one slew** | Chosen. It is exact, and costs 5 ms |

**The model** now has the phases in which only the longest deadline takes a packet, a clock that falls back, repeats that cross any session, and an
end that forgets. It fails without each of 15 guards, six of them new. `REDATED` is this fault. With four routers the new phases made the search
run for minutes, so there they are merged into one, which allows all that they do.

**Repeats** needed no change: `blind` is inside the signature, and the router and `tally-verify` both refuse it. The packet log is sound with any lifetime, since
it is blind to whatever it cannot hold. But it kept ages only up to 2.04 s, so a trace could not see a packet being held after that. It now keeps 3.06 s.

**The wire version** went to 3, since markers are now counted. A segment with one end of each version would have been accused at its first marker.
