# pause-drops-thin-flows: a flooded egress that paused dropped its thin flows too

**State:** fixed.

**How it showed.** `test_a_flood_costs_its_own_packets_and_no_link` failed now and then, with over a tenth of its thin flow lost. With [random pauses](../../runs/flaky-tests-0.4.1.md), that flow lost 50 to 150 packets at a time.

**Cause.** An egress that is late drops its heavy flows first, and all flows if that has not helped after 120 ms. Time off its core counted. So a pause amid a flood ended with everything that had waited being dropped, before the first remedy had been tried.

**Fix.** Of each gap between two looks at the clock, at most 20 ms count toward dropping all.

**Test.** `AnEgressDrop.SparesAThinFlowThroughAPauseAmidAFlood`, which fails without the fix. On real routers with pauses, the thin flow was whole in 2 runs of 12 before, and in 10 of 12 after.
One of the other two was [pause-throttles-a-hub](pause-throttles-a-hub.md), and the other lost a link. With that fix too, it lost at most 0.1% in 24 runs.

**Cost.** A flood that is made of thin flows is dropped later on a starved router: after four of its gaps at the most, where it was 80 ms. That was not measured.

**A tester** did not break it, on real routers, with 20,000 packets a second for 10 s beside a stream of 1,000. Only the egress was paused. The programs with and without the fix ran side by side.

| the flood, and the pauses | runs of each | with the fix | without |
|---|---|---|---|
| One flow; 150 ms each second; one thread, or three | 4 | The stream is whole | It loses 2 to 12% |
| One flow; 60 ms of every 120 | 4 | Whole | 0 to 11%, and once a link |
| 2,000 flows; none, or either of those | 8 | No link is lost. The stream is now the heaviest flow, and loses 73 to 81% | The same |
| Either; 100 ms of every 150 | 4 | **A link is lost in 3,** as in [repeated-floods](../open/repeated-floods.md). Beside one flow the stream loses 10% and 78% | In 3; 60% and 73% |
