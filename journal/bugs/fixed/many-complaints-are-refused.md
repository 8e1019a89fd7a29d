# many-complaints-are-refused: an ingress refuses a NOC's ninth question about customers

**State:** fixed.

**How it showed.** A tester's NOC asked about 16 customers at once. Several were told that the disk was busy. 0.2.0 answered all.

**Cause.** Eight questions could wait for the disk. That had been enough while [the listener waited for each](one-question-stops-a-router.md).

**Fix.** Questions are counted apart from writes, and 256 may wait, which is twice the listener's connections. One that has waited 5 s is refused unread.

**Test.** `test_many_complaints_at_once_are_all_answered` in tests/e2e/test_noc_changes.py. It fails with the programs from before the fix.

**Cost.** Behind that many questions, a write waits for up to 5 s and one read.
