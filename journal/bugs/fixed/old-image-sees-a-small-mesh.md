# old-image-sees-a-small-mesh: a gateway with an old operator.pub took a history from its own leaf

**State:** fixed.

**How it showed.** A tester brought a gateway back from an image that was older than a rotation. Most certificates had been issued again since, and the gateway's leaf had stayed up. It refused a conviction, called itself `running`, and sealed nine epochs without it.

**Cause.** A router without a history [must hear half of its partition](../../decisions/up-to-date.md#refused-records). It measured that on its map, which lacked every router whose certificate it had refused. Two routers were half of four.

**Fix.** While a router of the partition has a neighbour whose certificate is missing, the partition counts as the whole mesh.

**Test.** `AGatewayFromAnOldImage.*` with certificates of the latest key. It was seen to fail before the fix.

**Cost.** In the smaller side of a partition, a liar whose records all its neighbours refuse can keep rebooted routers waiting, if some certificate is missing too.
