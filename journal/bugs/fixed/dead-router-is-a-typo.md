# dead-router-is-a-typo: a dead router is taken for a mistyped name

**State:** fixed.

**How it showed.** A second reader ran `tally path d y --socket` at the socket of a dead or paused `d`. It said "no router 'd' is within reach", offered the socket's path as a name, and exited with 2, for bad input.

**Cause.** A socket that does not answer has no name, and a name that was not found was always the operator's mistake.

**Fix.** While a socket is silent, the command names that socket and exits with 3. `--router`, `drain` and `resume` look names up in the same place.

**Test.** `test_every_answer_is_true_or_says_that_it_may_not_be`, in `tests/e2e/test_every_answer.py`, in the states `dead` and `paused`.

**Cost.** A name that is truly mistyped also gives 3 while one of the sockets is silent.
