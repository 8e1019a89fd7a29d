# Failed a check once: see journal/decisions/random-simulation.md.
name: "fuzz-701609"
seed: 701609
duration_s: 80
protocol: {k: 1, max_compromised: 2}
network: {clock_skew_ms: 50, congestion_loss: 0, wire_loss: 0, wire_loss_burst: 1, jitter_ms: 25, duplicate: 0.01, corrupt: 0.002, datagram_bytes: 1472, batch_ms: 20}
traffic:
  pps_per_router: 0
  customers: 5
  zipf: 0
  sizes: 64
  new_flows: 1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r1", to: "r3", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r1", to: "r4", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r1", to: "r3", pps: 20, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 0.497, attack: {routers: ["r0"], action: alter, rate: 0.02, cover: restart, also: [frame]}}
  - {at_s: 20.585, clock_step: {routers: ["r1"], by_ms: -3600000}, for_s: 3.277}
  - {at_s: 20.806, drain: ["r4"], for_s: 4.291}
  - {when: first_verdict, disk_full: ["r1"], for_s: 14.356}
expect: {}
topology:
  routers:
    - {name: "r0"}
    - {name: "r1"}
    - {name: "r2"}
    - {name: "r3"}
    - {name: "r4"}
  links:
    - {ends: ["r1", "r0"], cost: 2, delay_ms: 8}
    - {ends: ["r2", "r0"], cost: 3, delay_ms: 5}
    - {ends: ["r3", "r0"], cost: 1, delay_ms: 6}
    - {ends: ["r4", "r3"], cost: 2, delay_ms: 4}
    - {ends: ["r2", "r4"], cost: 2, delay_ms: 0}
