# idle-tenants-starve-the-edge

**State:** not reached.
**Known issue:** Beside many routing tables whose default routes have different next hops, an edge falls behind and drops packets as `table_unknown`, with no alarm.

**How it showed.** A tester added 100 tenants that sent nothing. A customer of the main table lost 60 to 69% of 5,000 packets a second. With one next hop for all it lost none.

**Cause.** `TableChoice::common_to_those_taken` asks the kernel about every table's answer, for every packet.

**To try.** Have the firewall note the next hop in a map, and ask once.

**Test.** [Its script](../../../tests/finds/cables/idle-tenants-starve-the-edge) is expected to fail.
