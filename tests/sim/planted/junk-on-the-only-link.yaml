# x fills the hub's only link to c with junk. The stream could fill that link alone, and is owed half of it.
name: junk-on-the-only-link
duration_s: 60
protocol: {k: 1, max_compromised: 1}
traffic:
  pps_per_router: 0
  streams: [{name: acme, from: a, to: c, pps: 350}]
events: [{at_s: 5, attack: {routers: [x], action: none, also: [greed]}}]
topology:
  routers: [{name: a}, {name: x}, {name: hub}, {name: c}]
  links:
    - {ends: [a, hub], cost: 1, delay_ms: 1, capacity_mbps: 4}
    - {ends: [x, hub], cost: 1, delay_ms: 1, capacity_mbps: 20}
    - {ends: [hub, c], cost: 1, delay_ms: 1, capacity_mbps: 1}
