# x drops 3% of a segment that carries five packets a second, and pleads overflow. There is no other way.
name: late-verdicts-thin
seed: 1
duration_s: 120
protocol: {k: 1, max_compromised: 1}
traffic:
  pps_per_router: 0
  streams:
    - {name: acme, customer: acme, from: a, to: c, pps: 5}
events:
  - {at_s: 10, attack: {routers: [x], action: drop, rate: 0.03, cover: congestion}}
topology:
  routers: [{name: a}, {name: x}, {name: c}]
  links:
    - {ends: [a, x], cost: 1, delay_ms: 2, capacity_mbps: 3}
    - {ends: [x, c], cost: 1, delay_ms: 2, capacity_mbps: 3}
