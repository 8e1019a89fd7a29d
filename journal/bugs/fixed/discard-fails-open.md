# discard-fails-open: a boot had no discard routes if `state_dir` was mistyped

**State:** fixed.

**How it showed.** Admitted in [the design](../../decisions/discard-routes.md#a-boot-with-mistyped-files), and then reproduced: with the state folder in /srv and a slip in that line, `tallyd --discard` added nothing.

**Cause.** The last run's routes lay only in the state folder, which only the mistyped line named.

**Fix.** The service keeps a copy in /var/lib/tallymesh. An edge that learns its routes also uses that copy if its state folder shows no earlier run, as when the path is misspelt or its disk is not there yet.

**Test.** `test_a_boot_discards_them_though_the_line_that_names_the_state_folder_is_mistyped` in [test_guide.py](../../../tests/e2e/test_guide.py), which fails with 0.4.0. The misspelt path has no test.

**Cost.** One more small file. A router with another file than the service's has no such place, and no boot's unit either.

**Tried by a tester.** The change was only read, and nothing was found.
