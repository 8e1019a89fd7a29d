# x sends all the signed messages that it can.
name: flood-at-640
seed: 1
duration_s: 15
protocol: {k: 2, max_compromised: 2}
traffic:
  pps_per_router: 0
  streams:
    - {name: acme, customer: acme, from: a, to: d, pps: 50}
events:
  - {at_s: 5, attack: {routers: [x], action: none, also: [flood]}}
topology:
  routers: [{name: a}, {name: b}, {name: c}, {name: d}, {name: e}, {name: f}, {name: x}]
  links:
    - {ends: [a, b], cost: 1, delay_ms: 2}
    - {ends: [b, c], cost: 1, delay_ms: 2}
    - {ends: [c, d], cost: 1, delay_ms: 2}
    - {ends: [d, e], cost: 1, delay_ms: 2}
    - {ends: [e, f], cost: 1, delay_ms: 2}
    - {ends: [f, a], cost: 1, delay_ms: 2}
    - {ends: [a, x], cost: 1, delay_ms: 2}
    - {ends: [x, b], cost: 1, delay_ms: 2}
    - {ends: [c, x], cost: 1, delay_ms: 2}
    - {ends: [x, d], cost: 1, delay_ms: 2}
    - {ends: [e, x], cost: 1, delay_ms: 2}
    - {ends: [x, f], cost: 1, delay_ms: 2}
