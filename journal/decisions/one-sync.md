# A verdict costs one sync

**The problem.** Every router stores a verdict at the same moment, and each hop of its flood waits for that. SQLite's commit added five pages to a log, and the [spare copy](stored-effects.md) rewrote another file.
Both files grew, and both were synced. [At 640 processes](../runs/where-the-time-goes.md) that took five cores for 0.2 s.

## The options

96 processes on four cores and one ext4 disk, all writing at the same moment. These are the system calls alone, without SQLite's own work.

| | CPU, µs | wait, ms |
|---|---|---|
| as before: ten appends to one file, one write to another, two syncs | 581 | 26 |
| two files, in place, two syncs | 298 | 17 |
| two files, in place, with `O_DIRECT`, one sync | 234 | 9 |
| **two files, in place, the first written out, the second synced** | **209** | 10 |
| one file with two copies, in place, one sync | 163, 182 | 8, 9 |
| the same with `O_DIRECT` | 160 | 3 |

One file is cheapest, but the spare copies protect against the loss of a whole file together with the power. So there are two.

## The design

- A commit that holds flooded news (blame, other verdicts, admissions) goes to `store.db-ahead-1` and `-2`. They have 128 KiB each, written and synced once after a start.
- It has the next number of the store's count, so the mark and the file `commits` notice its loss as they notice SQLite's.
- Any other commit, at the latest the pulse, takes the journal's changes into SQLite. So does a stop. A store that was stopped is as it always was, and an old store has no journal to replay.
- A start replays the commits that are later than SQLite's, from either file. A gap is damage.
- The journal is not used if a file of the store was deleted or changed, if it is full, or if the disk has under 1 MiB free. The last keeps a full disk showing as soon as it did.

## What it gains by itself

640 processes on 32 cores of an EPYC of family 25, one run each, from which the host took nothing.

| | a flood reaches half, 90%, all (ms, median) | the disk's and the log's threads in the attacks, cores | shed |
|---|---|---|---|
| SQLite | 138, 277, 522 | 1.89 | 6.3% |
| the journal | 96, 226, 428 | 1.36 | 1.3% |

## What it costs

- On a file system that moves the blocks that it changes, such as Btrfs, only the second file was durable at once. So anywhere but on ext4 [both are now synced](../bugs/fixed/journal-on-btrfs.md).
- After a crash, `store.db` alone is up to 4 s behind. An earlier release says that it has lost commits, and catches up. It finds all blame [among the spare copies](../bugs/fixed/way-back-loses-a-conviction.md).
- A fold of the journal with the pulse takes as many syncs as emptying the log did.
