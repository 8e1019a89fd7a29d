# named-later-lost-nothing: a customer that was named after its complaint had lost nothing

**State:** fixed.

**Found by.** A tester.

**How it showed.** A customer lost 3,630 of 6,300 packets. The operator named it, reloaded and asked. The answer was "sent 300, lost 0", with no word of missing counts.

**Cause.** `kept_from` was the router's. Nothing recorded since when a prefix had its name, and the earlier packets were under `other`.

**Fix.** `daemon/customer_names` keeps that date for each prefix, in `customers.names`. A customer's `kept_from` is no earlier than its latest prefix, and the text points to `other`. A reload that changes the names first saves the counts, and the file is written before the next ones. If it is damaged, every prefix is new.

**Test.** `test_a_customer_has_counts_only_from_when_its_prefixes_were_named` in `test_customer_counts.py`.

**Cost.** One small file. A prefix that is split in two counts as new. Earlier releases kept no such file, so the names of the first start after an upgrade pass for old ones.

A wrong clock misdated a name, so the date has become the number of a file: see [named-by-a-wrong-clock](named-by-a-wrong-clock.md).
