# explain-after-restart: after a restart, `tally explain` misdated a conviction, or denied that the convict exists

**State:** fixed.

**How it showed.** Found by a tester. A conviction was dated by the restart of the router asked. If the convict was switched off and the others restarted, `tally explain p1` said that there is no such router.

**Cause.** A router logs `excluded` for all that it finds as it starts. And names were taken from the map alone.

**Fix.** Such an event carries the verdict's epoch, which dates it. A name need not be on the map if a verdict holds it.

**Test.** `test_a_restart_neither_redates_a_conviction_nor_loses_the_convicts_name`, in `tests/e2e/test_old_images.py`.

**Cost.** An epoch is a few seconds later than the first router's verdict.

**Second reader.** A tester ran the first case again on twelve processes. After both restarts the date was 4 s later than before them, and the convict that was switched off was explained.
