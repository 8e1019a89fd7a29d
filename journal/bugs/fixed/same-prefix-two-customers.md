# same-prefix-two-customers: of two customers with one prefix, one got all the counts

**State:** fixed.

**How it showed.** `keygen` and `tallyd --check` took it in silence, and `tally explain` said that the other had sent nothing.

**Cause.** The first customer in the table kept the prefix.

**Fix.** Both refuse it, with the file, the line and both names. The check is not in `read_settings`, by which `keygen` also learns the datagram size from the files that it wrote before.

**Test.** `PrefixPlanTest.TwoCustomersCannotHaveOnePrefix`.

**Cost.** A router with such a file does not start until it is mended.
