# A link that was the only way sat out a hold-down of 6 s.
name: "soak-3000143"
seed: 3000143
duration_s: 240
protocol: {k: 2, max_compromised: 3, interval_s: 1}
network: {clock_skew_ms: 50, congestion_loss: 0.01, wire_loss: 0.002, wire_loss_burst: 1, jitter_ms: 0, duplicate: 0.01, corrupt: 0.002, datagram_bytes: 1472, batch_ms: 10}
traffic:
  pps_per_router: 300
  customers: 5
  zipf: 0
  sizes: imix
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r1", to: "r7", pps: 20, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r5", to: "r1", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r1", to: "r4", pps: 50, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 13.859, drain: ["r5"], for_s: 3.305}
  - {at_s: 1.193, cut: [["r2", "r0"]], for_s: 2.626, one_way: true}
  - {at_s: 51.105, partition: ["r3", "r1"], for_s: 1.062}
  - {at_s: 57.864, surge: {customer: "c0", factor: 2}, for_s: 1.456}
  - {at_s: 84.342, partition: ["r0", "r2", "r5", "r7"], for_s: 0.985}
  - {at_s: 7.27, crash: ["r7"], for_s: 0.104}
  - {at_s: 60.57, surge: {customer: "c0", factor: 2}, for_s: 0.037}
  - {at_s: 139.39, drain: ["r0"], for_s: 9.971}
  - {at_s: 49.592, crash: ["r2", "r0", "r5", "r6"], for_s: 0.294, disk: torn}
  - {at_s: 149.15, partition: ["r0", "r2", "r4", "r5", "r7"], for_s: 3.985}
  - {at_s: 79.307, pause: ["r3"], for_s: 1.909}
  - {at_s: 89.398, crash: ["r2", "r0"], for_s: 8.164}
  - {at_s: 121.102, cut: [["r0", "r5"]], for_s: 0.071}
  - {at_s: 33.156, partition: ["r0", "r4"], for_s: 14.316}
  - {at_s: 62.091, pause: ["r4"], for_s: 0.206}
  - {at_s: 119.134, pause: ["r1"], for_s: 0.34}
  - {at_s: 30.68, cut: [["r1", "r0"]], for_s: 0.494, one_way: true}
  - {at_s: 151.062, partition: ["r4", "r0", "r1", "r2", "r3", "r7"], for_s: 0.073}
  - {at_s: 58.413, cut: [["r6", "r0"]], for_s: 14.164}
  - {at_s: 13.891, crash: ["r2"], for_s: 0.036}
  - {at_s: 50.799, pardon: ["r5"]}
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
  links:
    - {ends: ["r1", "r0"], cost: 2, delay_ms: 4}
    - {ends: ["r2", "r0"], cost: 2, delay_ms: 4}
    - {ends: ["r3", "r2"], cost: 3, delay_ms: 2}
    - {ends: ["r4", "r0"], cost: 3, delay_ms: 1}
    - {ends: ["r5", "r0"], cost: 2, delay_ms: 3}
    - {ends: ["r6", "r0"], cost: 1, delay_ms: 0}
    - {ends: ["r7", "r5"], cost: 2, delay_ms: 5}
