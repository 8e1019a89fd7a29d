# Links that are sized to their load and overflow, so that shaping, fair shares and loss notes are at work. See README.md.
name: promise-audit-full
seed: 7
duration_s: 130
topology: mesh.yaml
protocol: {k: 2, max_compromised: 3}
network: {congestion_loss: 0.01}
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
  - {at_s: 8, surge: {customer: c0, factor: 5}, for_s: 20}
  - {at_s: 32, crash: [{stream: east, hop: 1}], for_s: 3}
  - {at_s: 90, attack: {routers: [{stream: acme, hop: 1}], action: drop, rate: 0.02, customer: acme, cover: lie}}
