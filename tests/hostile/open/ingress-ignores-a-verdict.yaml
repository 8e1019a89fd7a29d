# x drops 5% and blames its wire. The ingress m is compromised too, and keeps to its first route.
name: ingress-ignores-a-verdict
seed: 1
duration_s: 120
protocol: {k: 1, max_compromised: 2}
traffic:
  pps_per_router: 0
  streams:
    - {name: acme, customer: acme, from: m, to: z, pps: 200}
events:
  - {at_s: 0, attack: {routers: [m], action: none, also: [mute]}}
  - {at_s: 8, attack: {routers: [x], action: drop, rate: 0.05, cover: wire}}
topology:
  routers: [{name: m}, {name: a}, {name: x}, {name: c}, {name: z}, {name: b}]
  links:
    - {ends: [m, a], cost: 1, delay_ms: 2}
    - {ends: [a, x], cost: 1, delay_ms: 2}
    - {ends: [x, c], cost: 1, delay_ms: 2}
    - {ends: [c, z], cost: 1, delay_ms: 2}
    - {ends: [a, b], cost: 2, delay_ms: 2}
    - {ends: [b, c], cost: 2, delay_ms: 2}
