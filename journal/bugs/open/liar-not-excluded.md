# liar-not-excluded: amid restarts and a pardon, a misrouter that lies may not be excluded in a minute

**State:** not reached.
**Known issue:** A router that misroutes in short pulses and lies, with a mute accomplice, can harm for 30 s and not be excluded everywhere 60 s later. It takes restarts of all routers, an old disk and a pardon. That breaks promise 2.

**How it showed.** Random run 737368765 of [0.4.0's last check](../../runs/last-check-0.4.0-promises.md). About one seed in ten shows it.

**Cause.** Not traced. Each of those faults [writes off some intervals](../../../docs/reference/limits.md#every-credit-and-excuse), and together they may cover every pulse.

**To try.** List which credit takes each pulse. If no fault is near one of them, that is the bug; if each has one, ration the credits together.

**Test.** `test_a_misrouter_that_lies_is_excluded_amid_restarts_and_a_pardon` tries seeds until one shows it, and is expected to fail.
