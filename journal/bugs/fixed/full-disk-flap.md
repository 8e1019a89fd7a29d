# full-disk-flap: on a full disk a router dropped its links, said that its disk worked, and came back

**State:** fixed.

**How it showed.** The play `split` of the promise check broke row 37, and did so again when it was repeated: 25 s into a full disk, the
router had `disk_failing` 0 and all links up.

**Cause.** The first mend of [fsync-error](fsync-error.md) made a checkpoint after a failed write. That freed the log's space, so the
next write worked, until the log had grown again. SQLite can do the same when a connection closes.

**Fix.** A connection that has failed closes without a checkpoint, and the old files stay until a whole new one is on the disk. So a router
comes back only when someone else has made room.

**Test.** `tests/e2e/test_lost_writes.py -k stays_full`. With the first mend it finds "its disk works again". With the fix it passes, and
row 37 holds in `split`.

**Cost.** A router stays down on a full disk, where it could have gone on for a while in the log's space.

**Second reader.** Made every write fail for lack of room from some point on, for points all through a commit, a checkpoint and a recovery.
Nothing confirmed was lost, no copies piled up, and the next start worked.
