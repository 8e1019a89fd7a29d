# failed-reload-raises-no-alarm: after a bad `systemctl reload`, no alert said that the files were not in force

**State:** fixed.

**How it showed.** A second reader saw that the guides promise an alarm and `TallymeshReloadFailed` for a wrong file, which the unit could not give.

**Cause.** The unit ran `tallyd --check` first. When that failed, the router never heard of the reload.

**Fix.** The unit runs `tallyd --check --reload`, which hands a failed check to the router. If the files do not lead to its socket, the service's main process gets SIGHUP, and refuses them itself.

**Test.** `test_a_systemctl_reload_that_fails_raises_the_routers_alarm` runs the unit's own command with four mistakes. All fail without the fix.

**Cost.** None.
