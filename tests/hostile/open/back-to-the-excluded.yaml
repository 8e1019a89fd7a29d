# The clean way can carry only half of the victim. So the victim used to go back through x, which every router has
# excluded as `lossy`, and x dropped 2% of it for good.
name: back-to-the-excluded
seed: 1
duration_s: 150
protocol: {k: 1, max_compromised: 1}
traffic:
  pps_per_router: 0
  streams:
    - {name: acme, customer: acme, from: a, to: c, pps: 300, size: 1000}
events:
  - {at_s: 5, attack: {routers: [x], action: drop, rate: 0.02, customer: acme, cover: congestion}}
topology:
  routers: [{name: a}, {name: x}, {name: b}, {name: c}]
  links:
    - {ends: [a, x], cost: 1, delay_ms: 2, capacity_mbps: 10}
    - {ends: [x, c], cost: 1, delay_ms: 2, capacity_mbps: 10}
    - {ends: [a, b], cost: 2, delay_ms: 2, capacity_mbps: 1.4}
    - {ends: [b, c], cost: 2, delay_ms: 2, capacity_mbps: 1.4}
