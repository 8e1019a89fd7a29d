# alarm-promises-a-minute: the clock's alarm names a time that the router does not keep

**State:** fixed.

**How it showed.** A tester moved all hosts' synchronised clocks seven times in seven minutes. The mesh then stayed 40 days ahead of them for at least 75 s, while each alarm said that it follows "within a minute".

**Cause.** Each step that soon follows another doubles a router's rest before it asks for the next, so that [two time servers](two-time-servers-tug.md) cannot pull a mesh to and fro. Neither the alarm nor the manual said so.

**Fix.** The alarm says when this router will ask, and the manual has the rests. To cap the rest would have made the old words true, and brought back a step every minute for as long as two servers differ.

**Test.** `HostsWhoseTimeServersKeepJumping.AreFollowedAsSoonAsTheirAlarmSaysAndNoSooner`.

**Cost.** None.
