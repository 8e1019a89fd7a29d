# no-loss-in-an-outage

**State:** fixed.

**How it showed.** A tester showed it on real routers, with a control that passes. The report: "While a customer has no route at all, `tally explain` says that customers lose 0.0%."

**Cause.** The figure counts only packets that were sent on a route, and `loss_of` turns no packets into no loss.

**Fix.** An ingress adds the packets that it refuses, as for want of a route, to those that it counts as sent and lost. Without any packets the loss is "not known", and `null` in JSON.

**Test.** `test_customers_without_a_route_lose_all` and `test_loss_is_not_known_without_packets`, in `tests/e2e/test_whole_answers.py`.

**Cost.** Packets for an address that no router announces count as lost, as they do in `explain --customer`.
The first version failed the tester's control: the faded remains of a few refused packets at an idle router made the range "between 0.0% and 100.0%".
So under about two refusals a second are left out: `RecentRefusals.LeaveOutStraysAndEndWithTheOutage`.
