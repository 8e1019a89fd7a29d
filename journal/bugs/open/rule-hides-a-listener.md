# rule-hides-a-listener

**State:** partly fixed; the rest was tried and failed.
**Known issue:** A program that reaches the mesh only by a rule on its port, mark or user loses what a new source sends it in the first second or so. It hears nothing if its answers get their mark only later, as from the firewall.

**How it showed.** It is what the fix of [rule-makes-host-deaf](../fixed/rule-makes-host-deaf.md) leaves.

**Cause.** The way back is known only once a program has answered, and the guard must decide before. To let the first packet pass would open it to forged BFD.

**Fix.** The firewall notes who was refused on which TCP or UDP port. Once a second `tallyd` asks the kernel for the socket that listens there, and for the way of an answer with that port and the socket's mark and user. If that is the mesh, the source may reach that port, for as long as it stays so.
A rule on the far end's port does not count. The sender chooses that port, so it could then reach any listener in any name.

**Tried.** [A patch](rule-hides-a-listener.patch) has the firewall itself look the way back up, by the mark of the socket that listens. The first packet then passed with a rule on marks, but not with one on ports or users, which nftables' `fib` cannot take. It also needs another kernel module, so it is not kept.
A mark that the firewall or the program gives each answer is in no socket, and so cannot be asked for before there is an answer.

**Test.** In [test_ways_back.py](../../../tests/e2e/test_ways_back.py), in both families: `test_it_accepts_a_connection_that_it_answers_by_a_rule`, and the next, which holds the guard shut. `test_it_hears_the_first_question_that_it_would_answer_by_a_rule` is expected to fail.

A second reader checked the expected failure that was replaced.

**Cost.** Two questions to the kernel each second for each pair of a refused source and a port, of which 1,024 in each family are kept for a minute. A flood from more than that keeps new ones out.
