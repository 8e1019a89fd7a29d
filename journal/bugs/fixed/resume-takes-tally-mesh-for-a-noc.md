# resume-takes-tally-mesh-for-a-noc: with `$TALLY_MESH`, `tally resume` on a router acted as a NOC

**State:** fixed.

**Found by.** A tester.

**How it showed.** The manual lets that variable name the mesh file for `resume`. On a router the tool then missed `noc.key`, and exited with 2.

**Cause.** The same variable is the default of `--mesh`.

**Fix.** A NOC can change nothing. So where `tallyd` is installed, `resume`, `drain`, `pardon` and the orders go to its socket in spite of the variable.

**Test.** `test_on_a_router_the_mesh_file_in_the_environment_does_not_make_a_noc` in `test_roster.py`.

**Cost.** None.

**Tester.** Its script holds, and its test fails with the programs of 0.4.0. Nothing else was tried.
