# chrony-counts-as-unsynchronised: a host with chrony waits as if it had no NTP

**State:** fixed.

**How it showed.** A tester gave every host the kernel state that follows from chrony's source when `rtcsync` is not set. After 40 s a new mesh still waited, and said that no clock was synchronised.

**Cause.** `tallyd` went by `STA_UNSYNC`. That flag also tells the kernel not to write the hardware clock. So chrony without `rtcsync` keeps it set, and so does timesyncd if the hardware clock is in local time.

**Fix.** A clock is synchronised while the kernel's `maxerror` is under 16 s, which is what systemd tests. Every time service lowers that figure. It grows by 0.5 ms a second, and returns to 16 s when the clock is set.

**A trap.** By its source, ntpd lowers it too soon: many versions start with both errors at 16, meant as seconds and taken as microseconds, before they have heard a server. systemd's test alone would call that clock synchronised for nine hours.
So the state does not count if the kernel's loop is on, an error is estimated, and either `STA_UNSYNC` is set or the estimate is that 16 with no offset. chrony leaves the loop off, and timesyncd estimates 0.
The oldest sources that were read start with the loop off, and cannot be told from chrony beside its server. `STA_CLOCKERR` does not count either.

**Test.** `TheKernelsClock.*` has the states, and `test_host_clocks.py -k chrony` runs real routers on such hosts. The states are from the sources of chrony, ntpd and timesyncd, and from memory for phc2sys. No real time service was run.

**Cost.** None. A synchronised ntpd whose estimate is exactly 16 µs, with no offset left, counts as unsynchronised until its next update.
