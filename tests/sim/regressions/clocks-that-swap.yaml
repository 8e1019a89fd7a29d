# A router and its only neighbour stepped to each other's clocks, and it never came back.
name: "fuzz-202551"
seed: 202551
duration_s: 80
protocol: {k: 3, max_compromised: 4}
network: {clock_skew_ms: 0, congestion_loss: 0.05, wire_loss: 0, wire_loss_burst: 5, jitter_ms: 10, duplicate: 0, corrupt: 0, datagram_bytes: 9000, batch_ms: 10}
traffic:
  pps_per_router: 150
  customers: 5
  zipf: 0
  sizes: imix
  new_flows: 1
  burstiness: 3
  streams:
    - {name: "s0", customer: "s0", from: "r3", to: "r7", pps: 20, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r7", to: "r1", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r8", to: "r5", pps: 50, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 18.462, cut: [["r10", "r8"]], for_s: 1.154, one_way: true}
  - {at_s: 9.764, clock_step: {routers: ["r2"], by_ms: 3600000}, for_s: 11.128}
  - {at_s: 9.779, crash: ["r10", "r0", "r1", "r2", "r3", "r4", "r5", "r6", "r7", "r8", "r9"], for_s: 0.17, disk: torn}
  - {at_s: 7.778, pause: ["r5"], for_s: 8.646}
  - {at_s: 22.356, clock_step: {routers: ["r10"], by_ms: 10000}, for_s: 13.146}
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
    - {name: "r7"}
    - {name: "r8"}
    - {name: "r9"}
    - {name: "r10"}
  links:
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 9}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 6}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 2}
    - {ends: ["r4", "r0"], cost: 1, delay_ms: 8}
    - {ends: ["r5", "r0"], cost: 1, delay_ms: 9}
    - {ends: ["r6", "r4"], cost: 1, delay_ms: 1}
    - {ends: ["r7", "r4"], cost: 1, delay_ms: 3}
    - {ends: ["r8", "r1"], cost: 1, delay_ms: 9}
    - {ends: ["r9", "r6"], cost: 1, delay_ms: 3}
    - {ends: ["r10", "r9"], cost: 1, delay_ms: 3}
    - {ends: ["r0", "r2"], cost: 1, delay_ms: 9}
    - {ends: ["r6", "r8"], cost: 1, delay_ms: 7}
    - {ends: ["r7", "r0"], cost: 1, delay_ms: 3}
    - {ends: ["r10", "r8"], cost: 1, delay_ms: 1}
