# false-slow-down: a router that feigns a full processor gets no verdict

**State:** not reached.
**Known issue:** A faulty router can ask a correct neighbour to slow down, and so cost the traffic that is above its floors and has no other way any share of its packets. Only the neighbour is called `congested`, and it does not log who asked.

**How it showed.** A second reader had one router of a row ask for 4 Mbit/s of a link of 20, under a stream of 5 Mbit/s, for 300 simulated seconds. One run of each:

| the stream is | with another way | with none |
|---|---|---|
| within its floor | loses for 3 s; a segment with the liar is `lossy` | loses 24%; two such segments are `lossy` |
| above its floor | loses for 7 s; no verdict | **loses 23%; the correct neighbour is `congested`, and that is all** |

**Cause.** [The wish](../backpressure.md) is neither rationed nor public. On a certified link such an excuse used to need a link that is half used, or two faulty ends.

**Weighed.** The neighbour could log each wish, and name the asker when it declares itself `congested`. That would make the wish public, though it would not tell a liar from a slow router.

**Test.** `AFalseWishToSlowDown` in `slow_down_test.cc` is expected to fail.
