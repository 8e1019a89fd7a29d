# check-needs-setuid: `tallyd --check` failed where root cannot become another user

**State:** fixed.

**How it showed.** A tester ran it as root without CAP_SETUID and CAP_SETGID, as in a container that has only what the guide asks for. It exited with 3 on good files. The release passed them.

**Cause.** The fix of [check-passes-roots-key](check-passes-roots-key.md) took it for an error that it could not act as `tallymesh`.

**Fix.** There the files are tried with root's rights only.

**Test.** `test_the_check_passes_in_a_container_whose_root_cannot_become_another_user` in `test_service.py`. It failed before the fix.

**Cost.** None.
