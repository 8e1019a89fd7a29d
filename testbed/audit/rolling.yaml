# No attacker. Each router fails once, as in a rolling upgrade that goes badly, and none of it may give a verdict.
name: promise-audit-rolling
seed: 7
duration_s: 165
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
  - {at_s: 8, crash: [a0], for_s: 2}
  - {at_s: 13, pause: [a1], for_s: 2}
  - {at_s: 18, crash: [a2], for_s: 2, disk: empty}
  - {at_s: 23, crash: [a3], for_s: 0.5}
  - {at_s: 28, crash: [a4], for_s: 2, disk: old}
  - {at_s: 33, crash: [a5], for_s: 2}
  - {at_s: 38, pause: [b0], for_s: 2}
  - {at_s: 43, crash: [b1], for_s: 2, disk: empty}
  - {at_s: 48, crash: [b2], for_s: 0.5}
  - {at_s: 53, crash: [b3], for_s: 2, disk: old}
  - {at_s: 58, crash: [b4], for_s: 2}
  - {at_s: 63, pause: [b5], for_s: 2}
  - {at_s: 68, crash: [c0], for_s: 2, disk: empty}
  - {at_s: 73, crash: [c1], for_s: 0.5}
  - {at_s: 78, crash: [c2], for_s: 2, disk: old}
  - {at_s: 83, crash: [c3], for_s: 2}
  - {at_s: 88, pause: [c4], for_s: 2}
  - {at_s: 93, crash: [c5], for_s: 2, disk: empty}
  - {at_s: 98, crash: [d0], for_s: 0.5}
  - {at_s: 103, crash: [d1], for_s: 2, disk: old}
  - {at_s: 108, crash: [d2], for_s: 2}
  - {at_s: 113, pause: [d3], for_s: 2}
  - {at_s: 118, crash: [d4], for_s: 2, disk: empty}
  - {at_s: 123, crash: [d5], for_s: 0.5}
