# Counts: an owner, and a note of progress that checks itself

**The problem.** One history lay in five places that can be restored apart: the files of counts, the recovered ones, the names, the note of progress and the store. Each pair needed a check, and testers found one missing check after another.
Nothing named the router. Six bugs came of that, such as [older-ledger-loses-who-was-hurt](../bugs/fixed/older-ledger-loses-who-was-hurt.md) and [another-routers-disk-doubles-counts](../bugs/fixed/another-routers-disk-doubles-counts.md).

## The options

Only the last was built.

| option | why not |
|---|---|
| One more check for each find | That is how the bugs arose |
| No note of progress: fetch all at each start | A holder stores only behind its last page, so after each restart new counts would wait for up to 80 MB |
| One log: recovered records, harm, names and progress all go into the ordinary files | It was the plan. But those files go in the order of writing, so a holder that plays old pages again would push out the newest counts, which [a test forbids](copies-at-neighbors.md). Names at the head of each file would be up to half of it. And a progress record at the log's end says nothing of an earlier file that has gone |
| **The files stay apart, and are read as one union. The note lists them all, and holds the harm** | Chosen |

## The rules

1. **Counts have an owner:** the folder's, and each record's.
2. **Every reading counts an id once.**
3. **The note says what it rests on.** It has each file's size and digest. If any lacks something, at a start or in a round, the note is void: all is fetched, and all is sent again. No cause needs to be known. Only the oldest files of a full folder may be gone.
4. **The harm is in the note,** and each start hands it to the router. So the store's is a cache.
5. **A holder has so many bytes of each file.** That replaces the position, the list of late counts, the digest of the recovered files and the daemon's guess whether it had lost its store. The newest file goes first, so new counts do not wait for a copy that is being made again.

`customers.names` is not listed, as no copy can restore it. An older one makes an answer claim less, and so does [a lost one](../bugs/fixed/lost-names-pass-for-old.md).

## The test

`AnyFilesPutBack` counts, and then puts back any subset of the files from any earlier time or from another router, cuts, flips, doubles or deletes some, and sometimes empties a holder. After each of twelve such faults the totals and the harm must equal the truth.
The suite has 20 seeds.

## What it costs

One router with 28 days of one customer: 1.2 million records in 55 MB. CPU seconds on a busy machine, in three alternating runs.

| | a start | a question about all of it |
|---|---|---|
| 0.4.0 | 0.10, 0.11, 0.09 | 0.49, 0.55, 0.42 |
| with a set of all ids | 0.28, 0.32, 0.31 | 0.87, 0.90, 0.62 |
| **with a set only from the first record that is out of order** | 0.32, 0.28, 0.39 | 0.47, 0.57, 0.51, beside 0.53, 0.54, 0.51 for 0.4.0 |

The start's reading is on the files' thread, and holds up no packet.

Pages and messages are as they were, so either end may be of 0.4.0. Each release takes the other's note for none, which costs one fetch of everything. [New counts wait for that fetch](../bugs/open/new-counts-wait-for-a-fetch.md): up to five minutes on a link of 200 Mbit/s or more, and ten times as long at 20.
