# Recovery from a fault took a second too long, or lost a few packets late.
name: "soak-2461363991"
seed: 2461363991
duration_s: 240
protocol: {k: 2, max_compromised: 2}
network: {clock_skew_ms: 200, congestion_loss: 0, wire_loss: 0, wire_loss_burst: 5, jitter_ms: 25, duplicate: 0, corrupt: 0.002, datagram_bytes: 9000, batch_ms: 20}
traffic:
  pps_per_router: 30
  customers: 1
  zipf: 1.5
  sizes: 64
  new_flows: 1
  burstiness: 3
  streams:
    - {name: "s0", customer: "s0", from: "r6", to: "r5", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r8", to: "r3", pps: 50, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 59.456, drain: ["r5"], for_s: 1.755}
  - {at_s: 64.46, cut: [["r3", "r2"]], for_s: 2.018}
  - {at_s: 118.099, surge: {customer: "c0", factor: 2}, for_s: 2.521}
  - {at_s: 97.866, crash: ["r6", "r0", "r1", "r2", "r3", "r4", "r5", "r7", "r8", "r9"], for_s: 0.132, disk: old}
  - {at_s: 137.202, impair: {routers: ["r0"], capacity_mbps: 0.05}, for_s: 4.931}
  - {at_s: 149.844, crash: ["r1"], for_s: 2.617, disk: empty}
  - {at_s: 172.695, crash: ["r8"], for_s: 2.026, disk: old}
  - {at_s: 18.607, disk_full: ["r8"], for_s: 0.411}
  - {at_s: 176.605, cut: [["r4", "r3"]], for_s: 0.396}
  - {at_s: 135.435, clock_step: {routers: ["r1"], by_ms: 10000}, for_s: 12.045}
  - {at_s: 128.95, surge: {customer: "c0", factor: 4}, for_s: 6.4}
  - {at_s: 147.635, crash: ["r4"], for_s: 0.086, disk: empty}
  - {at_s: 148.401, pause: ["r9"], for_s: 0.384}
  - {at_s: 108.36, crash: ["r7"], for_s: 0.052}
  - {at_s: 144.091, crash: ["r1"], for_s: 0.018, disk: empty}
  - {at_s: 66.8, cut: [["r6", "r0"]], for_s: 0.277, one_way: true}
  - {at_s: 116.325, clock_step: {routers: ["r4"], by_ms: -3600000}, for_s: 0.277}
  - {at_s: 120.242, impair: {routers: ["r1"], delay_ms: 150}, for_s: 0.443}
  - {at_s: 103.63, impair: {links: [["r7", "r8"]], wire_loss: 0.1}, for_s: 1.442}
  - {at_s: 36.936, pause: ["r9"], for_s: 0.198}
  - {at_s: 30.239, pause: ["r7"], for_s: 0.177}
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
  links:
    - {ends: ["r1", "r0"], cost: 11, delay_ms: 2}
    - {ends: ["r2", "r1"], cost: 35, delay_ms: 5}
    - {ends: ["r3", "r2"], cost: 5, delay_ms: 5}
    - {ends: ["r4", "r3"], cost: 49, delay_ms: 6}
    - {ends: ["r5", "r4"], cost: 22, delay_ms: 10}
    - {ends: ["r6", "r5"], cost: 94, delay_ms: 9}
    - {ends: ["r7", "r6"], cost: 62, delay_ms: 9}
    - {ends: ["r8", "r7"], cost: 13, delay_ms: 2}
    - {ends: ["r9", "r8"], cost: 88, delay_ms: 2}
    - {ends: ["r0", "r2"], cost: 18, delay_ms: 1}
    - {ends: ["r0", "r3"], cost: 30, delay_ms: 9}
    - {ends: ["r0", "r4"], cost: 56, delay_ms: 3}
    - {ends: ["r0", "r5"], cost: 74, delay_ms: 8}
    - {ends: ["r0", "r6"], cost: 12, delay_ms: 10}
    - {ends: ["r0", "r7"], cost: 51, delay_ms: 8}
    - {ends: ["r0", "r8"], cost: 80, delay_ms: 3}
    - {ends: ["r0", "r9"], cost: 42, delay_ms: 1}
    - {ends: ["r2", "r4"], cost: 34, delay_ms: 10}
