# lab-ignores-observe-only: the lab ignored a scenario's `observe_only`

**State:** fixed.

**How it showed.** A tester played one such scenario in both: 3,897 packets arrived in the simulator, and 513 in the lab, whose routers enforced.

**Cause.** `Disk::install` wrote the flag `--observe-only` over the scenario's value.

**Fix.** Either turns it on.

**Test.** `test_a_labs_routers_only_observe_if_the_scenario_says_so` in `test_drill.py`. It fails with the released programs.

**Cost.** None.
