# Honest failures barred the only roomy way.
name: "soak-9000016"
seed: 9000016
duration_s: 240
protocol: {k: 1, max_compromised: 2}
network: {clock_skew_ms: 0, congestion_loss: 0.01, wire_loss: 0, wire_loss_burst: 2, jitter_ms: 0, duplicate: 0, corrupt: 0, datagram_bytes: 9000, batch_ms: 10}
traffic:
  pps_per_router: 300
  customers: 5
  zipf: 1.5
  sizes: 64
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r0", to: "r2", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r3", to: "r1", pps: 20, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 119.741, clock_step: {routers: ["r1"], by_ms: -3600000}, for_s: 3.312}
  - {at_s: 69.965, disk_full: ["r0"], for_s: 10.967}
  - {at_s: 116.466, surge: {customer: "c0", factor: 2}, for_s: 1.74}
  - {at_s: 65.464, pause: ["r0"], for_s: 5.479}
  - {at_s: 176.447, drain: ["r1"], for_s: 0.279}
  - {at_s: 132.861, pause: ["r0"], for_s: 1.915}
  - {at_s: 87.118, drain: ["r3"], for_s: 0.461}
  - {at_s: 121.756, crash: ["r2"], for_s: 0.513}
  - {at_s: 127.826, crash: ["r2"], for_s: 1.054}
  - {at_s: 41.021, crash: ["r2", "r0", "r1", "r3"], for_s: 1.513}
  - {at_s: 103.663, pause: ["r1"], for_s: 0.494}
  - {at_s: 172.741, crash: ["r2", "r1"], for_s: 11.352}
  - {at_s: 144.812, cut: [["r2", "r1"]], for_s: 0.182}
  - {at_s: 62.215, clock_step: {routers: ["r0"], by_ms: -3600000}, for_s: 2.272}
  - {at_s: 55.574, impair: {links: [["r0", "r3"]], delay_ms: 150}, for_s: 13.036}
  - {at_s: 65.386, surge: {customer: "c0", factor: 4}, for_s: 0.442}
  - {at_s: 127.23, cut: [["r0", "r1"]], for_s: 0.803, one_way: true}
  - {at_s: 141.998, pause: ["r2"], for_s: 9.584}
  - {at_s: 122.726, crash: ["r1"], for_s: 0.094, disk: empty}
  - {at_s: 17.247, disk_full: ["r3"], for_s: 7.434}
  - {at_s: 107.658, cut: [["r1", "r3"]], for_s: 1.247}
  - {at_s: 26.919, pause: ["r1"], for_s: 0.33}
expect: {}
topology:
  routers:
    - {name: "r0"}
    - {name: "r1"}
    - {name: "r2"}
    - {name: "r3"}
  links:
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 18}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 17}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 23}
    - {ends: ["r0", "r3"], cost: 1, delay_ms: 36}
    - {ends: ["r1", "r3"], cost: 1, delay_ms: 26}
