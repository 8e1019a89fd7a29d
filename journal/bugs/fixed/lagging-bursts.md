# lagging-bursts: the bursts of one router that lagged got a sound wire called `lossy`

**State:** fixed.

**How it showed.** A tester let a router run for 25 ms in every 205, on a link that was certified for 10 Mbit/s and carried 10.5. After 12 s its neighbour called the link `lossy`.

**Cause.** Since [collapse-at-640](../open/collapse-at-640.md), a router that lags sends up to 200 ms of a link at once. That overflows a buffer of the usual size, and a neighbour that keeps up counts the repairs.

**Fix.** Once a link has needed repair while its router lagged, it gets the usual 40 ms for the next 8 minutes. The rest overflows in the router's own queue, and it calls itself `congested`.
In a storm or amid stalls it keeps the long turns, as 640 routers need them. No judge excuses more than before.

**Test.** `ARouterThatLags.GetsNoSoundWireCalledLossyByItsBursts`. `StillFillsItsLink` shows that a wire which takes the bursts still gets them.

**Cost.** A router that lags alone loses more on such a wire, or on any that loses a datagram now and then: 37% in a simulation with pauses of 90 ms, where it lost about 25%; and the tester's real router 61%, as before the long turns, where it lost 40%.
A router that sees a storm or a shortage still sends its bursts to a neighbour that sees none, and may count them. This was not run with 640 processes.

**Second reader.** A tester read the change and ran its test, which only lost its mark. It was not tried again on real processes.
