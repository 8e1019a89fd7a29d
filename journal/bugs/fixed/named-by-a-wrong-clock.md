# named-by-a-wrong-clock: a customer's name keeps the date that a wrong clock gave it

**State:** fixed.

**Found by.** A second reader, on real routers.

**How it showed.** A router was given a new customer, and ran for a second alone with a clock a day behind. From then on, `kept_from` was a day early, and the answer lacked its line on missing counts. With a clock a day ahead, `kept_from` stayed a day in the future.

**Cause.** The fix for [named-later-lost-nothing](named-later-lost-nothing.md) stored a time of day for each prefix, and never revised it.

**Fix.** Each change of names begins a new file of counts, and `customers.names` holds that file's number. `kept_from` is the end of the counts before it. Where those are dated in the future, the beginning of the next that are not stands in.
File numbers do not begin again after counts have been deleted.

**Cost.** One more file for each change of names. A time of day that an earlier build has stored is kept.

**Test.** `test_so_it_is_if_they_were_named_while_the_clock_was_wrong` in `test_customer_counts.py` was the expected failure, and now has a clock that is ahead too. `CustomerFiles.DateAName…` has the rule.
