# old-clear-lifts-a-new-verdict: after a restart, a `clear` lifted a verdict that was earned after it was signed

**State:** fixed.

**How it showed.** A tester cleared a link, which then failed three times. Its author came back with an empty disk, was sent the old order, and lifted the verdict.

**Cause.** The time of the last offence was only in memory. After a restart every verdict looked older than every order.

**Fix.** The probation on the disk holds that time. Without one, the declaration's own date counts.

**Test.** `AnOrderToClear.GoesByItsDateWhateverDiskTheAuthorsComeBackWith`.

**Cost.** Six bytes for each probation. The date is rounded up, so after a restart a `clear` from the very second of the last offence lifts nothing.

**Second reader.** The test fails if the probation's date is ignored. The tester's script holds on real routers.
