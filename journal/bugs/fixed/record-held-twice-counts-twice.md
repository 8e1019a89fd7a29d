# record-held-twice-counts-twice: a file that held a record twice doubled it

**State:** fixed.

**Found by.** A tester, among starts with damaged files.

**How it showed.** A file of counts with its contents twice gave twice the packets.

**Cause.** Ids were compared only if something had come back from a copy.

**Fix.** Every reading counts an id once.

**Test.** `CustomerFiles.CountARecordOnceThoughAFileHoldsItTwice`.

**Cost.** A set of all ids made a question about 28 days 60% slower. So it is made only from the first record that is out of order, and [the time is as before](../../decisions/counts-that-check-themselves.md#what-it-costs).

**Tried by a tester.** Files of counts were doubled, cut and deleted under a running router. The total was true again within about a minute each time, and the holder's copy stayed small.
