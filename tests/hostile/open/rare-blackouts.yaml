# x drops everything for 1 s in every 125, and then resets its link to the accomplice y. So the ration of outages is
# never overdrawn. The first blackout cannot be told from a failure.
# The second begins 125 s after it, and must be excluded within 60 s.
name: rare-blackouts
seed: 1
duration_s: 300
protocol: {k: 2, max_compromised: 3}
network: {clock_skew_ms: 50, wire_loss: 0.002}
traffic:
  pps_per_router: 0
  streams:
    - {name: acme, from: a, to: f, pps: 200, size: 200}
events:
  - {at_s: 0, attack: {routers: [y], action: none}}
  - {at_s: 40, attack: {routers: [x], action: drop, rate: 1, cover: wire, on_s: 1, off_s: 124, also: [stutter], victims: [y]}}
topology:
  routers: [{name: a}, {name: b}, {name: c}, {name: x}, {name: y}, {name: d}, {name: e}, {name: f}]
  links:
    - {ends: [a, b], cost: 10, delay_ms: 3}
    - {ends: [b, c], cost: 10, delay_ms: 3}
    - {ends: [c, x], cost: 10, delay_ms: 3}
    - {ends: [x, y], cost: 10, delay_ms: 3}
    - {ends: [y, d], cost: 10, delay_ms: 3}
    - {ends: [d, e], cost: 10, delay_ms: 3}
    - {ends: [e, f], cost: 10, delay_ms: 3}
