# way-back-blocks-ipv6: going back to 0.3.0 can stop an edge's IPv6, with no alarm, unless you flush its routes

**State:** not reached.
**Known issue:** After going back to 0.3.0 without [the manual's step](../../../docs/operate/maintenance.md) of flushing the discard routes, an edge that has a black hole of its own can lose IPv6 for good, with no alarm.

**How it showed.** [The check from outside](../../runs/last-check-0.4.0-outside.md) of 0.4.0, in a rehearsal of the upgrade.

**Cause.** A discard route with the metric 2048 outlasts the router, and 0.3.0's route of that metric comes behind it.

**To try.** Have the package flush them when it is replaced by an older one.

**Test.** None: it takes the programs of 0.3.0, which the suite does not build.
