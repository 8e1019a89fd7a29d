# The operator's work: routers are drained and restarted, and a convicted one is pardoned. Restarts must not undo the pardon.
name: promise-audit-upkeep
seed: 7
duration_s: 90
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
events:
  - {at_s: 6, drain: [b4]}
  - {at_s: 9, crash: [b4], for_s: 1}
  - {at_s: 16, drain: [c3]}
  - {at_s: 19, crash: [c3], for_s: 1}
  - {at_s: 26, drain: [d2]}
  - {at_s: 29, crash: [d2], for_s: 1}
  - {at_s: 36, attack: {routers: [a5], action: drop, rate: 0.02, cover: lie}}
  - {at_s: 48, crash: [c0], for_s: 14}  # it misses the pardon
  - {at_s: 49, partition: [b1], for_s: 17}
  - {at_s: 55, pardon: [a5]}
  - {at_s: 72, crash: [a2], for_s: 2}
  - {at_s: 78, crash: [c4], for_s: 2, disk: empty}
