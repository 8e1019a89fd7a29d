# No attacker. A wire with no certified capacity carries half of what it is offered, for 20 s.
name: uncertified-link
seed: 1
duration_s: 40
protocol: {k: 1, max_compromised: 1}
traffic:
  pps_per_router: 0
  streams:
    - {name: acme, customer: acme, from: a, to: y, pps: 600, size: 1200}
events:
  - {at_s: 8, impair: {links: [[p, q]], capacity_mbps: 3}, for_s: 20}
topology:
  routers: [{name: a}, {name: p}, {name: q}, {name: y}]
  links:
    - {ends: [a, p], cost: 1, delay_ms: 2}
    - {ends: [p, q], cost: 1, delay_ms: 2}
    - {ends: [q, y], cost: 1, delay_ms: 2}
