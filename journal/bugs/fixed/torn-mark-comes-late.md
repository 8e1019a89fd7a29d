# torn-mark-comes-late: a kill just after a salvage left no sign of the damage

**State:** fixed.

**How it showed.** A tester killed a router as it put its rebuilt store in place, and started it again behind a cut, beside one with an empty disk. Both were `running`, said "Nothing is excluded.", and sealed nine epochs without a conviction that the damage had taken.

**Cause.** The file was rebuilt from the salvaged entries alone. The entry [`torn`](torn-disk-votes.md) came with a later write.

**Fix.** It is added to the salvage, so the new file never exists without it.

**Test.** `test_failing_disks.py -k marked_as_torn` fails without the fix. In the tester's case both routers now stay `catching_up`.

**Cost.** None.

**Second reader.** A tester killed a real router at the rename, twice, and at four fsyncs. It stayed `catching_up` and sealed nothing in all six runs.
Another damaged the file's header, one of its pages, or its log's header, and started a real router on each 33 times, with a kill at one of its first renames, unlinks, syncs or writes, or with such calls failing. 65 of the 99 ended early, and after the next start the store had the mark every time.
After one kill for each kind of damage, the router and a neighbour with an empty disk stayed `catching_up`; without damage they sealed. A loss of power was not tried.
