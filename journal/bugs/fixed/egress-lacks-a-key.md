# egress-lacks-a-key: a restarted egress with a control thread dropped its first packets as `unknown_ingress`

**State:** fixed.

**Found by.** A tester, by reading. It then showed in the simulator, and only there.

**How it showed.** An egress came back from a crash in a mesh of 120 routers that all sent to it, and dropped 86 packets. With 60 routers it dropped none.

**Cause.** The control plane agreed on four keys in a turn, and looked at 32 routers. A worker that runs apart cannot wait for a key, so it dropped a packet that came sooner.

**Fix.** Such a worker gets each router's key in the turn that brings its certificate. So the ingress's own rule, to prepare an egress's key with its routes, is gone. With one thread nothing changes.

**Test.** `AnEgressWithThePlanesApart.HasEveryRoutersKeyAsSoonAsItIsBackFromACrash`.

**Tried by a tester.** A real router with a control thread carried 60,000 packets/s when a healed link brought it 112 certificates. It lost none of those packets, and dropped none as `unknown_ingress`. Thousands of routers were not tried.

**Cost.** A turn that brings many certificates takes a key exchange and a hold for each. Certificates come with advertisements, also from a roster, and a turn reads about 100 of those at most. That was not timed.
