# verdict-outlasts-pardon: a pardon does not end a probation whose author is down and loses its disk

**State:** open.
**Known issue:** If the author of a `lossy` or `unstable` verdict is down during a pardon and comes back with an empty disk, the verdict on the pardoned router stays until its probation ends.

**How it showed.** A tester suspected it from the code. In the simulator both ends of `lossy:a:m:z` were down when m was pardoned, and the verdict still stood 78 s later.

**Cause.** A pardon cancels the probations that a router has at that moment. One with an empty disk is sent the pardon first, and works out the probation from its own declaration afterwards.

**Why it is not mended.** Nothing was built. Such a router is sent every old pardon, so it must not simply forgive once more. It could give no probation to a declaration that is older than a pardon and carries the dead key's certificate.

**Test.** `AnAuthorThatIsDownDuringAPardonAndLosesItsDisk.*`, in `tests/hostile/forgetting_test.cc`, is expected to fail.
