# removed-edge-stays-routed: a removed edge's learned routes stay while another router is off

**State:** not reached.
**Known issue:** If no running router has the certificate of an edge that was removed but not retired, the others keep its learned routes for as long as any router is off. Packets for those prefixes are lost: run `tally keygen --retire`, hand over the pardon, and reload.

**How it showed.** The author of [dead certificates](../../decisions/dead-certificates.md) read it in the code, and a second reader showed it. An edge was removed, another router was switched off, and the rest restarted together. The route into `tally0` stayed.

**Cause.** A router whose certificate nobody has may lie behind any that is out of reach. Its routes then stay, or its customers' packets would take the default route.

**What is left.** `learned_routes` could name each edge's neighbours, and their certificates would show the removal. But an edge that has since moved behind the absent router would look the same. `test_a_removed_routers_routes_go_though_another_is_off` is expected to fail.
