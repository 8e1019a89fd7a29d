# refused-reload-succeeds: `systemctl reload` succeeded although the router refused

**State:** fixed.

**How it showed.** A tester replaced the operator's key while a new `dscp` waited for a restart. `systemctl reload` exited with 0, but the router had refused the whole reload, and still obeyed the retired key.

**Cause.** The unit sent SIGHUP, which has no answer. `tallyd --check`, before it, knows nothing of the running router.

**Fix.** The unit runs `tallyd --reload`, which asks through the control socket and waits. So every refusal, whatever its reason, fails the command. It is a flag of `tallyd`, because only the configuration says where the socket is.

**Test.** `test_systemctl_reload_succeeds_only_once_the_router_has_taken_its_files` in `test_service.py` runs the unit's own lines. It fails with the released unit and programs. It was not run under a real systemd.

**Cost.** The command takes as long as the reload. It gives up after 80 s.

**Second reader.** No test was loosened. Both of the unit's commands also worked as the user `tallymesh`, and eight reloads at once all succeeded.
