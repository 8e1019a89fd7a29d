# x drops 30% of a thin stream and keeps silent. All restart once, so its judge forgets what it has counted.
name: late-verdicts
seed: 1
duration_s: 100
protocol: {k: 1, max_compromised: 1}
traffic:
  pps_per_router: 0
  streams:
    - {name: acme, customer: acme, from: a, to: c, pps: 20}
events:
  - {at_s: 10, attack: {routers: [x], action: drop, rate: 0.3, cover: silence}}
  - {at_s: 37, crash: [a, x, c], for_s: 0.5}
topology:
  routers: [{name: a}, {name: x}, {name: c}]
  links:
    - {ends: [a, x], cost: 1, delay_ms: 2}
    - {ends: [x, c], cost: 1, delay_ms: 2}
