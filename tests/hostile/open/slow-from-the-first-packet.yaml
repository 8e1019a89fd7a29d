# x holds every packet for 0.4 s from the start. Nothing quicker has been seen, so the stream never leaves.
name: slow-from-the-first-packet
seed: 1
duration_s: 120
protocol: {k: 1, max_compromised: 1}
traffic:
  pps_per_router: 0
  streams:
    - {name: acme, customer: acme, from: a, to: c, pps: 100, start_s: 2}
events:
  - {at_s: 0, attack: {routers: [x], action: delay, delay_ms: 400, rate: 1, cover: none}}
topology:
  routers: [{name: a}, {name: x}, {name: b}, {name: c}]
  links:
    - {ends: [a, x], cost: 1, delay_ms: 2}
    - {ends: [x, c], cost: 1, delay_ms: 2}
    - {ends: [a, b], cost: 2, delay_ms: 2}
    - {ends: [b, c], cost: 2, delay_ms: 2}
