# x fills the only way of a's customers with junk that it marks as protected. They need under half of that link.
name: false-victims
seed: 1
duration_s: 70
protocol: {k: 1, max_compromised: 1}
traffic:
  pps_per_router: 0
  streams:
    - {name: acme, customer: acme, from: a, to: z, pps: 32, size: 600}
    - {name: bolt, customer: bolt, from: a, to: z, pps: 32, size: 600}
    - {name: cove, customer: cove, from: a, to: z, pps: 32, size: 600}
    - {name: dune, customer: dune, from: a, to: z, pps: 32, size: 600}
    - {name: echo, customer: echo, from: a, to: z, pps: 32, size: 600}
events:
  - {at_s: 10, attack: {routers: [x], action: none, also: [greed]}}
topology:
  routers: [{name: a}, {name: hub}, {name: x}, {name: town}, {name: z}]
  links:
    - {ends: [a, hub], cost: 1, delay_ms: 2, capacity_mbps: 10}
    - {ends: [x, hub], cost: 1, delay_ms: 2, capacity_mbps: 10}
    - {ends: [hub, town], cost: 1, delay_ms: 2, capacity_mbps: 2}
    - {ends: [town, z], cost: 1, delay_ms: 2, capacity_mbps: 2}
