# old-ntpd-passes: an old ntpd counted as synchronised before it had heard a server

**State:** fixed.

**How it showed.** A reviewer found it admitted in [chrony-counts-as-unsynchronised](chrony-counts-as-unsynchronised.md). A mesh of such hosts could have sealed a wrong time after a boot.

**Cause.** The oldest versions start with both of the kernel's errors at 16 µs, and leave the kernel's loop off. That was thought to be just what chrony leaves beside its server.

**Fix.** It is not. The kernel adds 500 µs to the bound each second, so until the first update the bound is 16 plus a multiple of 500. A state with that bound, an estimate of 16 and no offset does not count, whatever its flags.

**Test.** `TheKernelsClock.IsNotSynchronisedUntilThenNorOnceItsErrorHasNoBound` has six such states, and fails without the fix. No real time service was run, as that would set the clock of the machine.

**Cost.** A synchronised host whose estimate is exactly 16 µs has one chance in 500 to count as unsynchronised until its next update. That delays only a router that is starting.

**A tester** read the change and found no fault, but did not play it on real routers.
