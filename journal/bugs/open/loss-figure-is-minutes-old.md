# loss-figure-is-minutes-old

**State:** not reached.
**Known issue:** A link's loss should be that of about the last minute. After its traffic has left, the figure is that of the busy time for several minutes.

**How it showed.** A tester let two busy links fall idle. After 170 s a repaired link showed 1.4%, and one that had lost 10% all that time showed 1.3%. The counters were right.

**Cause.** `LossCount::settle` in `wire_figures.h` lets counts fade, so one busy second outweighs a thousand idle ones.

**To try.** Keep a true window, such as six counts of 10 s.

**Test.** [Its script](../../../tests/finds/probes/loss-figure-is-minutes-old) is expected to fail.
