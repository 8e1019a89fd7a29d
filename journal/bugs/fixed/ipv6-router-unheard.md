# ipv6-router-unheard: with `noc: 0.0.0.0:PORT`, a router with an IPv6 address could not be asked

**State:** fixed.

**How it showed.** A tester followed the guide in an IPv6 mesh. The NOC heard no router, and nothing said why.

**Cause.** The NOC took either wildcard for the router's `address`. The router took `0.0.0.0` for IPv4 only.

**Fix.** `keygen` writes `[::]` for such a router, as it does for a `listen` that needs both families.

**Test.** `KeygenTest.ARouterListensForTheNocInTheFamilyInWhichItIsAsked`. It fails with the fix taken out.

**Cost.** Those routers' port is now open in IPv6 too.
