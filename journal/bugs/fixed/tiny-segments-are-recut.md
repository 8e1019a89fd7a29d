# tiny-segments-are-recut: TCP segments of under 8 bytes left the mesh cut otherwise

**State:** fixed.

**Found by.** A tester, on real routers.

**How it showed.** 40 segments of 2 bytes entered, and 10 of 8 bytes left.

**Cause.** The egress joined them into a train, and the kernel raises a train's segment size to 8.

**Fix.** Such segments are not joined.

**Test.** `TcpOffload.JoinsNoSegmentsThatTheKernelWouldCutOtherwise`.

**Cost.** None.
