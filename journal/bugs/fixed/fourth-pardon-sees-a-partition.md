# fourth-pardon-sees-a-partition: a poll beyond its budget was taken for a partition

**State:** fixed.

**Found by.** A tester.

**How it showed.** The fourth pardon in a row through one of 100 routers was refused: "out of touch with" all the others. So was each try after it.

**Cause.** Routers answer one caller only so often, and the tool was not told. The refused poll then took the next refill, after its tool had gone.

**Fix.** A router calls no poll that its budget has no room for, and tells the tool to wait. The tool waits, and says so. The router stores how many polls it has called lately, as the others do not forget them when it restarts.

**Test.** `IsCalledOnlyWhenAllWillAnswerItEvenAfterARestart` in `paused_test.cc`. It fails with the fix switched off.

**Cost.** Two small writes at the caller for each poll. A fourth pardon in a row through one of 640 routers waits for up to 320 s. A router that lies can put off a refusal by as long, and a minute.
