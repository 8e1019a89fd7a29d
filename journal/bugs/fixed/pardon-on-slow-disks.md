# pardon-on-slow-disks: on disks whose syncs take 0.6 s, a pardon took every router's links down

**State:** fixed.

**How it showed.** A tester replaced one key. Eleven routers of twelve took their disks for failed, and a stream was out for 3.6 s.

**Cause.** A pardon emptied the log before it was confirmed. That takes five syncs, and a record may wait for 2 s.

**Fix.** A pardon gets a spare copy, as blame does. And a store whose last commit took over 250 ms does not empty its log with the pulse, as a record that came then would wait as long.

**Test.** `DatabaseTest.SyncsBlameOrAPardonInItsLogAndInASpareCopyAndNothingElse`.

**Cost.** None.

**Second reader.** The test fails if a pardon empties the log. No test of the store noticed the loss of the rule of 250 ms, so `AStoresThread.OnASlowDiskDoesNotEmptyItsLogWithThePulse` is new, and fails without it. The tester's script holds on real routers.
