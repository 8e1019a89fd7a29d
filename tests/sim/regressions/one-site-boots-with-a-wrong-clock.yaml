# From the promise audit: four routers stayed apart for 24 s, and were then blind to the seconds that they had skipped.
name: one-site-boots-with-a-wrong-clock
seed: 7
duration_s: 70
topology: ../../../testbed/audit/mesh.yaml
protocol: {k: 2, max_compromised: 3}
traffic:
  pps_per_router: 200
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
  - {at_s: 2, clock_step: {routers: [a3, b3, c3, d3], by_ms: 30000}}
  - {at_s: 5, crash: [a0, b0, c0, d0, a1, b1, c1, d1, a2, b2, c2, d2, a3, b3, c3, d3, a4, b4, c4, d4, a5, b5, c5, d5], for_s: 1}
  - {at_s: 22, attack: {routers: [b2], action: drop, rate: 0.02, cover: congestion, ballast: false}}
expect: {outage_s: 3}
