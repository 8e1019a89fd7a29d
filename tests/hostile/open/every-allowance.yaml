# Two routers in a row take one burst of overflow and two resets, each well within its allowance.
# bench/unpunished.py searches for the plan that takes the most.
name: every-allowance
seed: 1
duration_s: 150
protocol: {k: 2, max_compromised: 3}
traffic:
  pps_per_router: 0
  streams:
    - {name: acme, customer: acme, from: a, to: f, pps: 400, size: 400}
events:
  - {at_s: 70.5, for_s: 3, attack: {routers: [x, y], action: drop, rate: 1, cover: congestion, spare_reserved: true}}
  - {at_s: 79, for_s: 1, attack: {routers: [x], action: drop, rate: 1, cover: wire, on_s: 0.8, off_s: 10000, also: [stutter], victims: [y]}}
  - {at_s: 94, for_s: 1, attack: {routers: [x], action: drop, rate: 1, cover: wire, on_s: 0.8, off_s: 10000, also: [stutter], victims: [y]}}
topology:
  routers: [{name: a}, {name: b}, {name: c}, {name: x}, {name: y}, {name: d}, {name: e}, {name: f}]
  links:
    - {ends: [a, b], cost: 10, delay_ms: 3, capacity_mbps: 3}
    - {ends: [b, c], cost: 10, delay_ms: 3, capacity_mbps: 3}
    - {ends: [c, x], cost: 10, delay_ms: 3, capacity_mbps: 3}
    - {ends: [x, y], cost: 10, delay_ms: 3, capacity_mbps: 3}
    - {ends: [y, d], cost: 10, delay_ms: 3, capacity_mbps: 3}
    - {ends: [d, e], cost: 10, delay_ms: 3, capacity_mbps: 3}
    - {ends: [e, f], cost: 10, delay_ms: 3, capacity_mbps: 3}
