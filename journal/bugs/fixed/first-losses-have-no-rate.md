# first-losses-have-no-rate: Prometheus missed a customer's first losses at an egress

**State:** fixed.

**How it showed.** Found by a tester, with a real Prometheus. An egress dropped 300 of a customer's packets between two scrapes. `tally explain` said 29%, and the documented query said 0.

**Cause.** A customer's series were made at its first count. At an egress that is a loss, so they were born at 300, and `rate` saw no rise.

**Fix.** Each customer of the configuration, and `other`, has its series at 0 from the start or reload that names it. So has `*`, if there are too many.

**Test.** `test_a_customers_series_are_there_before_its_first_loss_so_that_a_rate_shows_it` in [test_customer_counts.py](../../../tests/e2e/test_customer_counts.py).

**Cost.** Idle customers have series too. With over 255 customers, those that are configured first get their own, and no longer those that send first.

**A second reader** saw that the new test had taken the mark by which `test_counts_outlast_a_loss_of_power` runs with both kinds of reboot, and put it back.
