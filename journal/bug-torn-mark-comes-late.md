# torn-mark-comes-late: a kill just after a salvage left no sign of the damage

**State:** fixed.

**How it showed.** A tester killed a router as it put its rebuilt store in place, and started it again behind a cut, beside one with an empty disk. Both were `running`, said "Nothing is excluded.", and sealed nine epochs without a conviction that the damage had taken.

**Cause.** The file was rebuilt from the salvaged entries alone. The entry [`torn`](bug-torn-disk-votes.md) came with a later write.

**Fix.** It is added to the salvage, so the new file never exists without it.

**Test.** `test_failing_disks.py -k marked_as_torn` fails without the fix. In the tester's case both routers now stay `catching_up`.

**Cost.** None.
