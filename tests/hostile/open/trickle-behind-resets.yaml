# x drops 2% of all its transit, and resets a link after each strike. Each stream has a clean way by b.
name: trickle-behind-resets
seed: 1
duration_s: 900
protocol: {k: 1, max_compromised: 1}
traffic:
  pps_per_router: 0
  streams:
    - {name: acme, customer: acme, from: a, to: z, pps: 50}
    - {name: thin, customer: thin, from: c, to: d, pps: 1}
events:
  - {at_s: 8, attack: {routers: [x], action: drop, rate: 0.02, cover: restart}}
topology:
  routers: [{name: a}, {name: x}, {name: z}, {name: b}, {name: c}, {name: d}]
  links:
    - {ends: [a, x], cost: 1, delay_ms: 2}
    - {ends: [x, z], cost: 1, delay_ms: 2}
    - {ends: [a, b], cost: 2, delay_ms: 2}
    - {ends: [b, z], cost: 2, delay_ms: 2}
    - {ends: [c, x], cost: 1, delay_ms: 2}
    - {ends: [x, d], cost: 1, delay_ms: 2}
    - {ends: [c, b], cost: 2, delay_ms: 2}
    - {ends: [b, d], cost: 2, delay_ms: 2}
