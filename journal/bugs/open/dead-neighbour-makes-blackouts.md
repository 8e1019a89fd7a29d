# dead-neighbour-makes-blackouts

**State:** not reached.
**Known issue:** A router that reboots twice in ten minutes, and cuts nobody off, is `unstable` on all its links if one of its neighbours happens to be switched off.

**How it showed.** A tester drained and stopped one router, and rebooted its neighbour twice, 100 s apart. No packet was lost, and the verdicts said "it has blacked out again".

**Cause.** `LinkWatch::charge_blackouts` takes any neighbour that is out of reach for a router behind the failed one.

**To try.** Count only routers whose link to it was up until that failure.

**Test.** [Its script](../../../tests/finds/cables/dead-neighbour-makes-blackouts) is expected to fail.
