# print-merges-two-keys: a run's print joins the attacks before and after a pardon

**State:** not reached.
**Known issue:** If an attacker is pardoned and attacks again, `tally sim run` prints one incident, leaves out the second conviction, and counts `bypass_s` from the first harm to the last. `report.html` is right.

**How it showed.** A tester added a pardon to `examples/demo.yaml`, and got `bypass_s=never`.

**Cause.** Not traced. The print seems to go by the router's name and the verdict's id, which are the same for both keys.

**To try.** Print the incidents that the report has.

**Test.** `test_the_print_of_a_run_tells_both_convictions_of_a_pardoned_router` is expected to fail.
