# A way that had served for long was barred after one failure.
name: "soak-2461363603"
seed: 2461363603
duration_s: 240
protocol: {k: 1, max_compromised: 1}
network: {clock_skew_ms: 0, congestion_loss: 0.01, wire_loss: 0.01, wire_loss_burst: 1, jitter_ms: 0, duplicate: 0, corrupt: 0.002, datagram_bytes: 1472, batch_ms: 5}
traffic:
  pps_per_router: 150
  customers: 5
  zipf: 1.5
  sizes: 200
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r1", to: "r5", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r2", to: "r5", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r4", to: "r6", pps: 50, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 18.576, pardon: ["r6"]}
  - {at_s: 40.338, disk_full: ["r4"], for_s: 0.206}
  - {at_s: 42.097, pause: ["r4"], for_s: 10.255}
  - {at_s: 139.724, crash: ["r6"], for_s: 1.62, disk: old}
  - {at_s: 139.863, pardon: ["r4"]}
  - {at_s: 152.034, cut: [["r6", "r2"]], for_s: 12.134}
  - {at_s: 86.88, partition: ["r1", "r0", "r3", "r5", "r6"], for_s: 0.398}
  - {at_s: 26.744, cut: [["r5", "r3"]], for_s: 0.435, one_way: true}
  - {at_s: 22.665, clock_step: {routers: ["r5"], by_ms: -10000}, for_s: 1.709}
  - {at_s: 85.11, pause: ["r0"], for_s: 5.477}
  - {at_s: 92.489, cut: [["r3", "r2"]], for_s: 0.383}
  - {at_s: 160.915, clock_step: {routers: ["r2"], by_ms: -3600000}, for_s: 2.73}
  - {at_s: 128.076, crash: ["r4"], for_s: 0.599, disk: old}
  - {at_s: 59.694, pause: ["r1"], for_s: 14.294}
  - {at_s: 40.206, clock_step: {routers: ["r1"], by_ms: 500}, for_s: 14.162}
  - {at_s: 54.264, partition: ["r0", "r3", "r6"], for_s: 2.347}
  - {at_s: 39.31, surge: {customer: "c0", factor: 4}, for_s: 9.317}
  - {at_s: 52.357, partition: ["r0", "r2"], for_s: 0.271}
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
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 0}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 5}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 5}
    - {ends: ["r4", "r0"], cost: 2, delay_ms: 1}
    - {ends: ["r5", "r3"], cost: 2, delay_ms: 2}
    - {ends: ["r6", "r2"], cost: 2, delay_ms: 5}
    - {ends: ["r4", "r5"], cost: 3, delay_ms: 2}
    - {ends: ["r3", "r6"], cost: 2, delay_ms: 3}
    - {ends: ["r5", "r0"], cost: 3, delay_ms: 10}
