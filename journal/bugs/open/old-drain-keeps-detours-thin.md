# old-drain-keeps-detours-thin

**State:** not reached.
**Known issue:** A drain should take a wide detour. If another drain has stood since before the map changed, traffic can overflow a thin one instead.

**How it showed.** A tester drained an idle router, changed a cost, and drained the router on the new route. Its 12 Mbit/s took a link of 5, and lost some 1,200 packets.

**Cause.** `RouteTable::wider_detour` works out the usual routes once, and keeps them until no drain is left in the whole mesh.

**To try.** Search them again at each change, with the certified links of what is drained counted as up.

**Test.** [Its script](../../../tests/finds/cables/old-drain-keeps-detours-thin) is expected to fail.
