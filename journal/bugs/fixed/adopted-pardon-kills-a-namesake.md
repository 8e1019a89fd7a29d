# adopted-pardon-kills-a-namesake: an earlier router's pardon stopped every keygen

**State:** fixed.

**Found by.** A tester.

**How it showed.** A backup gave a retired router's name to a new one. After `tally key rotate --adopt`, every `tally keygen` said that a pardon had killed the new router's key.

**Cause.** The folder knew its pardons by their files' names, and not by the routers' ids.

**Fix.** A pardon counts for a router only if it has its id. The earlier router's key stays revoked.

**Test.** `test_incomplete_folder.py -k namesake`.

**Cost.** The folder reads its pardons when it is opened.

The tester's script asks three routers, and so now stops at [another refusal](rotation-spoils-old-evidence.md). It holds when it asks all.

A second reader ran it both ways. The refusal changes nothing, names the routers to ask, and is what the guide says.
