# leaf-behind-an-old-image: a leaf sealed without a conviction that its rebooted gateway refused

**State:** fixed.

**How it showed.** A tester brought a gateway back from an image that was older than a rotation. It waited, as it should. Its leaf had a current disk and the latest files, and sealed nine epochs without the conviction, with no alarm.

**Cause.** A router with a history heeded the map only if it had refused something itself.

**Fix.** Any router waits while it hears under half of its partition, and no neighbour whose records it takes has a history. Two running neighbours are [stale-site-seals](../open/stale-site-seals.md).

**Test.** `AGatewayFromAnOldImage.*`. It was seen to fail before the fix.

**Cost.** A liar that cuts a site off can hold up the one router there that has not rebooted, along with those that have.
