# ipv6-churn-loses-a-last-resort: a running edge sent packets by a backup route while IPv6 routes changed

**State:** fixed.

**How it showed.** Found by a tester. An edge had backup routes of metric 9999 for 64 IPv6 prefixes, and 60,000 other routes that changed after a port went down. 1,566 to 2,953 packets a run left in the clear, with no alarm.

**Cause.** A dump skips routes when others are deleted meanwhile. The copy of the kernel's tables knew that. But the last resorts had a list of their own, which each reading began empty. A skipped one counted as gone, and the two routes that outrank it were removed.

**Fix.** That list is deleted. A last resort is one bit on its route in the copy, so there is one sweep, and it removes only what a finished reading has missed outside its gaps.

The same mistake stood in five more places:

| where | now |
|---|---|
| What 30 readings in a row had missed was swept, gap or not, since gaps were known only for the main table | Each table has its gaps, and nothing within one is swept |
| IPv4 dumps skip too, among routes with one first address | They have gaps too |
| A reading threw away the notices that waited before it | It applies them |
| An interrupted dump of devices, addresses or rules counted as whole, and one of nexthop objects swept them | The first three are repeated, up to 100 times. The last sweeps nothing |
| An error at the end of a dump was passed over | The dump has failed |

**A wrong guess.** The gaps were thought to move, as the size of a read changes from one reading to the next. But the kernel fills a new socket's first read before it knows that size, so the first gap never moved. One socket now serves all the dumps of a reading.

**Test.** `test_a_reading_that_misses_backups_does_not_open_them` in [test_failing_closed.py](../../../tests/e2e/test_failing_closed.py) holds the router between two reads and changes the table there. It fails with 0.4.0, as do all three seeds of the random test in that file.
[last_resorts_test.cc](../../../tests/daemon/last_resorts_test.cc) checks the gaps against every pair of 63 prefixes. It replaces two tests of the deleted list. The tester's case: 0 packets in 8 rounds.

**Cost.** A gap is widened to a prefix, so a route that went in silence may stay for one more reading. A new last resort is noticed only once the loop has applied it.
In 3.5 s after a start, three times each by turns with 0.4.0, on busy cores:

| routes | CPU, 0.4.0 | CPU, now | memory, 0.4.0 | memory, now |
|---|---|---|---|---|
| a few | 0.07 to 0.09 s | 0.07 to 0.10 s | 45 MB | 46 MB |
| 600,000 | 2.1 to 3.7 s | 1.6 to 1.9 s | 129 to 135 MB | 130 to 132 MB |

**A lead, by reading.** A start lists the last run's discard routes once. If that dump skips one, and the file of learned routes is lost too, that route goes before the router has learned its prefix again.

**Tried by a tester.** The script held: 0 packets in 8 rounds. A close reading found no race: the second thread reads only what `LastResorts::apply` writes, under one lock. No thread sanitizer was run.
As second reader: the new unit tests ask more than the two old ones did, though not that an unchanged reading is no news. Each reading now causes one look, which costs time and no packets. They also no longer parse a route of FRR's, which test_last_resorts.py does on real routers.
