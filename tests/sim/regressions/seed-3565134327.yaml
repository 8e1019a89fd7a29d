# A stream got under two thirds of its fair share for 6 s, in a deeply congested mesh.
name: "fuzz-3565134327"
seed: 3565134327
duration_s: 80
protocol: {k: 3, max_compromised: 3, interval_s: 5}
network: {clock_skew_ms: 50, congestion_loss: 0.05, wire_loss: 0, wire_loss_burst: 1, jitter_ms: 25, duplicate: 0, corrupt: 0, datagram_bytes: 1472, batch_ms: 10}
traffic:
  pps_per_router: 300
  customers: 1
  zipf: 0.8
  sizes: 64
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r4", to: "r2", pps: 20, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r0", to: "r3", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r4", to: "r6", pps: 20, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 10.338, attack: {routers: ["r3"], action: drop, rate: 0.05, cover: wire}}
  - {at_s: 15.25, surge: {customer: "c0", factor: 4}, for_s: 5.367}
expect: {}
topology:
  routers:
    - {name: "r0"}
    - {name: "r1"}
    - {name: "r2"}
    - {name: "r3"}
    - {name: "r4"}
    - {name: "r5"}
    - {name: "r6"}
  links:
    - {ends: ["r1", "r0"], cost: 13, delay_ms: 8}
    - {ends: ["r2", "r1"], cost: 67, delay_ms: 4}
    - {ends: ["r3", "r2"], cost: 54, delay_ms: 4}
    - {ends: ["r4", "r3"], cost: 38, delay_ms: 7}
    - {ends: ["r5", "r4"], cost: 26, delay_ms: 2}
    - {ends: ["r6", "r5"], cost: 1, delay_ms: 1}
    - {ends: ["r0", "r6"], cost: 63, delay_ms: 6}
    - {ends: ["r3", "r5"], cost: 93, delay_ms: 3}
    - {ends: ["r3", "r1"], cost: 11, delay_ms: 1}
