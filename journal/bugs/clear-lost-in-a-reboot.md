# clear-lost-in-a-reboot: a `clear` that was signed while the verdict's author rebooted lifted nothing

**State:** fixed.

**How it showed.** A tester cleared a link while its author was off. The author logged the order, and kept the verdict.

**Cause.** "No offence" was the zero of the monotonic clock, which is the host's boot. That came after the order.

**Fix.** A figure that has never grown dates no offence, and a probation's last offence is optional. And the link's other end dates the failure by when it happened, not by when it was scored.

**Test.** `APenalty.IsForgivenByAnOrderFromBeforeTheHostsBoot`.

**Cost.** None.
