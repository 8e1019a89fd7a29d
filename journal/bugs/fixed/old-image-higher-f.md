# old-image-higher-f: a router from an image of before `f` was lowered sealed other sets for good

**State:** fixed.

**How it showed.** A tester lowered `f`, had a router convicted, and restored another from an older image. It lacked the conviction, and all 37 of its epochs were in dispute.

**Cause.** It [followed](old-image-cut-off.md) and advertised its later certificate, but kept the old one's `f`, which no other router could see.

**Fix.** It takes the later certificate's `f` too. And a finding that follows only by the lower `f` of its own certificates is shelved, and judged again when `f` changes or a pardon comes.

**Test.** `ARouterFromAnImageOfBeforeFWasLowered.*` and `AConvictionThatComesWhileAHigherFIsFollowed.*` failed before.

**Cost.** Memory for the shelf, which takes 256 findings from neighbours. To fill it takes well-signed accusations, and brings back only the tester's case below.

**Second reader.** A tester restored a disk from before `f` was lowered, on seven processes, and the router caught up. But it begins with [that disk's `f`](mixed-f.md), refuses its neighbours' finding, and must draw it again by itself.
That failed when the conviction was by elimination and a later accusation needed a third faulty router: every epoch from then on was split. Before the disk kept `f`, none was. The shelf mends that.
Another reran that case with the finding shelved: the restored router held the conviction, and none of 42 epochs was split.
