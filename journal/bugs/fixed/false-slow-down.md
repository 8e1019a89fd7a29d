# false-slow-down: a router that feigned a full processor got no verdict

**State:** fixed.

**How it showed.** A second reader had one router of a row ask for 4 Mbit/s of a link of 20, under a stream of 5 Mbit/s, for 300 simulated seconds. One run of each:

| the stream is | with another way | with none |
|---|---|---|
| within its floor | loses for 3 s; a segment with the liar is `lossy` | loses 24%; two such segments are `lossy` |
| above its floor | loses for 7 s; no verdict | **loses 23%; the correct neighbour is `congested`, and that is all** |

**Cause.** The wish was neither rationed nor public. On a certified link such an excuse used to need a link that is half used, or two faulty ends.

**Fix.** [The asker answers for the loss](../../decisions/backpressure.md#who-answers-for-the-loss). In the case above it is now `congested`, and its neighbour is not. If it admits nothing, segments through it are `lossy`.

**Test.** `AFalseSlowdownToSlowDown` in `slow_down_test.cc`.
