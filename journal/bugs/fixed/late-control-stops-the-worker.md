# late-control-stops-the-worker: a busy worker waited for a control thread that had stalled

**State:** fixed.

**Found by.** A tester, on real routers.

**How it showed.** An egress took 400,000 packets/s. In 25 to 27 of 60 stalls of its control thread, of 170 ms each, it forwarded nothing.

**Cause.** Once the control thread had wanted the lock for 20 ms, the worker gave it up and slept until it was taken. Until then its crew also ended each shift after one batch.

**Fix.** That offer stands for 2 ms, and is made again every 20 ms. The crew does not stop for a thread that has let one pass. The lease still bounds how long the worker goes on. It now forwarded in all 60 stalls.
A thread that stalls while it has the lock stops the worker, as it must.

**Test.** `AWorkerLock.LetsTheWorkerGoOnIfTheControlPlaneStallsWhileItWantsIt`, which never ends without the fix.

**Tried by a tester.** On real routers, a control thread at nice 19 shared its core with a busy process for 10 s. A flow of 40,000 packets/s lost nothing, and 14,463 packets before the fixes of the planes (one run each). The worker was not saturated.

**Cost.** While the control thread is stalled, the worker loses a tenth of its time. One that takes over 2 ms to wake may need several offers.
