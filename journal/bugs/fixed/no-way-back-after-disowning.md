# no-way-back-after-disowning: release 0.2.0 did not start after a disowning

**State:** fixed.

**Found by.** A tester.

**How it showed.** After `rotate --disown` and the guide's way back, every router exited with 2.

**Cause.** Release 0.2.0 refuses the `disowned` lines of `operator.pub`, and the guide did not say to take them out.

**Fix.** The guide has that step. What is disowned is not `kept`, so 0.2.0 refuses it without those lines. It keeps what its own ledger holds, so the restarts that erase forgeries come first. A second file for those lines was weighed: every rotation would then hand out two, and one could be forgotten.

**Test.** `test_the_guides_way_back_leaves_only_what_release_020_reads_and_no_disowned_order` in `test_disowning.py` runs the guide's command. The tester's script follows the old steps, and holds once it has the new one.

**Cost.** One more step on the way back.

A second reader checked that the test is as strict as the script, which lacks the new step.
