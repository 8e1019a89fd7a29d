# restarted-without-certificates: a restarted router takes transit that it must then drop

**State:** open.
**Known issue:** A restarted router can take transit before it has fetched the mesh's certificates, and drops it until it has: up to 2 s on thin links.

**How it showed.** In a mesh of 106, a stream had a second outage of 2 s as its transit router came back, beside a clean way.

**Cause.** `Readiness::catch_up` waits for ledgers, and not for certificates. A route with an unknown router is refused.

**Tried.** An experiment waited for those too, for 4 s at most, and 8 seeds of 8 held. A faulty neighbour could then delay a restart by 4 s, three overloaded pinned scenarios failed, and it was not run with 640 routers. It is the lead, and is not kept yet.

**Test.** `ARestartedRouter.TakesNoTransitBeforeItHasTheCertificates` is expected to fail. On seeds 1 to 6, 16 to 22% of the ten seconds after the restart is lost. Its scenario is `tests/hostile/open/restarted-without-certificates.yaml`.
