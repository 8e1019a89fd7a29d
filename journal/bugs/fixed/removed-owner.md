# removed-owner: a removed router's prefixes never lapsed for the check of sources

**State:** fixed.

**How it showed.** Found by a tester. A router was removed, and its customers moved behind another. Their packets for a router's host were all dropped as `spoofed`.

**Cause.** An owner that is out of reach keeps its addresses, which is right after a crash. A removal was not told from a crash.

**Fix.** An owner no longer counts once its neighbours' certificates have dropped every link that joined it, or a group of routers with it, to the mesh.

**Test.** `EgressesTest.RoutersThatAreDownKeepTheirAddressesAndRemovedOnesDoNot`.

**Cost.** None.

**Second reader.** A tester reran the first case on real routers: all pings reached the host, and none was counted as `spoofed`. Reading found no way for a compromised router to have another taken for removed, since that takes the operator's certificates.
