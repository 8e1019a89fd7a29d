# x sends packets that have nearly expired over links of 250 ms, on which a repair outlasts the step of the deadline.
name: edge-of-life
seed: 1
duration_s: 60
protocol: {k: 1, max_compromised: 1, dead_time_ms: 1000}
network: {clock_skew_ms: 50, wire_loss: 0.01}
traffic:
  pps_per_router: 0
  streams:
    - {name: acme, customer: acme, from: a, to: z, pps: 20}
events:
  - {at_s: 6, attack: {routers: [x], action: none, also: [stale], victims: [x, a, b, c, d, e, f], effort: 500, delay_ms: 1000}}
topology:
  routers: [{name: x}, {name: a}, {name: b}, {name: c}, {name: d}, {name: e}, {name: f}, {name: z}]
  links:
    - {ends: [x, a], cost: 1, delay_ms: 2}
    - {ends: [a, b], cost: 1, delay_ms: 250}
    - {ends: [b, c], cost: 1, delay_ms: 250}
    - {ends: [c, d], cost: 1, delay_ms: 250}
    - {ends: [d, e], cost: 1, delay_ms: 250}
    - {ends: [e, f], cost: 1, delay_ms: 250}
    - {ends: [a, z], cost: 1, delay_ms: 2}
