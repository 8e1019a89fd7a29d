# An ingress keeps to its route through a router that is convicted. Whoever refuses its packets first must be upstream.
name: stubborn-ingress
duration_s: 60
protocol: {k: 2, max_compromised: 2}
network: {queue_delay_ms: 20}
traffic:
  pps_per_router: 0
  streams: [{name: victim, from: v, to: z, pps: 500, size: 200}]
events:
  - {at_s: 2, attack: {routers: [m], action: none, also: [stale], victims: [m, a, b, c, d, x, z], delay_ms: 1, effort: 500}}
  - {at_s: 5, attack: {routers: [x], action: drop, rate: 0.05, stream: victim, cover: lie}}
topology:
  routers: [{name: m}, {name: a}, {name: b}, {name: c}, {name: d}, {name: x}, {name: z}, {name: v}, {name: p}, {name: q}]
  links:
    - {ends: [m, a], cost: 1, delay_ms: 1}
    - {ends: [a, b], cost: 1, delay_ms: 1}
    - {ends: [b, c], cost: 1, delay_ms: 1}
    - {ends: [c, d], cost: 1, delay_ms: 1}
    - {ends: [d, x], cost: 1, delay_ms: 1}
    - {ends: [x, z], cost: 1, delay_ms: 1}
    - {ends: [v, d], cost: 1, delay_ms: 1}
    - {ends: [v, p], cost: 2, delay_ms: 1}
    - {ends: [v, q], cost: 2, delay_ms: 1}
    - {ends: [p, x], cost: 1, delay_ms: 1}
    - {ends: [q, x], cost: 1, delay_ms: 1}
    - {ends: [p, z], cost: 5, delay_ms: 1}
    - {ends: [q, z], cost: 5, delay_ms: 1}
expect: {honest_lossy: 0}
