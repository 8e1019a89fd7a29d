# old-order-shown-for-all

**State:** fixed.

**How it showed.** A tester showed it on real routers, with a control that passes. The report: "`show orders` takes an order and its replacement for one, and can give the old time left as that of all routers."

**Cause.** cli/show.cc merges orders by routers, kind and reason, and keeps the first router's time.

**Fix.** A status gives each order's time of issue, and rows are merged by that too. The time left is the middle one of the holders'.

**Test.** `test_an_order_and_its_replacement_each_have_their_own_holders`, in `tests/e2e/test_whole_answers.py`.

**Cost.** None.
