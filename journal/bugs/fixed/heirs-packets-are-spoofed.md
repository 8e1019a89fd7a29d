# heirs-packets-are-spoofed: an egress dropped an heir's first packets after each change of the map

**State:** fixed.

**Found by.** A tester, on real routers with a control thread.

**How it showed.** A router was down, and its /24 had fallen to the owner of the /16. After a quiet spell in which the map had changed, the egress dropped that /24's first five packets as `spoofed`, in 24 turns of 24.

**Cause.** The worker asked for an owner's standing when it needed it, and forgot one that was outdated and idle. An ingress held the packet meanwhile. An egress cannot, so it guessed that the owner was in reach.

**Fix.** A worker that runs apart is sent every owner's standing unasked, whenever a certificate comes or the routes are revised, and keeps it until it is sent another. So guesses, expiry, asking ahead and holding packets for a standing are gone. On one thread it still asks, and is answered within the call.
To send only the owners that are out of reach would have left a second rule for the distances of those that share a prefix.

To ask whether a router has been removed walks all that is out of reach behind it. Asked of every owner at a start, that would have been quadratic, so one walk now answers for all the routers that it meets.

**Test.** `ThePlanesApartOnSeed`, whose prefixes overlap and whose bursts have heirs' and forged sources. `AWorkerApart.LeavesAnOwnerItsAddressesUntilItHearsThatItIsGone` had asked for the guess after a second, and now forbids it. Two tests of the rules that are gone went with them.

**Tried by a tester.** On real routers, an owner was killed, restarted, drained and stopped, and the other end was reloaded and restarted. Packets to and from the inherited prefix fared exactly as with one thread.
A second reader agreed that the two deleted tests were of rules that are gone.

**Cost.** The control thread of a router with a TUN device searches the shortest paths at each revision of the routes, also while it has no traffic, and walks the route to each owner. With every router an owner, search and walks took 0.002 ms for 16 routers, 0.23 ms for 640, and 2.4 ms for a grid of 3,192 that is 111 hops across, whose routes are revised every 96 ms at most. With all out of reach they took 0.65 and 1.0 ms for those two.
Routers without a device, or with one thread, pay nothing.
That an owner cannot deliver reaches such a worker with the next revision, as a failed link does: up to 20 ms later in a small mesh, and 0.5 s in a storm.
