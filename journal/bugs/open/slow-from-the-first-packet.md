# slow-from-the-first-packet: a route that was always slow is never left

**State:** tried and failed.
**Known issue:** A router that delays a route by up to 0.75 s from its very first packet, or from the first after a restart, is not left, even beside a quick way.

**How it showed.** In six random seeds, and with a delay of 0.4 s on four routers.

**Cause.** The egress judges delay against the quickest that it has seen, and has seen nothing quicker.

**Tried.** An experiment capped that baseline at 200 ms in `weigh_delay`. This scenario then held on 3 seeds of 3, but of 124 hard runs 58 still failed, against 64. It is not kept.

Another had the ingress compare each report's round trip, which needs no clocks, with the delays that the route's routers advertise. After three that were 150 ms over, it left the route: in 4 s, on 6 seeds of 6. Of 200 random scenarios the same one failed as without.
But a correct router advertises anew only when its links have become 100 ms slower. With that allowed for at each hop, the stream stayed on all 6 seeds. Neither form is kept.

**Test.** `ARouteThatIsSlowFromItsFirstPacket.IsLeft` is expected to fail. On seeds 1 to 6, the stream stays to the end, 118 s. Its scenario is `tests/hostile/open/slow-from-the-first-packet.yaml`.

**In random runs.** In seed 91001543 all routers restart just as a delay of 0.4 s begins, and the stream never leaves (6 seeds of 6). Without the restart it leaves within 2 s. In 91001389 the three routes that were looked at were first used after the delay had begun.
