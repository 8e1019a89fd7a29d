# restarted-hub-refuses-transit: a hub drew traffic that it could not yet forward

**State:** fixed.

**How it showed.** A tester crashed a transit router with eight links. On its return it refused packets as `bad_route`, and a sound segment could become `unstable`.

**Cause.** A router with many links holds back its first advertisement. Its neighbours advertised their links to it, and the mesh joined those with its advertisement of the boot before, which had no drain.

**Fix.** A router does not advertise a link while the other end's word for it is from an earlier boot. A hub whose neighbours still list it advertises 0.1 s after its first link is up, as they wait for it.

It never takes a link back for that reason, or a liar could have both ends tell of a failure that earned it no penalty.

Two other ways failed. To flood an advertisement with no links at the start cost a message on every link of a dense mesh. To keep the hub's usual wait cut off its own customers for up to 4 s.

**Test.** `AHubThatRestarts.DrawsNoTransitUntilItHasTheCertificatesToForwardIt` loses 91 packets without the fix.

**Cost.** A restarted hub is back about 0.1 s later, and may advertise once more. A cold start is as before.
