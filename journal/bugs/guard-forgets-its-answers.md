# guard-forgets-its-answers: a change of the guard's rules made a host deaf on its open connections

**State:** fixed.

**How it showed.** Found by a tester. A host reached the mesh by a rule on a mark, and held a TCP connection on which the peer spoke. After a reload that changed `underlay_devices`, 2 of 10 messages arrived.

**Cause.** New rules came as a new table, so all that the old ones had noted was gone: the flows of [rule-makes-host-deaf](rule-makes-host-deaf.md), and the strangers and warnings too.

**Fix.** The rules and chains are replaced within the table, in one transaction, and the sets that rules fill stay. A kernel that refuses that is given a new table.

**Not chosen.** To copy the elements would miss those that come meanwhile, and there may be millions.

**Test.** `test_it_goes_on_hearing_them_when_the_guards_rules_change` in [test_ways_back.py](../../tests/e2e/test_ways_back.py).

**Cost.** The router keeps its compiled rules in memory.
