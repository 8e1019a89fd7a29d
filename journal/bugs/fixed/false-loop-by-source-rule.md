# false-loop-by-source-rule: a link that left by a rule on its source was called a loop

**State:** fixed.

**How it showed.** Found by a tester. The links were up, but each had the fault `loop`, and so was not searched for a small MTU.

**Cause.** The route to a neighbour was asked for without the link's source address.

**Fix.** `source_of_link` gives that address to all that ask: the socket, and the checks of loops, wires and the MTU.

**Test.** `test_a_link_whose_table_is_chosen_by_its_source_is_no_loop` in [test_link_through_the_mesh.py](../../../tests/e2e/test_link_through_the_mesh.py), which fails with the programs of a01601c2.

**Cost.** A few more system calls at each look at a link.
