# two-holders: two routers that hold packets make them expire elsewhere

**State:** fixed.

**How it showed.** On a line of 20 routers, the fourth holds packets for 1.3 s and the tenth for 1.15 s.

**Cause.** [The deadline stops growing](../../decisions/account.md#the-far-end-of-the-deadline) at the eighth router. Beyond it, packets may expire at correct routers, and that is excused.

**Tried.** With [a backstop on raw loss](../open/every-allowance.md), which was not kept, the segment in which the packets expire was excluded. The holders were not. To find those takes a deadline that grows along the whole route.
The backstop that was kept leaves these packets out. That segment is sound, and sees just what it sees when one faulty ingress sends old packets (`AnIngressThatSendsOldPacketsFar`), so one router could have any segment excluded.
By reading, a second threshold for overdue packets would catch this scenario's second holder, but not one that holds a little less.

**Tried again.** [A deadline that is spread over the whole route](../../decisions/long-routes.md#the-known-issues-of-routes-over-eight-routers-stay) brought a verdict, but let one faulty ingress frame sound segments of a route of 32. It was not kept.

**Fix.** A packet is [dated where its segment begins](../../decisions/dates.md), and none expires in transit. Holders only delay it, each by up to 2 s without a verdict (4 s beside a long link). The egress takes it for 19 s.

**Test.** `TwoHoldersOnALongRoute.DestroyNoPacket`, on the same scenario. The old test demanded the loss, and a verdict for it.

**Cost.** That of [dates](../../decisions/dates.md#cost).
