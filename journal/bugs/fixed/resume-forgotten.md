# resume-forgotten: a restart within 25 s of `tally resume` forgot the operator's word on the time

**State:** fixed.

**How it showed.** A tester found it on a host without NTP, and only the manual was changed. The router waited for the operator again.

**Cause.** A start trusted the host's clock only if the disk showed seals since the host's boot, and the first of those is written some 25 s after the word.

**Fix.** The word is written at once, in the store's note about the host's clock. It counts at a start only if the mark proves that the host has neither rebooted nor had its clock set. Any other start strikes it out before the store can be marked again. A step of the clock ends it, as before.

**Test.** `TheOperatorsWordOnTheTime.OutlastsARestartAtOnceButNoReboot` fails without the fix.

**Cost.** One write. Release 0.4.0 reads the note as "unchecked", so going back costs such a host one more `tally resume`.

**A tester** read the change and found no fault, but did not play it on real routers.
