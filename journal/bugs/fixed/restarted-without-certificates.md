# restarted-without-certificates: a restarted router takes transit that it must then drop

**State:** fixed.

**How it showed.** In a mesh of 106, a stream had a second outage of 2 s as its transit router came back, beside a clean way.

**Cause.** `Readiness::catch_up` waits for ledgers, and not for certificates. A route with an unknown router is refused.

**Fix.** A router that is starting notes which routers its neighbours' inventories list. Until it has their certificates it advertises itself as drained, for 30 s at most.
It does so only in a mesh that is running. At first a new mesh did too, and the stream of `long-flows` lost a fifth of its first second on the routes that this distorted.
To wait before catching up, as an experiment did, would also have stopped its own customers and the only way.

**Test.** `ARestartedRouter.TakesNoTransitBeforeItHasTheCertificates` lost 16 to 22% without the fix. Its scenario is `tests/hostile/open/restarted-without-certificates.yaml`.

**Cost.** One more advertisement after such a start. A faulty neighbour can keep transit away from a restarted router for 30 s, where there is another way.

**Second reader.** A tester restarted a real transit router in a mesh of five: beside another way, on the only way, and with another router dead. It carried its stream again within a second or two, and did not stay drained. No large mesh was tried.
