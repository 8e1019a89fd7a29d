# Five routers booted 30 s behind, the rest followed them, and sealed the same epochs again with another set.
name: "soak-2000647"
seed: 2000647
duration_s: 240
protocol: {k: 1, max_compromised: 1}
network: {clock_skew_ms: 0, congestion_loss: 0.01, wire_loss: 0.01, wire_loss_burst: 5, jitter_ms: 25, duplicate: 0.01, corrupt: 0, datagram_bytes: 1472, batch_ms: 10}
traffic:
  pps_per_router: 300
  customers: 20
  zipf: 0
  sizes: 200
  new_flows: 0.1
  burstiness: 3
  streams:
    - {name: "s0", customer: "s0", from: "r8", to: "r3", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r7", to: "r0", pps: 50, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 29.39, pause: ["r0"], for_s: 0.493}
  - {at_s: 148.092, impair: {links: [["r2", "r4"]], wire_loss: 0.1}, for_s: 12.297}
  - {at_s: 122.077, crash: ["r0"], for_s: 0.116, disk: empty}
  - {at_s: 154.755, cut: [["r2", "r1"]], for_s: 0.212, one_way: true}
  - {at_s: 66.644, cut: [["r2", "r0"]], for_s: 3.994}
  - {at_s: 91.977, disk_full: ["r5"], for_s: 5.706}
  - {at_s: 171.372, disk_full: ["r9"], for_s: 0.121}
  - {at_s: 108.495, impair: {routers: ["r3"], wire_loss: 0.6}, for_s: 2.858}
  - {at_s: 79.865, impair: {links: [["r9", "r11"]], wire_loss: 0.1}, for_s: 2.131}
  - {at_s: 60.463, pause: ["r11"], for_s: 0.086}
  - {at_s: 171.17, cut: [["r11", "r9"]], for_s: 1.941, one_way: true}
  - {at_s: 73.488, disk_full: ["r9"], for_s: 11.989}
  - {at_s: 15.705, crash: ["r5"], for_s: 0.395, disk: old}
  - {at_s: 116.029, pause: ["r7"], for_s: 11.461}
  - {at_s: 68.893, crash: ["r8", "r0", "r1", "r2", "r3", "r4", "r5", "r6", "r7", "r9", "r10", "r11"], for_s: 1.396, disk: empty}
  - {at_s: 153.594, surge: {customer: "c0", factor: 2}, for_s: 0.444}
  - {at_s: 131.107, cut: [["r2", "r3"]], for_s: 0.487}
  - {at_s: 150.319, impair: {links: [["r2", "r0"]], wire_loss: 0.6}, for_s: 12.717}
  - {at_s: 9.804, impair: {links: [["r3", "r4"]], delay_ms: 1500}, for_s: 4.074}
  - {at_s: 46.451, clock_step: {routers: ["r9"], by_ms: -500}, for_s: 0.15}
  - {at_s: 173.56, clock_step: {routers: ["r4", "r0", "r8", "r2", "r3"], by_ms: -30000}, for_s: 5}
  - {at_s: 173.56, crash: ["r4", "r0", "r8", "r2", "r3"], for_s: 2.63}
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
    - {name: "r11"}
  links:
    - {ends: ["r1", "r0"], cost: 3, delay_ms: 3}
    - {ends: ["r2", "r1"], cost: 3, delay_ms: 9}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 7}
    - {ends: ["r4", "r0"], cost: 1, delay_ms: 1}
    - {ends: ["r5", "r3"], cost: 2, delay_ms: 8}
    - {ends: ["r6", "r4"], cost: 2, delay_ms: 4}
    - {ends: ["r7", "r1"], cost: 2, delay_ms: 10}
    - {ends: ["r8", "r4"], cost: 1, delay_ms: 9}
    - {ends: ["r9", "r8"], cost: 3, delay_ms: 6}
    - {ends: ["r10", "r3"], cost: 3, delay_ms: 9}
    - {ends: ["r11", "r9"], cost: 2, delay_ms: 2}
    - {ends: ["r4", "r2"], cost: 1, delay_ms: 5}
    - {ends: ["r3", "r4"], cost: 3, delay_ms: 7}
    - {ends: ["r2", "r0"], cost: 2, delay_ms: 5}
