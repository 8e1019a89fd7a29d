# latin1-customer: one customer's name in Latin-1 hides the others' counts

**State:** fixed.

**How it showed.** A tester found it on real routers. With a customer `müller` in Latin-1, acme's counts could not be read, and Prometheus refused the whole scrape.

**Cause.** Any bytes were taken as a name, Protocol Buffers will not read such a string back, and reading stopped at a file's first bad record.

**Fix.** A name in any YAML mapping is refused with its line unless it is UTF-8. A bad record costs only itself, in the files of 0.2.0 too.

**Test.** `test_a_name_that_is_not_utf8_is_refused_with_its_line_and_a_comment_is_not`, and `CustomerFiles.LoseOneRecordToAnyFlippedBitAndNameItsTime`. The test on real routers fails with 0.2.0.

**Cost.** Ten bytes for each record, in a new format. A file with such a name must be saved again before an upgrade.
