# stale-fuzz-check: the fuzzer's check took a rightful verdict for a fault

**State:** fixed.

**How it showed.** With fresh dice `fuzz_hostile_neighbor` stopped at "only h is blamed". The verdict was `unstable`, on a link of a correct router
that the input had restarted twice.

**Cause.** The check allowed that only after three restarts. [The penalty](../../../docs/reference/policy.md#the-penalty) also gives it for two failures that are
over 10 s apart.

**Fix.** The check follows the penalty: three restarts, or two that are far enough apart to be of two episodes. Two that are closer still allow
nothing. This edits a check, and so needs a second reader.

**Test.** The input is now tests/fuzz/seeds/hostile_neighbor/restarts-a-router-twice-far-apart. It fails the old check, and passes the new one. 
A planted bug, a penalty that takes every failure for a new episode, was caught within ten inputs.

**Cost.** None.

**Second reader.** The new check allows only `unstable`, only on the restarted router, and only for two restarts over 8.85 s apart: the penalty's 10 s, less the time to notice one.
All ten fuzz targets then ran for 40 s each with fresh dice, and none failed.
