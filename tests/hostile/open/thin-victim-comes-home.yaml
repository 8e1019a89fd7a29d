# x drops 2% of one thin customer and pleads congestion, beside an empty and wider way. The victim leaves for its loss
# before anything is held against x, and used to come home when a probe found room there.
name: thin-victim-comes-home
seed: 1
duration_s: 300
protocol: {k: 1, max_compromised: 1}
traffic:
  pps_per_router: 30
  new_flows: 0.05
  streams:
    - {name: acme, customer: acme, from: a, to: z, pps: 5, size: 500}
events:
  - {at_s: 5, attack: {routers: [x], action: drop, rate: 0.02, customer: acme, cover: congestion}}
topology:
  routers: [{name: a}, {name: x}, {name: b}, {name: c}, {name: z}]
  links:
    - {ends: [a, x], cost: 1, delay_ms: 2, capacity_mbps: 2}
    - {ends: [x, z], cost: 1, delay_ms: 2, capacity_mbps: 2}
    - {ends: [a, b], cost: 2, delay_ms: 2, capacity_mbps: 10}
    - {ends: [b, c], cost: 2, delay_ms: 2, capacity_mbps: 10}
    - {ends: [c, z], cost: 2, delay_ms: 2, capacity_mbps: 10}
