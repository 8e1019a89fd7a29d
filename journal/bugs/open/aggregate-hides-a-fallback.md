# aggregate-hides-a-fallback

**State:** not reached.
**Known issue:** If routes are left to `tally keygen`, a prefix in `fallback_routes` is still discarded while `tallyd` is stopped, when another edge has an aggregate round it. Nothing warns of that.

**How it showed.** A tester stopped such an edge, and booted it. None of 10 packets of either family took the uplink.

**Cause.** Only the fallback's own discard route is left out, and the aggregate's covers it. `read_fallback_routes` refuses this only where `routes` is written out.

**To try.** Split the discard routes round the fallbacks, or refuse the file.

**Test.** [Its script](../../../tests/finds/hosts/aggregate-hides-a-fallback) is expected to fail.
