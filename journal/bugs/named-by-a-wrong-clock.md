# named-by-a-wrong-clock: a customer's name keeps the date that a wrong clock gave it

**State:** not reached.
**Known issue:** If a customer is given a prefix while its router's clock is behind and no neighbour corrects it, `explain --customer` does not say that its earlier packets are under `other`. If the clock is ahead, it says that counts are missing until that time has come.

**Found by.** A second reader, on real routers.

**How it shows.** A router was given a new customer, and ran for a second alone with a clock a day behind. From then on, `kept_from` was a day early, and the answer lacked its line on missing counts. With a clock a day ahead, `kept_from` stayed a day in the future.

**Cause.** The fix for [named-later-lost-nothing](named-later-lost-nothing.md) stores a time of day for each prefix, and never revises it.

**A way to fix it.** Begin a new file of counts at each change of names, store that file's number, and take `kept_from` from the end of the files before it. It must allow for counts that are deleted, after which the numbers begin again. Not tried.

**Test.** `test_so_it_is_if_they_were_named_while_the_clock_was_behind` in `test_customer_counts.py` is expected to fail.
