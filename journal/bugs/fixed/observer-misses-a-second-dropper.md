# observer-misses-a-second-dropper: with `observe_only`, one accusation hid every other dropper on its route

**State:** fixed.

**How it showed.** A tester had a link accused in a mesh that only observes. Another router, three hops on, then dropped 20% for over a minute, and got no verdict.

**Cause.** An observer passes on what a router that enforces would refuse. It did not know which routers do, so it credited every packet on a barred route, in every segment.

**Fix.** A router advertises that it only observes. An observer gives the credit only if one of the next `k` routers does not. A router that begins to enforce waits 3 s, until all have heard.

**Test.** `ADropperOnARouteThatObserversKeepUsing`. `AnObserverThatBeginsToEnforce` is the control.

**Cost.** Three bytes in an observer's advertisement. A dropper among observers can say that it enforces, and drop what is on an accused route, as a correct router that enforces would. Nothing tells the two apart.

**A second reader** saw the tests of the last fix fail without it. In the simulator, none of the 64 ways to switch some of six observers to enforcing made anything `lossy`.
