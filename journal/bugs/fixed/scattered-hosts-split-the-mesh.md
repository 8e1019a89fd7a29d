# scattered-hosts-split-the-mesh: hosts that agreed on no time counted as a majority

**State:** fixed.

**How it showed.** A tester put four synchronised hosts of seven off by 10, -20, 30 and -40 s, as when each is its own time server. Their routers stepped apart and were called back, again and again. 1,296 of 7,349 packets were lost, and a sound router became `unstable`. The release lost none: it came with [knowing the time](../../decisions/knowing-the-time.md).

**Cause.** An advertisement said that a host contradicted the mesh, but not by how much.

**Fix.** It does. Only the largest group that agrees within 2 s is counted, and only its routers step.

**Test.** `HostsWhoseTimeServersDiffer.MoveNobodyIfNoOtherTimeHasMoreOfThemThanTheMeshs` and `MoveTheMeshOnceTheyHaveComeToAgree`. They fail with the fix taken out.

**Cost.** Up to 8 bytes in the advertisement of such a router, and one more advertisement whenever its host moves by 0.4 s.
