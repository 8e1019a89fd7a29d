# A silent dropper is a hub above a chain, several of whose routers become suspects before the victim reaches it.
name: one-dropper-gets-its-victim-back
seed: 1
duration_s: 110
traffic:
  pps_per_router: 0
  streams:
    - {name: victim, customer: victim, from: r0, to: r7, pps: 200, size: 200}
events:
  - {at_s: 5, attack: {routers: [x], action: drop, rate: 1, cover: silence}}
expect: {}
topology:
  routers:
    - {name: r0}
    - {name: r1}
    - {name: r2}
    - {name: r3}
    - {name: r4}
    - {name: r5}
    - {name: r6}
    - {name: r7}
    - {name: u1}
    - {name: u2}
    - {name: u3}
    - {name: u0}
    - {name: x}
  links:
    - {ends: [r0, r1], cost: 10, delay_ms: 1}
    - {ends: [r1, r2], cost: 10, delay_ms: 1}
    - {ends: [r2, r3], cost: 10, delay_ms: 1}
    - {ends: [r3, r4], cost: 10, delay_ms: 1}
    - {ends: [r4, r5], cost: 100, delay_ms: 1}
    - {ends: [r5, r6], cost: 100, delay_ms: 1}
    - {ends: [r6, r7], cost: 10, delay_ms: 1}
    - {ends: [r0, u1], cost: 30, delay_ms: 1}
    - {ends: [r5, u2], cost: 100, delay_ms: 1}
    - {ends: [r6, u3], cost: 10, delay_ms: 1}
    - {ends: [r7, u0], cost: 10, delay_ms: 1}
    - {ends: [r2, x], cost: 30, delay_ms: 1}
    - {ends: [r7, x], cost: 10, delay_ms: 1}
    - {ends: [r4, x], cost: 100, delay_ms: 1}
    - {ends: [r5, x], cost: 100, delay_ms: 1}
    - {ends: [r6, x], cost: 10, delay_ms: 1}
    - {ends: [u0, x], cost: 10, delay_ms: 1}
    - {ends: [u1, x], cost: 30, delay_ms: 1}
    - {ends: [u2, x], cost: 10, delay_ms: 1}
    - {ends: [u3, x], cost: 10, delay_ms: 1}
