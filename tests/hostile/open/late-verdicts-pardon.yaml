# x drops 2.5% of a thin stream and pleads overflow. Before any verdict it is pardoned, and goes on under its new key.
name: late-verdicts-pardon
seed: 1
duration_s: 110
protocol: {k: 1, max_compromised: 1}
traffic:
  pps_per_router: 0
  streams:
    - {name: acme, customer: acme, from: a, to: c, pps: 25}
events:
  - {at_s: 10, attack: {routers: [x], action: drop, rate: 0.025, cover: congestion}}
  - {at_s: 33, pardon: [x]}
topology:
  routers: [{name: a}, {name: x}, {name: c}]
  links:
    - {ends: [a, x], cost: 1, delay_ms: 2, capacity_mbps: 3}
    - {ends: [x, c], cost: 1, delay_ms: 2, capacity_mbps: 3}
