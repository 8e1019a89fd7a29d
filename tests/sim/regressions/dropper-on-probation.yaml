# x drops 2% of one customer for good, and blames its wire. There is a clean way.
name: dropper-on-probation
seed: 1
duration_s: 800
protocol: {k: 1, max_compromised: 1}
traffic:
  pps_per_router: 0
  streams:
    - {name: acme, customer: acme, from: a, to: z, pps: 100}
events:
  - {at_s: 8, attack: {routers: [x], action: drop, rate: 0.02, customer: acme, cover: wire}}
topology:
  routers: [{name: a}, {name: x}, {name: z}, {name: b}]
  links:
    - {ends: [a, x], cost: 1, delay_ms: 2}
    - {ends: [x, z], cost: 1, delay_ms: 2}
    - {ends: [a, b], cost: 2, delay_ms: 2}
    - {ends: [b, z], cost: 2, delay_ms: 2}
