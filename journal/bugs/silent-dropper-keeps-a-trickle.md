# silent-dropper-keeps-a-trickle: a thin route stays with a silent dropper until its verdict

**State:** not reached.
**Known issue:** In an overloaded mesh, a route of about one packet a second can stay with a silent dropper for 45 s, though a clean way exists, if a pardon puts off that dropper's verdict.

**How it showed.** In random seed 91002807, and on one of five other seeds of it. A router drops 30% from 4 s on, answers nothing, and is pardoned at 20 s, before any verdict. One route loses a packet every two or three seconds, and first moves at 49 s. The verdict comes at 59 s.

**Cause.** Traced only in part. The pardon [puts off the verdict](late-verdicts.md), which would have moved the route: without it the scenario holds on 6 seeds of 6.
Why the ingress does not leave for the loss itself was not found. It moves only when the egress's reports go missing.

**Tried.** Nothing.

**Test.** The line of `seed-91002807` in `tests/sim/expected-failures.txt`.
