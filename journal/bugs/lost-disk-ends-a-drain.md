# lost-disk-ends-a-drain: what only one router stores is lost with its disk

**State:** partly fixed; the rest was not reached.
**Known issue:** A router that loses its disk loses its customers' counts and its record of who was hurt. It also loses a lasting drain that no neighbour has heard of. With a new key too, `f` + 1 neighbours must have heard of it, or all.

**How it showed.** A second reader found it in the guide to recovery, as a limit. But the command had confirmed the drain, and a host whose disk is replaced is just the kind that has been drained. On real routers it came back undrained.

**Cause.** Drains, counts, harm and notes of lapses were stored only by the router that they belong to.

**Fix.** A router's lasting drains have a version, and are in its advertisement. Each neighbour keeps the advertisement with the highest version, and hands it back in its inventory, before the link is up. The router takes it if it is later than its disk, so an older disk brings back no drain that was undone either. A liar can only replay an older one to a router that has lost its disk, and a correct neighbour's later one then replaces it.

**Second fix.** Neighbours keep that advertisement on their disks. So an `--undo` is now always stored, or a neighbour that was off could bring the drain back.
A new key cannot go by the old one's signature, as a liar may hold that key. It takes the drains that `f` + 1 neighbours hand back alike, or all of them, if it has found none of its own, and raises an alarm. No neighbour keeps what a key says after its pardon.

**Test.** The tests of drains in `test_lost_disk.py`. `-k 'all_neighbours_restart or and_the_key'` fail without the second fix. The first was the expected failure, and now waits until the neighbours have heard.

**Cost.** About 10 bytes in each advertisement of a router that has ever kept or undone a drain, and one advertisement in each inventory for it. Each neighbour writes once for each change, and at most once a second after four in a row.
A drain that a thief gave with the old key outlasts the pardon, until it is undone.

**What is left.** A drain that was given while no neighbour could hear is on one disk only. To refuse it would forbid draining a router before it is cabled. `test_a_lasting_drain_that_no_neighbour_has_heard_of_outlasts_the_disk` is expected to fail.
A new key that gets the word of `f` neighbours or fewer receives the same bytes as if they had forged it. A new key on an older disk that holds drains keeps those.
For drains, then, no fix is left.

Counts and the record of harm would need a copy elsewhere; Prometheus has one of the counts if it scrapes them. No copy can hold what a router counts while it is cut off, as forwarding never waits.
The rest could be copied to neighbours, sealed against them, at up to 64 MB for each copy. That is a new protocol, and was not tried.

A second reader checked the changed tests, and found [neighbors-drain-of-another-mesh](neighbors-drain-of-another-mesh.md) and [thiefs-drain-outbids-an-undo](thiefs-drain-outbids-an-undo.md).

**The argument, tried.** **The proof fails, so this stays a known issue.** It was put as: what a cut-off router counts is on one disk, and forwarding may not wait for a copy. That is true, but covers only what was counted since the last copy could have left.
A router that was never cut off also loses all its counts and its day of harm. A sealed copy at its neighbours, or at a NOC, would keep all but the last minute, and breaks no promise: it costs bytes and a protocol. The counts cannot be worked out again.
What the product says is tested: `explain --customer` names the time without counts (`test_customer_counts.py -k lost_its_disk`), and `drain --keep` exits with 3 until a neighbour has stored it (`test_lost_disk.py`).
But status 0 takes one neighbour's word. That drain is still lost if the neighbour lies, or if the key is lost with the disk and at most `f` of several neighbours had it. To confirm it on the word of `f` + 1 neighbours, or of all, would close both.
