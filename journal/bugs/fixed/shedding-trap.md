# shedding-trap: an ingress with `batch_ms` never stopped shedding

**State:** fixed.

**How it showed.** A tester kept an ingress with `batch_ms: 5` off its core for 60 ms in every 180. It lost nothing. After 1.5 s of worse stalls, the same mild ones lost 79% for all of 25 s.

**Cause.** Shedding began when half of the time passed in long waits, and with `batch_ms` ended only under a quarter: see [starved routers](../../decisions/starved-routers.md). Waits of others' making between those two kept it going.

**Fix.** Traffic is taken back slowly only while the router lags, or sees a shortage around it. Otherwise shedding ends by the rule by which it began.

**Test.** `AnOverloadState.OnASharedCoreTakesAllBackThoughItsHostStealsAThirdOfItsTime`. The case beside it demanded the trap with no shortage in sight. It now has neighbours that tell of one, and the same waits and limits. A second reader checked that, and saw the new case fail without the fix.

**Cost.** A starved router that sees no shortage takes traffic back sooner, so blame may reach it later. That was not measured at 640 processes.
