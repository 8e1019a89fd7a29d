# keygen-rerun-forgets-restart: run again after a failure, keygen no longer named the routers to restart

**State:** fixed.

**How it showed.** Found by a tester. `dead_time_ms` was changed, and the first run failed after it had written the files. The second said to reload, which the routers refuse.

**Cause.** It compared with the files that the failed run had replaced, and `unfinished` did not record a restart.

**Fix.** That is decided before anything is written, and recorded there.

**Test.** `KeygenTest.NamesTheRoutersToRestartAgainAfterARunThatFailed`. The tester's case now names both routers.

**Cost.** None.

**Second reader.** A tester made the first run fail at its output, and the second named both routers to restart, as a run without the failure does.
