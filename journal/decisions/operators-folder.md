# One lock and one commit for the operator's folder

## The problem

Testers found bugs with three causes: commands read the folder and wrote later with no lock, each file was replaced by itself, and a rotation trusted a folder that might be a backup.

## The commit

| option | why, or why not |
|---|---|
| write the files in a careful order | as before. Each command needed its own argument, and `--replace` had none |
| build a new folder, and swap it in | operators keep their own files there, it may be a mount point, and it copies every key |
| keep the state in SQLite, and export the files | a restore copies routers' files into the folder, so the files must be the truth |
| stage the files, then mark them as committed | a kill before the mark leaves a bare key beside a locked one, for a change that never happened |
| **record the whole change in one file, then carry it out** | the record is made with `O_TMPFILE` and linked in, so it is there whole or not at all |

Only the last was built. The lock is `flock` on the folder itself: it needs no file, works on a read-only copy, and ends with its process.
If the disk fills before any file is replaced, the change is given up. On a file system without nameless files the record is staged under a fixed name, which the next command removes.

A small change costs three more syncs. A new folder of 3,200 routers and 1,600 prefixes took 2.9, 3.2 and 3.0 s and 241 MB, against 2.6, 2.7 and 2.7 s and 162 MB at a01601c2: alternately, on four cores of a busy machine, the new program at `-O1`.

## A rotation

Routers hold what a backup has forgotten, and also what a thief has signed. The signatures are alike.

| option | why, or why not |
|---|---|
| tell a backup by its inodes or times | misses a disk's image, and an original whose copy has signed since |
| keep all that routers hold | makes the thief's work permanent |
| routers drop all that the list lacks | a router that was not asked may hold the only copy of a true conviction |
| **ask the routers, and have the operator decide on the difference** | a folder that is up to date needs no decision. Only what is disowned by name is erased |

Only the last was built. Each item proves itself by its signature, so a liar can only hide one: hence `f` + 1 routers, which must [reach all the others](../bugs/fixed/rotation-in-a-partition.md). `--adopt` takes a digest of the list that was shown, or a thief could add to it between the two runs.

The price is that `tally key rotate` alone no longer works. It needs routers, or `--offline`.

## Edited tests

Each call of `tally key rotate` gained sockets or `--offline`, in `test_own_keys.py`, `test_planned_work.py`, `test_noc.py`, the testers' scripts and the promises' play. One with a lost key gained `--no-passphrase`. `key_folder_test.cc` and `flooding_test.cc` follow changed signatures. In `up_to_date_test.cc`, a router that is given an old `operator.pub` also loses the stored one, as an old image would. No assertion changed.

**Second reader.** The edits to `test_own_keys.py`, `test_planned_work.py`, the scripts, the play, `key_folder_test.cc` and `flooding_test.cc` are as strict as before: `--offline` is the old behaviour, and a call with sockets must still succeed.

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `keys.md`, "Several commands, or a crash":**

One command uses the folder at a time. Another waits for up to two minutes, and says so. A command changes all its files or none. If a kill or a loss of power cuts it short, run it again before you copy anything:
any command first finishes the change that the file `mesh/.change` records.

**From `recovery.md`, "An operator's folder from a backup":**

A new router may then get the name of one that came and went meanwhile. Verdicts on the earlier one show its id too, as in `oslo#7`, until you run `tally keygen --retire oslo#7` and hand over that pardon. `--uphold` takes that name too.
