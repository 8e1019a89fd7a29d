# The audit's load and attackers. Delay, loss, skew and the faults of whole hosts are real, and inflicted from outside:
# README.md has their timetable.
name: promise-audit
seed: 7
duration_s: 190
topology: mesh.yaml
protocol: {k: 2, max_compromised: 3}
traffic:
  pps_per_router: 2000
  streams:
    - {name: acme, from: a0, to: a3, pps: 300}
    - {name: bolt, from: c1, to: d3, pps: 300}
    - {name: core, from: b5, to: b2, pps: 300}
    - {name: back, from: d3, to: d0, pps: 200, size: 1200}
    - {name: east, from: c2, to: c5, pps: 200}
    - {name: west, from: d4, to: d1, pps: 200, size: 1200}
    - {name: over, from: b0, to: c2, pps: 200}
    - {name: near, from: c3, to: c5, pps: 200}
    - {name: home, from: a4, to: c4, pps: 200}
events:
  - {at_s: 10, attack: {routers: [{stream: acme, hop: 1}], action: drop, rate: 0.02, customer: acme, cover: lie}}
  - {at_s: 35, crash: [{stream: east, hop: 1}], for_s: 3, disk: empty}
  - {at_s: 42, crash: [{stream: west, hop: 2}], for_s: 3, disk: torn}
  - {at_s: 49, crash: [{stream: back, hop: 1}], for_s: 3, disk: old}
  # By name: the two sides of a partition would each take a router of their own for a hop of the stream.
  - {at_s: 110, attack: {routers: [c3], action: alter, rate: 0.02, customer: bolt, cover: lie}}
  - {at_s: 150, attack: {routers: [{stream: core, hop: 1}], action: drop, rate: 0.02, customer: core, cover: lie}, for_s: 4}
