# clear-lost-in-a-reboot: a `clear` that was signed while the verdict's author rebooted lifted nothing

**State:** fixed.

**How it showed.** A tester cleared a link while its author was off. The author logged the order, and kept the verdict.

**Cause.** "No offence" was the zero of the monotonic clock, which is the host's boot. That came after the order.

**Fix.** A figure that has never grown dates no offence, and a probation's last offence is optional. And the link's other end may notice the author's stop only after the order was signed, so a failure counts as a second older than its notice.

**Test.** `APenalty.IsForgivenByAnOrderFromBeforeTheHostsBoot`.

**Cost.** A `clear` also forgives a link's failure in the second after its signing.

**Second reader.** The test fails if a figure that has never grown dates an offence. The tester's script held in all ten runs that got as far as the order. Others stop before it, with no verdict to clear: the third cut lasts 1.5 s, about as long as the link by then takes to fail, with a01601c2 too. The fix caused [pardon-spares-unstable](pardon-spares-unstable.md).
