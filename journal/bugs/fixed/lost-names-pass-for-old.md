# lost-names-pass-for-old: without `customers.names`, a new prefix passed for an old one

**State:** fixed.

**Found by.** Admitted in [the design](../../decisions/counts-that-check-themselves.md), and mended by its second reader. A further reader found no fault, and did not play it.

**How it showed.** A customer got another prefix, and the file was lost. The answer then claimed to have all its counts from before the change.

**Cause.** A missing file was taken for an upgrade from a release that kept none.

**Fix.** Each release that gives records an id writes the names first. So beside such a record a missing file is treated as a damaged one: every prefix is new, and answers claim less.

**Test.** `ACopy.LetsNoNewPrefixPassForAnOldOneIfTheNamesAreLost`.

**Cost.** A start without that file reads the counts up to the first file with an id.
