# No attacker. A surge overfills the links of a ring, so that routers say they are congested. One of them is killed. Then rest.
name: promise-audit-surge
seed: 7
duration_s: 370
topology:
  routers: [{name: a0}, {name: a1}, {name: a2}, {name: a3}, {name: a4}, {name: a5}]
  links:
    - {ends: [a0, a1], cost: 10, delay_ms: 1, capacity_mbps: 20}
    - {ends: [a1, a2], cost: 11, delay_ms: 1, capacity_mbps: 8}
    - {ends: [a2, a3], cost: 12, delay_ms: 1, capacity_mbps: 20}
    - {ends: [a3, a4], cost: 13, delay_ms: 1, capacity_mbps: 8}
    - {ends: [a4, a5], cost: 14, delay_ms: 1, capacity_mbps: 20}
    - {ends: [a5, a0], cost: 15, delay_ms: 1, capacity_mbps: 8}
protocol: {k: 2, max_compromised: 1}
traffic:
  pps_per_router: 1000
  streams:
    - {name: acme, from: a0, to: a3, pps: 300}
    - {name: bolt, from: a4, to: a1, pps: 300}
events:
  - {at_s: 3, surge: {customer: c0, factor: 45}, for_s: 20}
  - {at_s: 60, crash: [a2], for_s: 2}
