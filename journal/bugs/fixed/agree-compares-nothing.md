# agree-compares-nothing: `tally agree` succeeded with one router left to compare

**State:** fixed.

**How it showed.** Asked of a correct router and a convicted one, it exited with 0. A liar could also leave the comparison by
calling itself convicted.

**Cause.** It counted sockets before the convicted were set aside, and set a router aside on its own word.

**Fix.** It exits with 1 unless two routers count, or if two sockets claim one name. A router is set aside only on evidence that
verifies.

**Test.** `test_agree_fails_if_it_has_compared_nothing` and
`test_a_router_cannot_leave_the_comparison_by_calling_itself_convicted`, in `tests/e2e/test_proven_blame.py`. Both fail without
the fix.

**Cost.** None.

**Second reader.** Ran it on a mesh of two, with and without a convicted router, on 640 sockets, and against the previous version.
It succeeded only where two or more were compared.
