# What is written twice, and what only seems to be

A reading of 0d33c3a5, by a reader who had written none of it. Another reader checked the deletions and the edits of tests, and found them as strict.

## Did the move of the documents loosen a check?

No. A word diff from 10f40123 to 0d33c3a5 of `testbed/audit`, `testbed/promises` and `tests/sim/regressions` has 60 files. Every edit is a path in a comment, a docstring or a link, but for the run at 5ebefdb3, which `RESULTS.md` gained.
No limit, seed, load or line of code changed.

## Benchmarks and rigs

A review of the design had named seven to delete. Only one had no use that the others lack.

| | became | since nothing else |
|---|---|---|
| `bench/link_repair.py` | [a patch](../decisions/link-repair-benchmark.patch) | It checked nothing |
| `bench/crash.py` | stays | fails for an outage of over 0.5 s, or a false link failure, in 20 crashes among 40 routers at full load. `failover.py` has six routers, and compares medians |
| `bench/harrowgate.py` | stays | limits the cold start and the routers' memory, or judges records that several hosts made. `crowded` does neither |
| `bench/tallies.py` | stays | demands that each customer's dropped, altered and invented packets equal the truth, among 100,000. It still passes |
| `bench/digest.py`, `bench/summaries.py` | stay | times today's hashes and packet log, or the summaries by themselves |
| `testbed/audit` | stays | judges a record from several machines. And `promise-check` has no row of its own for the wait that a lagging router gives records, or for who may use an `unstable` link |

## Code for older programs

One branch served only those: `tally` guessed a partition's size for routers before 0.3.0. It is gone.
Every other mention of an earlier release reads or clears what that has left: stores, counts, key folders, saved firewall tables, and addresses on the device. The order of the words in a note of a lapse, and the key of the first owner's drains, were chosen for older readers. Both are on disks now, so to change them would add a reader.

## Twins

A search for six like lines in a row gave 110 pairs of places. 102 are alike only in shape, and four are lists of `using`. Of the other four, three were tests, which now share their body: in `forgetting_test.cc`, in `framing_test.cc`, and `arm64.py` with `test_features.py`.
The last is a map of three lines and a filter, in two files.

| left as two | why |
|---|---|
| `Acquittals` and `Trials` | They differ in whose copies count, in what may be lost, and in when they end. [One class](../decisions/acquittals.md) needs doubts that know their customers, and would change where traffic goes |
| Which neighbours can be a full link, for `tally explain` and for the page | The page has the map, and goes by it. That takes seconds in a large mesh, so `tally explain` asks only that the far end name the link too, if it was heard. There a liar can still make up a full link to a router that was not heard, or hide one that leads to itself. One rule would slow the command or weaken the page |

## Switches that are off

All of `tallyd.yaml`, the mesh file, the lab and the build were read beside the pages that they name. `fallback_routes` did not say what it gains, and `source_ports` said nothing. `dscp` had no page, and `TALLYMESH_UB_MESSAGES` named none of its own.

## Files as people save them

A mesh file, a scenario, a topology, `tallyd.yaml`, `operator.pub` and `router.key` were saved in 122 other ways: other line ends, encodings and indents, marks, no-break spaces, and so on.
99 read as the clean file did. 22 were refused with the file, the line and the cause. One had lost an optional key, and gave what that should. None was misread.
