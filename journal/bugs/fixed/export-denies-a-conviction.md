# export-denies-a-conviction

**State:** fixed.

**How it showed.** A tester showed it on real routers, with a control that passes. The report: "At a router that is cut off, `tally evidence export` says that no such conviction is in force."

**Cause.** `export_evidence` asks for no signers, so it cannot tell that it may be behind.

**Fix.** It passes through [one place](../../decisions/one-way-to-answer.md), which asks for signers. That place lets no command say that something does not exist unless the answer is complete.

**Test.** `test_a_router_that_is_cut_off_does_not_deny_a_conviction_to_export`, in `tests/e2e/test_whole_answers.py`.

**Cost.** At a router that may be behind it writes what there is, and exits with 3.
