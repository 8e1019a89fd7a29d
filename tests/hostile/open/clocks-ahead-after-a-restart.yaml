# No attacker. Three routers of five restart at once, with clocks a second ahead. Cut from a random run.
name: clocks-ahead-after-a-restart
seed: 913371823
duration_s: 25
protocol: {k: 3, max_compromised: 3}
network: {clock_skew_ms: 50, batch_ms: 20}
traffic:
  pps_per_router: 0
  streams:
    - {name: s0, from: r0, to: r4, pps: 20, size: 64}
    - {name: s2, from: r1, to: r4, pps: 20, size: 200}
events:
  - {at_s: 10.396, clock_step: {routers: [r1, r0, r2], by_ms: 1000}, for_s: 5}
  - {at_s: 10.396, crash: [r1, r0, r2], for_s: 2.181}
topology:
  routers:
    - {name: r0}
    - {name: r1}
    - {name: r2}
    - {name: r3}
    - {name: r4}
  links:
    - {ends: [r1, r0], cost: 2, delay_ms: 1}
    - {ends: [r2, r1], cost: 2, delay_ms: 1}
    - {ends: [r3, r2], cost: 3, delay_ms: 0}
    - {ends: [r4, r3], cost: 1, delay_ms: 1}
    - {ends: [r0, r2], cost: 3, delay_ms: 1}
    - {ends: [r0, r3], cost: 1, delay_ms: 0}
    - {ends: [r0, r4], cost: 3, delay_ms: 0}
    - {ends: [r2, r4], cost: 2, delay_ms: 1}
    - {ends: [r3, r1], cost: 2, delay_ms: 1}
