# customer-names-run-out: after 65,535 names in one process, every customer counts as `other`

**State:** fixed.

**How it showed.** A tester found it on real routers. 11,000 customers were renamed in each of six reloads. From then on acme's packets counted as `other`.

**Cause.** A customer's id had 16 bits, and none is given out twice, as packets in flight and the record of harm still bear it.

**Fix.** The id has 32 bits, and the rule for a full table is deleted.

**Test.** `test_names_of_customers_do_not_run_out`. The test on real routers fails with 0.2.0.

**Cost.** Four more bytes for each prefix of a customer, and for each packet that awaits its report.
