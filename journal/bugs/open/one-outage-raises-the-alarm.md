# one-outage-raises-the-alarm

**State:** not reached.
**Known issue:** With `pps: 1000`, one outage of 5 s raises the alarm for lost probes. The manual says that an outage of a few seconds raises none.

**How it showed.** A tester cut one of two paths for 5 s, and got two alarms. At the default rate there was none.

**Cause.** `kOutageRounds` in `locator.cc` counts rounds, which at that rate last 2 s each.

**To try.** Count seconds.

**Test.** [Its script](../../../tests/finds/probes/one-outage-raises-the-alarm) is expected to fail.
