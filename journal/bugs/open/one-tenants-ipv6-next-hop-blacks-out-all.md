# one-tenants-ipv6-next-hop-blacks-out-all

**State:** not reached.
**Known issue:** While a tenant's table has an IPv4 route into the mesh with an IPv6 next hop, other tables' customers lose every packet for the destinations that it covers.

**How it showed.** A tester gave an idle tenant such a default route. The alarm asked that one table serve each pair, which was so already.

**Cause.** `NextHopLog::has` looks an IPv6 gateway up under the packet's destination. That is also the note of `tallyd`'s own direct route, so both routes seem to have been taken, and they share no hop.

**To try.** Give a packet that has an IPv6 gateway a note of its own.

**Test.** [Its script](../../../tests/finds/cables/one-tenants-ipv6-next-hop-blacks-out-all) is expected to fail.
