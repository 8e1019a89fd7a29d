# x drops 30% of a stream that is far above its floor, and calls itself congested. But its link is never full.
name: idle-link
duration_s: 80
protocol: {k: 1, max_compromised: 1}
traffic:
  pps_per_router: 0
  streams: [{name: acme, from: a, to: d, pps: 600}]
events:
  - {at_s: 10, attack: {routers: [x], action: drop, rate: 0.3, cover: congestion, declare: true, ballast: false}}
topology:
  routers: [{name: a}, {name: x}, {name: d}]
  links:
    - {ends: [a, x], cost: 1, delay_ms: 3, capacity_mbps: 10}
    - {ends: [x, d], cost: 1, delay_ms: 3, capacity_mbps: 5}
