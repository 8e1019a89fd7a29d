# No attacker. Two neighbours of h are each cut off twice, and declare their links to it
# `unstable`. With f = 1 that must not make h, which never failed, `unstable` as a whole.
name: cut-twice
seed: 1
duration_s: 50
protocol: {k: 1, max_compromised: 1}
traffic:
  pps_per_router: 0
  streams:
    - {name: acme, customer: acme, from: a, to: z, pps: 100}
events:
  - {at_s: 3, partition: [p], for_s: 1.5}
  - {at_s: 6, partition: [q], for_s: 1.5}
  - {at_s: 23, partition: [p], for_s: 1.5}
  - {at_s: 26, partition: [q], for_s: 1.5}
topology:
  routers: [{name: a}, {name: h}, {name: p}, {name: q}, {name: b}, {name: z}]
  links:
    - {ends: [a, h], cost: 1, delay_ms: 2}
    - {ends: [h, z], cost: 1, delay_ms: 2}
    - {ends: [h, p], cost: 1, delay_ms: 2}
    - {ends: [h, q], cost: 1, delay_ms: 2}
    - {ends: [a, b], cost: 5, delay_ms: 2}
    - {ends: [b, z], cost: 5, delay_ms: 2}
