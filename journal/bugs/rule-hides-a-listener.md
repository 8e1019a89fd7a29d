# rule-hides-a-listener

**State:** not reached.
**Known issue:** A host that reaches the mesh only by a rule on marks, ports or users accepts no connections from there: its own guard drops them.

**How it showed.** It is what the fix of [rule-makes-host-deaf](rule-makes-host-deaf.md) leaves.

**Cause.** The way back is known only once a program has answered, and the guard must decide before. To let the first packet pass would open it to forged BFD.

**To try.** Ask the kernel for the way back with the packet's ports, and with the mark and user of the socket that listens, as is done for ports with no carrier. The sender's second try would pass.

**Test.** `test_it_hears_a_question_that_it_would_answer_by_a_rule` in [test_ways_back.py](../../tests/e2e/test_ways_back.py) is expected to fail.
