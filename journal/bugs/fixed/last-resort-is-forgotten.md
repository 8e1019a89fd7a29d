# last-resort-is-forgotten: one of two last resorts went, and the other took the mesh's traffic

**State:** fixed.

**How it showed.** A tester suspected it by reading, and real routers bore it out. A host had a route of metric 9999 for the mesh's prefix, with two IPv6 next hops. Once one was deleted, the other beat the mesh's route.

**Cause.** Last resorts were known only by prefix and metric, so the first deletion stood for all.

**Fix.** They are told apart as in the copy of the kernel's table. If one of several is replaced, the kernel does not say which, so all routes are read again.

**Test.** `test_a_last_resort_loses_until_the_last_of_its_metric_has_gone` in [test_last_resorts.py](../../../tests/e2e/test_last_resorts.py). Its IPv6 case fails before.

**Cost.** That reading, which takes a second or two beside a full table.
