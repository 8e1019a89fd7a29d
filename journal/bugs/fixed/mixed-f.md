# mixed-f: routers that differ in `f` lost accusations, and seal different sets

**State:** fixed.

**Now.** `f` is lowered only on a map with every router's certificate, and a router that starts with an `f` which its map does not bear out is `catching_up`. Routers that have all lost their disks behind a cut know only the operator's latest figure, and judge by it, but they neither seal nor answer. What follows is from before [that design](../../decisions/whole-stores.md), which lists the tests that changed.

**How it showed.** Suspected by reading, and then shown. A router with f = 2 refused the conviction of a neighbour with f = 1, and was sent none of its accusations, so it excluded nothing. And once restarted with the higher f, it sealed every epoch differently from the rest.

**Cause.** A finding that did not follow was refused whole. And what follows from a ledger depends on f, which each router takes from its own certificate.

**Fix.** A finding that does not follow leaves its accusations, each checked by itself. So the accused links are excluded everywhere.

And a ledger is judged by the highest f in any certificate in the router's map, pardoned keys left out. So a higher f holds everywhere from the first restart, and a lower one from the last. When it changes, a router skips the open epochs,
drops the findings that no longer follow, keeps their accusations, draws those that follow now, and offers its blame again. An old certificate can keep f high, which names fewer routers, but can never lower it.

Three other ways were weighed. To judge a finding by the f of its own certificates would let two attackers use old ones to convict a correct router, and so could following the latest serial. To seal nothing while a certificate with another f is known
would let one attacker stop all sealing. To refuse links between such routers would cut traffic.

A router used to start with its own `f`, and could log a conviction before its map had brought a higher one. Now the disk keeps the `f` that it followed. And while that is above its own, or a finding is new, it waits up to Δ for the whole map before it catches up.

**What is left.** Routers that have all restarted behind a cut see just what they would if the router with the higher `f` had been taken away. To keep the higher one would then keep it for good, but only where a disk survives, and epochs would be split for as long. Their conviction is sound by the operator's latest word.
`ARollingRestartThatLowersF.LetsNoRoutersThatAllStartAgainBehindACut*` is expected to fail. `.LetsNoRouterThatStartsAgainMeanwhile*` was, and now also has an empty disk and a restart of all the others.

**Test.** `AConviction.FromANeighbourWithALowerFLeavesItsAccusations`; `ARollingRestartThatRaisesF.SplitsNoEpoch`, which was the expected failure, and now gives the new certificate a new serial, as `tally keygen` does; and `ARollingRestartThatLowersF`.

**Cost.** Such a start takes up to 3 s longer if a router of the map has never been heard of. The disk has one more entry, `f`. The signatures of a finding that does not follow are checked twice. A router that keeps a certificate with the old, higher f, or was removed with one, holds f there until its key is replaced; the log names it.
Agreement assumes that a certificate crosses the mesh within Δ, as a record does.

**Second reader.** After f was raised, every start raised the alarm for damaged records, over a finding that was sound and merely no longer followed. It is no longer counted:
`AConviction.ThatNoLongerFollowsAsFHasBeenRaised*` failed before. By reading, a forged finding gets no accusation in that would be refused by itself.
A tester lowered and raised `f` on twelve processes, one at a time, with one router dead for good and with further restarts. No epoch was disputed, but that tester found the conviction at a start.
Another lowered, raised and put back `f` on seven processes, and no epoch was split. But the `f` on an old disk could [cost a conviction](old-image-higher-f.md).
