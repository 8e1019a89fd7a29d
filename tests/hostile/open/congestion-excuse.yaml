# Two routers in a row drop 30% of a stream that is above its floor, and say that they are congested. There is no other way.
name: congestion-excuse
seed: 1
duration_s: 100
protocol: {k: 2, max_compromised: 3}
network: {clock_skew_ms: 50, wire_loss: 0.002}
traffic:
  pps_per_router: 0
  streams:
    - {name: acme, from: a, to: f, pps: 400, size: 400}
events:
  - {at_s: 20, attack: {routers: [x, y], action: drop, rate: 0.3, cover: congestion, declare: true}}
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
