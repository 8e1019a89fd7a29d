# lost-disk-ends-a-drain: what only one router stores is lost with its disk

**State:** partly fixed; the rest was not reached.
**Known issue:** A router that loses its disk loses the counts and the record of harm that no neighbour has a copy of: those of its last minute or less, or from behind a cut, and all if its key is lost too or all `f` + 1 holders fail it. It also loses a lasting drain that `tally drain` did not confirm.

**How it showed.** A second reader found it in the guide to recovery, as a limit. But the command had confirmed the drain, and a host whose disk is replaced is just the kind that has been drained. On real routers it came back undrained.

**Cause.** Drains, counts, harm and notes of lapses were stored only by the router that they belong to.

**Fix.** A router's lasting drains have a version, and are in its advertisement. Each neighbour keeps the advertisement with the highest version, and hands it back in its inventory, before the link is up. The router takes it if it is later than its disk, so an older disk brings back no drain that was undone either. A liar can only replay an older one to a router that has lost its disk, and a correct neighbour's later one then replaces it.

**Second fix.** Neighbours keep that advertisement on their disks. So an `--undo` is now always stored, or a neighbour that was off could bring the drain back.
A new key cannot go by the old one's signature, as a liar may hold that key. It takes the drains that `f` + 1 neighbours hand back alike, or all of them, if it has found none of its own, and raises an alarm. No neighbour keeps what a key says after its pardon.

**Test.** The tests of drains in `test_lost_disk.py`. `-k 'all_neighbours_restart or and_the_key'` fail without the second fix. The first was the expected failure, and now waits until the neighbours have heard.

**Cost.** About 10 bytes in each advertisement of a router that has ever kept or undone a drain, and one advertisement in each inventory for it. Each neighbour writes once for each change, and at most once a second after four in a row.
A drain that a thief gave with the old key outlasts the pardon, until it is undone.

**Third fix.** Each router keeps an encrypted copy of its counts and of who was hurt at two neighbours, and takes back what it lacks in every new session. [The design](../../decisions/copies-at-neighbors.md) has the options and the costs.
Its tests are `test_copies.py`, whose four all fail without it, `tests/daemon/copies_test.cc` and `tests/hostile/held_copies_test.cc`.

**Fourth fix.** There are `f` + 1 holders, and what comes back from one goes to the others. `ACopyThatComesBackLate.*` and `ACopy.OutlastsAsManyLiarsAsTheMeshAllowsFor` fail without that.

**Fifth fix.** Copies leave every 15 s, in place of once a minute. On two real routers with one busy customer each, for 150 s, the newest page at the holder got 15.8 s old, and 59.7 s for an owner of 0.4.0.
A holder now syncs each page, and new counts go before a copy that is being made again: see [the design](../../decisions/counts-that-check-themselves.md). The table below is from before that.
It costs an edge with few customers four times as many pages, each of a few hundred bytes and one sync at each holder. An edge with hundreds writes once a minute, and sends no more than before.

A lost key was weighed again, and not built. Shares by XOR need no library, and no `f` holders could read the copy. But a thief of the old key and one lying holder could then make up counts where today there is a gap, and an edge with `f` neighbours or fewer could not use them at all.

**What is left.** These are the arguments, and a second reader's finding follows them.

| lost with the disk | why |
|---|---|
| What was counted behind a cut | No byte leaves a router that is cut off, and forwarding may not wait for a copy |
| What was counted since the last copy | Some time always lies between a packet and its copy, unless the packet waits. Its length is a choice: a busy router writes once a minute and copies once a minute, so up to two minutes. A first copy of a full 64 MB takes longer, at 1% of the link, and new counts wait behind it |
| All, if the key is lost too | The new key shares no secret with the old. Whatever it could open with the mesh's help alone, those routers could open without it. A copy for the operator's key would need the operator to act, and that key is kept offline. Nor can a new key believe the old, which a thief may hold. A key that is kept elsewhere, as `tally keygen` does, loses nothing, and neither does a new key on the old disk |
| What all holders lose or withhold | That takes more than `f` of them, or every neighbour. Any number of copies can all be lost, and neighbours that all withhold are as a cut |
| After a snapshot: the first record of counts after it, and the smaller part of an incident that went on in both lives | Both lives begin with the same unsaved figures, and nothing says how much of each is common. So one of the two is kept, and nothing counts twice. This too could be narrowed |
| A drain that no neighbour has heard of | It is on one disk only. To refuse it would forbid draining a router before it is cabled. `tally drain` exits with 3 until `f` + 1 neighbours, or all, have stored it. `test_a_lasting_drain_that_no_neighbour_has_heard_of_outlasts_the_disk` is expected to fail |

**The table, tried.** The rows on a cut, on the last moments and on the drain stand. That on a lost key is a choice too, and no proof. `f` + 1 neighbours could hold shares of the copy's key, which no `f` liars could use.
And the operator's key is at hand anyway when it certifies the new one. So this stays a known issue. [Both were weighed](../../decisions/copies-at-neighbors.md#a-lost-key), and not built.

`explain --customer` names each time whose counts are missing. Notes of lapsed convictions, suspects and doubts are not copied.
A new key that gets the word of `f` neighbours or fewer about a drain receives the same bytes as if they had forged it. A new key on an older disk that holds drains keeps those.

A second reader checked the changed tests, and found [neighbors-drain-of-another-mesh](../fixed/neighbors-drain-of-another-mesh.md) and [thiefs-drain-outbids-an-undo](../fixed/thiefs-drain-outbids-an-undo.md).

**An earlier argument, tried.** **That proof failed, which led to the third fix.** It was put as: what a cut-off router counts is on one disk, and forwarding may not wait for a copy. That is true, but covers only what was counted since the last copy could have left.
A router that was never cut off also lost all its counts and its day of harm. A sealed copy at its neighbours, or at a NOC, would keep all but the last minute, and breaks no promise: it costs bytes and a protocol. The counts cannot be worked out again.
Status 0 of `drain --keep` also took one neighbour's word then, so a liar could lose a confirmed drain. It takes that of `f` + 1, or of all.
