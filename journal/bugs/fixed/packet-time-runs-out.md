# packet-time-runs-out: a mesh that once had a time near the year 2096 took back no router

**State:** fixed.

**How it showed.** A second reader found it in the simulator. The hosts booted just before second 4,000,000,000, and NTP put the mesh right. A router that restarted a minute later never rejoined. A liar that sets a mesh's time could choose that second.

**Cause.** [Packet time](../../decisions/packet-time.md) runs on from the wrong time, and no router steps to one beyond that second.

**Fix.** When packet time gets there, every router drops its shift.

**Test.** `AMeshThatOnceBootedNearTheEndOfTime.TakesBackARouterThatRestarts`.

**Cost.** All links then begin anew, once. That lost 0.4 s of traffic in the test.
