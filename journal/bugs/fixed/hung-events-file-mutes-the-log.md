# hung-events-file-mutes-the-log: a disk that hung kept its own alarm out of the log

**State:** fixed.

**How it showed.** A tester froze the disk of a router's store and events file. The router took its links down, and its log on standard error said nothing.

**Cause.** One thread appended to the events file and then logged.

**Fix.** Events are logged before they are handed to that thread. The log has its own writer, for which nobody waits.

**Test.** `test_a_disk_that_hangs_gives_an_alarm_and_a_failed_router_until_it_answers` now reads the log too. It fails without the fix.

**Cost.** The lines of the log are formatted on the forwarding thread.
