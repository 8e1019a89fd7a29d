# wiped-egress-hides-its-drops: asking an egress that had lost its disk hid what it had dropped

**State:** fixed.

**Found by.** A tester.

**How it showed.** The ingress alone said 2,000 `undelivered`. The NOC, which asked the egress too, said 0, with no word of a gap.

**Cause.** `tally explain` dropped what an ingress had been told whenever the egress answered. And a router that did not have the customer hid its gaps.

**Fix.** Every router gives its gaps, and how much it has dropped as an egress in all. If it lacks some counts, the answer adds what the ingresses were told beyond that sum. It shows the gaps of every egress that has told of drops.

**Test.** `test_what_an_egress_dropped_outlasts_its_disk` in `test_complaint.py`.

**Cost.** Two more fields in a router's answer.
