# lost-disk-ends-a-drain: what only one router stores is lost with its disk

**State:** partly fixed; the rest was not reached.
**Known issue:** A router that loses its disk loses its customers' counts and its record of who was hurt. It also loses a lasting drain, if it gets a new key, or if no neighbour that heard of the drain has run since without a restart.

**How it showed.** A second reader found it in the guide to recovery, as a limit. But the command had confirmed the drain, and a host whose disk is replaced is just the kind that has been drained. On real routers it came back undrained.

**Cause.** Drains, counts, harm and notes of lapses were stored only by the router that they belong to.

**Fix.** A router's lasting drains have a version, and are in its advertisement. Each neighbour keeps the advertisement with the highest version, and hands it back in its inventory, before the link is up. The router takes it if it is later than its disk, so an older disk brings back no drain that was undone either. A liar can only replay an older one to a router that has lost its disk, and a correct neighbour's later one then replaces it.

**Test.** `test_a_lasting_drain_outlasts_the_routers_disk`, and the test after it, in `test_lost_disk.py`.

**Cost.** About 10 bytes in each advertisement of a router that has ever kept a drain, and one advertisement in each inventory for it.

**What is left.** Neighbours keep that in memory, and only the key that signed it can check it. `test_a_lasting_drain_outlasts_the_disk_while_all_neighbours_restart` is expected to fail. Counts would need a copy elsewhere; Prometheus has one if it scrapes them.
