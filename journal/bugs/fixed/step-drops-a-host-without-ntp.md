# step-drops-a-host-without-ntp: a host without NTP left the mesh just after a step back

**State:** fixed.

**How it showed.** A tester had the mesh step back by 90 s. Three seconds later the one router without NTP stepped a minute forward alone, and closed its links. 58 to 71 packets were lost, at 200 a second.

**Cause.** A router steps past seconds that are proven sealed, unless its own host is synchronised. It did not ask where its time came from.

**Fix.** Nor does it if it has stepped with the mesh, or reaches more than `f` routers whose synchronised hosts bear the time out.

**Test.** `AStepBack.TakesAHostWithoutNtpAlongForGood`, which fails before.

**Cost.** None.
