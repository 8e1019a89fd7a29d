# shift-ends-an-avoid: a router that took only the mesh's shift ended an `avoid` an hour early

**State:** fixed.

**How it showed.** Found by a second reader, on five real routers. An ingress was cut off while the others rebooted an hour ahead and stepped back. When it rejoined, it dropped an `avoid` that had 19 minutes left, and routed through that router. The other way round, the order would have come back an hour later.

**Cause.** It came with [dates across a step](../../decisions/dates-across-a-step.md). A router moved the orders that it had seen arrive by every change of its shift, though its time had stayed.

**Fix.** Such an order moves only if the time and the shift change alike. If the time stays, so does the order. After any other step the router is no longer sure of the date.

**Test.** `AStepThatUndoesABoot.LeavesAnOrderItsLengthAtAnIngressThatWasCutOff`, which fails before.

**Cost.** None.
