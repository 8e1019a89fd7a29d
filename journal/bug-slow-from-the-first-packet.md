# slow-from-the-first-packet: a route that was always slow is never left

**State:** tried and failed.
**Known issue:** A router that delays a route by up to 0.75 s from its very first packet is not left, even beside a quick way.

**How it showed.** In six random seeds, and with a delay of 0.4 s on four routers.

**Cause.** The egress judges delay against the quickest that it has seen, and has seen nothing quicker.

**Tried.** An experiment capped that baseline at 200 ms in `weigh_delay`. This scenario then held on 3 seeds of 3, but of 124 hard runs 58 still failed, against 64. It is not kept.

**Test.** `ARouteThatIsSlowFromItsFirstPacket.IsLeft` is expected to fail. On seeds 1 to 6, the stream stays to the end, 118 s. Its scenario is `tests/hostile/open/slow-from-the-first-packet.yaml`.
