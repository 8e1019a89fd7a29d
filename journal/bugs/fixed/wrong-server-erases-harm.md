# wrong-server-erases-harm: a time server that was over a day ahead erased who had been hurt

**State:** fixed.

**How it showed.** A tester suspected it from reading. In the simulator, an ingress that restarted while the mesh was two days ahead had lost its record of earlier harm for good.

**Cause.** Harm of earlier starts left the disk once it was a day old by a time that synchronised hosts bore out.

**Fix.** It is only no longer shown. It leaves the disk when newer entries need the room.

**Test.** `AStepOfTwoDaysAndBack.CostsAnIngressThatRestartsMeanwhileNoneOfItsHarm`, which fails before.

**Cost.** Old entries, with their customers' names, stay in the store for longer. While the mesh is that far ahead they are not shown.
