# Hosts that run out of disk and CPU, attackers side by side, and a whole mesh that boots into the past. See README.md.
name: promise-audit-strain
seed: 7
duration_s: 160
topology: mesh.yaml
protocol: {k: 2, max_compromised: 3}
traffic:
  pps_per_router: 6000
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
  - {at_s: 18, attack: {routers: [{stream: west, hop: 1}, {stream: west, hop: 2}], action: alter, rate: 0.02, customer: west, cover: lie}}
  - {at_s: 88, attack: {routers: [{stream: core, hop: 1}], action: drop, rate: 0.02, customer: core, cover: lie}}
  - at_s: 112
    clock_step:
      by_ms: -27000
      routers: [a0, b0, c0, d0, a1, b1, c1, d1, a2, b2, c2, d2, a3, b3, c3, d3, a4, b4, c4, d4, a5, b5, c5, d5]
