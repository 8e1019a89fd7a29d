# slow-disk-is-lossy: a router that forwarded everything was `lossy` because its disk was slow

**State:** fixed.

**How it showed.** A tester made each fsync of one router take 1.5 s, and restarted its neighbours so that it had verdicts to announce. Five of its links became `lossy`, and so did the router.

**Cause.** A verdict is dated when it is signed, and announced when it is on disk. Neighbours took the third late one for proof of a faulty author. They also looked at the time only after their own write, so their own disks counted against it.

**Fix.** Lateness no longer makes a link `lossy`. It loses no packet, and the sealing is protected by [complaints](../open/late-author.md), which are made as before. It is judged when the record arrives.
An author that signs too often is still `lossy`, since no delay can bring that about.

**Test.** `ARouterWithASlowDisk.IsNotCalledLossy`.

**Cost.** A faulty router that is only late keeps its transit. A dropper gains nothing, as it could always be on time. A router with a slow disk may still be deferred, which leaves its verdicts out of the seal.

**Second reader.** A tester ran the case again on real processes, with fsyncs of 1.5 and 1.8 s, and nothing became `lossy`. At both speeds the router raised the alarm for a disk that does not answer, and came back.
By the code, what a slow disk bunches together stays within an author's relays, so it cannot pass for signing too often.
