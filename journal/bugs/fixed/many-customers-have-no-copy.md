# many-customers-have-no-copy: a minute of 70,000 customers had no usable copy

**State:** fixed.

**Found by.** A tester, on real routers.

**How it showed.** 100,000 customers sent one packet each. After a lost disk their counts did not come back.

**Cause.** A record of over 1,400 KiB went in pieces, and each page is read by itself.

**Fix.** Rows beyond 256 KiB go into further records for the same span, which say which part of how many they are. A span is covered only if all its parts are there.
The same load had a second fault: an hour of recovered records was one file, which could outgrow all the room and be deleted. Large ones now go by the minute.
And the list of names, 800 KB here, was sent again after each megabyte, so the first fix took over 5 s to bring one minute back. That now goes by its length.
Records of that size that 0.4.0 wrote are still not copied. At that load its files last about half an hour.

**Test.** `ACopy.HoldsAMinuteOfMoreCustomersThanFitIntoAPageAndMissesAnyPartOfIt` and `ACopy.OfLargeRecordsThatOutgrowsItsRoomKeepsTheLatest`.

**Cost.** 0.4.0 adds such parts up rightly, but names their span as a gap.

**Tried by a tester.** The change was read, and its script holds on real routers.
