# No attacker, and one full link. The large customer is most of its route, so it is claimed as a victim and gets four
# fifths of the link. The small ones lose three times as much, and must be claimed too, though each loses no more than the other.
name: starving-streams
seed: 1
duration_s: 40
protocol: {k: 1, max_compromised: 1}
traffic:
  pps_per_router: 0
  streams:
    - {name: large, customer: large, from: a, to: c, pps: 500, size: 500}
    - {name: one, customer: one, from: a, to: c, pps: 150, size: 500}
    - {name: two, customer: two, from: a, to: c, pps: 150, size: 500}
    - {name: three, customer: three, from: a, to: c, pps: 150, size: 500}
topology:
  routers: [{name: a}, {name: b}, {name: c}]
  links:
    - {ends: [a, b], cost: 1, delay_ms: 2, capacity_mbps: 2}
    - {ends: [b, c], cost: 1, delay_ms: 2}
