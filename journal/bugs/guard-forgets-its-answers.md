# guard-forgets-its-answers: a change of the guard's rules made a host deaf on its open connections

**State:** partly fixed; the rest was not reached.
**Known issue:** After `tallyd` restarts, a host that reaches the mesh only by a rule on marks, ports or users hears nothing on an open connection until it sends again.

**How it showed.** Found by a tester. A host reached the mesh by a rule on a mark, and held a TCP connection on which the peer spoke. After a reload that changed `underlay_devices`, 2 of 10 messages arrived.

**Cause.** New rules came as a new table, so all that the old ones had noted was gone: the flows of [rule-makes-host-deaf](rule-makes-host-deaf.md), and the strangers and warnings too.

**Fix.** The rules and chains are replaced within the table, in one transaction, and the sets that rules fill stay. A kernel that refuses that is given a new table.

**Not chosen.** To copy the elements would miss those that come meanwhile, and there may be millions.

**Test.** `test_it_goes_on_hearing_them_when_the_guards_rules_change` in [test_ways_back.py](../../tests/e2e/test_ways_back.py).

**Cost.** The router keeps its compiled rules in memory.

**What is left.** The table goes with the process, so a restart still forgets. TCP keepalives end the silence. `test_a_flow_that_the_hosts_firewall_marks_is_heard_after_a_restart` is expected to fail.
To have systemd hold the table's socket, as it holds the TUN device, was not tried.
