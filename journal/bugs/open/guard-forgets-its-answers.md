# guard-forgets-its-answers: a change of the guard's rules made a host deaf on its open connections

**State:** partly fixed; the rest was not reached.
**Known issue:** After `tallyd` restarts, a flow that reaches the mesh only by a policy rule loses what its peer sends in the first second or so. If the host's firewall gives it its mark or translates it, it hears nothing until the host sends again.

**How it showed.** Found by a tester. A host reached the mesh by a rule on a mark, and held a TCP connection on which the peer spoke. After a reload that changed `underlay_devices`, 2 of 10 messages arrived.

**Cause.** New rules came as a new table, so all that the old ones had noted was gone: the flows of [rule-makes-host-deaf](../fixed/rule-makes-host-deaf.md), and the strangers and warnings too.

**Fix.** The rules and chains are replaced within the table, in one transaction, and the sets that rules fill stay. A kernel that refuses that is given a new table.

**Not chosen.** To copy the elements would miss those that come meanwhile, and there may be millions.

**Test.** `test_it_goes_on_hearing_them_when_the_guards_rules_change` in [test_ways_back.py](../../../tests/e2e/test_ways_back.py).

**Cost.** The router keeps its compiled rules in memory.

**After a restart.** The table goes with the process. So the guard notes the flows that it refuses, and once a second asks the kernel whether a socket is connected to just that peer, and would send into the mesh. Such a flow counts as sent.
`test_a_connection_goes_on_hearing_them_after_a_restart` fails without that, and the next test holds the guard shut. It costs up to 1,024 questions a second for each family. It notes that many flows, each for 10 s, so a flood of over 100 new refused flows a second can put it off for as long as it lasts.
A second reader saw that at up to 4,000 a second. Forwarding lost nothing, and none of the flood got through eight changes of the rules.

**What is left.** That second, and flows whose socket does not show their way. TCP keepalives end the silence. `test_a_flow_that_the_hosts_firewall_marks_is_heard_after_a_restart` is expected to fail.
To have systemd hold the table's socket, as it holds the TUN device, was not tried.
