# early-clone-doubles-the-counts: a disk that was cloned before 0.4.1 still doubles counts

**State:** not reached.
**Known issue:** If a state folder was cloned from another router's before the upgrade to 0.4.1, both routers count the packets from before the clone. The changelog says which files to delete.

**How it showed.** It was left by the fix of [cloned-host-doubles-the-counts](../fixed/cloned-host-doubles-the-counts.md). A tester confirmed it on real routers.

**Cause.** Folders and records of earlier releases name no router, so each goes to the first that claims it.

**To try.** Have `tally explain` notice that two ingresses give records with the same id, and say so.

**Test.** `test_a_clone_of_an_earlier_releases_disk_counts_nothing_twice` is expected to fail.
