# x and y drop a tenth of acme, which has no other way, and say that they are congested. The bystander loses nothing,
# and has an empty way by b and c.
name: bystander
seed: 1
duration_s: 110
protocol: {k: 2, max_compromised: 2}
traffic:
  pps_per_router: 0
  streams:
    - {name: acme, customer: acme, from: a, to: f, pps: 400, size: 400}
    - {name: bystander, customer: bystander, from: p, to: q, pps: 50, size: 400}
events:
  - {at_s: 6, attack: {routers: [x, y], action: drop, rate: 0.1, customer: acme, cover: congestion, declare: true}}
topology:
  routers: [{name: a}, {name: x}, {name: y}, {name: f}, {name: p}, {name: q}, {name: b}, {name: c}]
  links:
    - {ends: [a, x], cost: 1, delay_ms: 3, capacity_mbps: 3}
    - {ends: [x, y], cost: 1, delay_ms: 3, capacity_mbps: 3}
    - {ends: [y, f], cost: 1, delay_ms: 3, capacity_mbps: 3}
    - {ends: [p, x], cost: 1, delay_ms: 3, capacity_mbps: 3}
    - {ends: [x, q], cost: 1, delay_ms: 3, capacity_mbps: 3}
    - {ends: [p, b], cost: 5, delay_ms: 3, capacity_mbps: 3}
    - {ends: [b, c], cost: 5, delay_ms: 3, capacity_mbps: 3}
    - {ends: [c, q], cost: 5, delay_ms: 3, capacity_mbps: 3}
