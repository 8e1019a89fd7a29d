# rotation-in-a-partition: a rotation from a backup dropped what only the far side of a cut held

**State:** fixed.

**Found by.** A tester.

**How it showed.** Six routers were cut into two halves, and one half took a pardon and an order. A rotation from a backup asked the other half, and succeeded without a word. The order ended. After the cut had healed, all ran, three with the pardon and three without.

**Cause.** Any `f` + 1 running routers passed for the whole mesh.

**Fix.** Each router with a live key must be heard itself, or be reached on the maps of `f` + 1 running routers. Otherwise the command names it and changes nothing. The pardon's poll would not do: a NOC may not call it, and it overlooks one or two routers.

**Test.** `test_it_keeps_an_order_that_only_a_router_behind_a_cut_holds` in `test_rotation.py`, in which two liars hide the cut. It fails with the programs from before the fix. `test_it_keeps_a_pardon_for_a_router_that_was_off` gained the option below, and kept its assertions.

**Cost.** While a router is off, a rotation needs `--despite-partition`, which is the operator's word, [as `--offline` is](../open/rotation-leaves-a-gap.md). The refusal takes 10 s. Each router that is asked also sends its map.

**Second reader.** `test_it_keeps_a_pardon_for_a_router_that_was_off` is as strict: the first try must still fail, change nothing and offer `--adopt`. A convict that runs, a drained router and one that was removed from the mesh file need no option. One that is certified but has never run does. So does a retired one that is still in a neighbour's certificate, once all the others have restarted.
