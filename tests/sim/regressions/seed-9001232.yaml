# A stream got under two thirds of its fair share for 6 s, in a deeply congested mesh.
name: "soak-9001232"
seed: 9001232
duration_s: 240
protocol: {k: 1, max_compromised: 2}
network: {clock_skew_ms: 50, congestion_loss: 0.05, wire_loss: 0.002, wire_loss_burst: 1, jitter_ms: 0, duplicate: 0.01, corrupt: 0.002, datagram_bytes: 1472, batch_ms: 10}
traffic:
  pps_per_router: 300
  customers: 5
  zipf: 0.8
  sizes: 200
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r3", to: "r5", pps: 20, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r4", to: "r6", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r2", to: "r0", pps: 20, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 20.972, crash: ["r5"], for_s: 0.191}
  - {at_s: 40.906, partition: ["r3", "r0", "r1", "r2"], for_s: 11.27}
  - {at_s: 144.089, disk_full: ["r6"], for_s: 1.66}
  - {at_s: 72.909, surge: {customer: "c0", factor: 4}, for_s: 0.857}
  - {at_s: 37.559, cut: [["r5", "r4"]], for_s: 4.465}
  - {at_s: 23.534, crash: ["r7"], for_s: 0.054, disk: old}
  - {at_s: 163.893, pause: ["r3"], for_s: 0.817}
  - {at_s: 16.529, pause: ["r0"], for_s: 8.336}
  - {at_s: 134.55, drain: ["r4"], for_s: 2.532}
  - {at_s: 161.447, pardon: ["r6"]}
  - {at_s: 170.886, surge: {customer: "c0", factor: 2}, for_s: 0.03}
  - {at_s: 120.618, pause: ["r0"], for_s: 1.805}
  - {at_s: 170.402, cut: [["r1", "r2"]], for_s: 0.411, one_way: true}
  - {at_s: 138.163, disk_full: ["r6"], for_s: 0.435}
  - {at_s: 109.75, cut: [["r1", "r2"]], for_s: 0.027, one_way: true}
  - {at_s: 113.647, crash: ["r8", "r0", "r1", "r6"], for_s: 1.245, disk: torn}
  - {at_s: 176.838, crash: ["r7"], for_s: 0.814, disk: empty}
  - {at_s: 94.735, crash: ["r3", "r1", "r2"], for_s: 0.221}
  - {at_s: 49.204, crash: ["r6"], for_s: 8.546, disk: torn}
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
  links:
    - {ends: ["r1", "r0"], cost: 2, delay_ms: 12}
    - {ends: ["r2", "r1"], cost: 2, delay_ms: 7}
    - {ends: ["r3", "r2"], cost: 2, delay_ms: 22}
    - {ends: ["r4", "r3"], cost: 3, delay_ms: 29}
    - {ends: ["r5", "r4"], cost: 1, delay_ms: 30}
    - {ends: ["r6", "r5"], cost: 2, delay_ms: 13}
    - {ends: ["r7", "r6"], cost: 2, delay_ms: 14}
    - {ends: ["r8", "r7"], cost: 2, delay_ms: 6}
    - {ends: ["r0", "r8"], cost: 1, delay_ms: 17}
    - {ends: ["r1", "r4"], cost: 1, delay_ms: 17}
    - {ends: ["r1", "r3"], cost: 3, delay_ms: 35}
