# clear-lost-in-a-restart: a confirmed `clear` was never carried out if the verdict's author restarted at once

**State:** fixed.

**How it showed.** A tester cleared a link at the verdict's author, and restarted that within a second. The order was listed everywhere, and the verdict stood for nine more minutes.

**Cause.** The order was on the disk, but the duty to act on it was in a queue in memory.

**Fix.** Every review applies every `clear` that is in force: see [the design](../../decisions/stored-effects.md).

**Test.** `AnOrderToClear.IsCarriedOutHoweverSoonAfterItTheAuthorsRestart`.

**Cost.** One pass over the router's penalties each second, for each `clear` in force.

**Second reader.** The test fails if a `clear` is applied only when it is new. The tester's script holds on real routers. The fix caused [clear-excuses-later-cuts](clear-excuses-later-cuts.md) and [early-clear-lifts-after-a-restart](early-clear-lifts-after-a-restart.md).
