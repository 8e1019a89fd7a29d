# quick-removal-keeps-the-route

**State:** not reached.
**Known issue:** If an edge is reloaded within about a second of a removed edge's stop, it goes on sending that prefix into the mesh, even once the router is retired. Another reload ends it.

**How it showed.** A tester followed the manual's steps for removing a router with a script. With a wait of 4 s the route went.

**Cause.** `LearnedRoutes::learn` ends its doubt about any router that is still in reach. Only a reload raises the doubt again, and a pardon does not.

**To try.** Drop a learned route whenever its router has left or is retired. That bears on [removed-edge-stays-routed](removed-edge-stays-routed.md) too.

**Test.** [Its script](../../../tests/finds/operator/quick-removal-keeps-the-route) is expected to fail.
