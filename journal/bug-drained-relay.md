# drained-relay: one router makes connected correct routers seal different sets

**State:** open.
**Known issue:** A compromised router that uses up one neighbour's budget for relaying its declarations can make correct routers seal a few epochs differently; no verdict is lost.

**How it showed.** A rogue emptied one router's budget with versions that the others refused as outranked. That router then held a timely declaration behind ten which the far side had already. The near side sealed five epochs with it, and the far side without.

**Cause.** A router that holds records back relies on those that it releases being news beyond it, and so keeping others from sealing.

**Tried.** Not yet attempted. To release for each neighbour only what it lacks would stop this case but, by reading, not two drained relays in a row. To seal every epoch with every timely record in it is Byzantine broadcast,
which takes f + 1 rounds (Dolev and Strong, 1983), and the protocol has two. The lead is theirs: a record names an epoch (f + 1)Δ + 1 ahead, with j signatures on that epoch it is taken until (f + 1 - j)Δ before it, and a router that takes it
with less than Δ to spare adds its own. That changes the wire format, and agreement returns later after a partition.

**Test.** `ARogueThatDrainsOneRelaysBudget.SplitsNoEpoch` is expected to fail. Its control holds.
