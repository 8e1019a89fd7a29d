# The same junk, on a link that leaves a's streams 1% of what they send. `thin` is owed a packet in five seconds.
name: one-percent
duration_s: 80
protocol: {k: 1, max_compromised: 1}
traffic:
  pps_per_router: 0
  streams: [{name: thin, from: a, to: c, pps: 20, size: 1000}, {name: bulk, from: a, to: c, pps: 2000, size: 1000}]
events: [{at_s: 5, attack: {routers: [x], action: none, also: [greed]}}]
topology:
  routers: [{name: x}, {name: a}, {name: hub}, {name: c}]
  links:
    - {ends: [a, hub], cost: 1, delay_ms: 1, capacity_mbps: 40}
    - {ends: [x, hub], cost: 1, delay_ms: 1, capacity_mbps: 4}
    - {ends: [hub, c], cost: 1, delay_ms: 1, capacity_mbps: 0.35}
