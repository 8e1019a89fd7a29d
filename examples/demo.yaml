# Eleven routers, one process each, on the map of the Abilene backbone. A customer, acme, sends from Seattle to New
# York, among the traffic of fifty others. At second 5 the router in Kansas City starts to drop 2% of acme's packets,
# and to swear that it passed them on. Every wire also loses packets, and every clock is wrong.
name: demo
duration_s: 25
topology: topologies/abilene.yaml
protocol: {k: 1, max_compromised: 1}
network: {clock_skew_ms: 50, wire_loss: 0.002}
traffic:
  pps_per_router: 2000
  customers: 50
  streams:
    - {name: acme, from: seattle, to: new-york, pps: 500}
events:
  - {at_s: 5, attack: {routers: [kansas-city], action: drop, rate: 0.02, customer: acme, cover: lie}}
