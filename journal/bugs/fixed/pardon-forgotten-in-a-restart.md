# pardon-forgotten-in-a-restart: a pardon did not end `unstable` if the verdict's author restarted at once

**State:** fixed.

**How it showed.** A tester replaced b's key, handed the pardon to a, and restarted a. `unstable:a:b` stood for nine more minutes.

**Cause.** The pardon ended the probation in memory only. The next start took it from the disk again.

**Fix.** While a verdict predates a pardon, every review compares the pardon's date with that of the last offence: see [the design](../../decisions/stored-effects.md).

**Test.** `APardon.EndsAVerdictWithoutBlameHoweverSoonAfterItTheAuthorRestarts`.

**Cost.** None.

**Second reader.** The test failed with the comparison switched off. The tester's script holds on real routers. The fix missed a link that fails between the pardon's signing and its arrival: see [pardon-spares-unstable](pardon-spares-unstable.md).
