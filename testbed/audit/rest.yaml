# What only segment summaries can find, more attackers than f, a host that keeps failing, and then rest. See README.md.
name: promise-audit-rest
seed: 7
duration_s: 200
topology: mesh.yaml
protocol: {k: 2, max_compromised: 2}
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
  - {at_s: 3, attack: {routers: [b5], action: none, also: [mute]}}
  - {at_s: 5, attack: {routers: [a1], action: drop, rate: 0.02, customer: acme, cover: lie}}
  - {at_s: 10, attack: {routers: [c3], action: alter, rate: 0.02, customer: east, cover: lie}}
  - {at_s: 15, attack: {routers: [b3], action: drop, rate: 0.02, customer: core, cover: lie}, for_s: 40}
  - {at_s: 65, attack: {routers: [d2], action: drop, rate: 0.02, customer: west, cover: lie}}
