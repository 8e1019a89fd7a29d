# Three routers stepped to a delay of 1.5 s, and were then a majority among their own neighbours for ever.
name: "soak-3338650833"
seed: 3338650833
duration_s: 240
protocol: {k: 3, max_compromised: 3}
network: {clock_skew_ms: 50, congestion_loss: 0.05, wire_loss: 0.01, wire_loss_burst: 1, jitter_ms: 10, duplicate: 0, corrupt: 0.002, datagram_bytes: 9000, batch_ms: 10}
traffic:
  pps_per_router: 150
  customers: 5
  zipf: 0.8
  sizes: imix
  new_flows: 0.1
  burstiness: 5
  streams:
    - {name: "s0", customer: "s0", from: "r0", to: "r8", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r3", to: "r6", pps: 50, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 86.893, drain: ["r5"], for_s: 0.352}
  - {at_s: 154.495, crash: ["r0"], for_s: 0.515, disk: old}
  - {at_s: 4.333, surge: {customer: "c0", factor: 2}, for_s: 0.12}
  - {at_s: 121.131, pardon: ["r0"]}
  - {at_s: 69.201, partition: ["r2", "r3", "r6", "r7", "r10"], for_s: 0.19}
  - {at_s: 48.767, impair: {routers: ["r7"], delay_ms: 1500}, for_s: 12.021}
  - {at_s: 123.283, cut: [["r7", "r3"]], for_s: 11.583, one_way: true}
  - {at_s: 20.893, pause: ["r1"], for_s: 14.448}
  - {at_s: 19.854, pardon: ["r2"]}
  - {at_s: 65.587, clock_step: {routers: ["r2"], by_ms: -3600000}, for_s: 2.691}
  - {at_s: 173.271, pause: ["r10"], for_s: 2.693}
  - {at_s: 83.305, pause: ["r8"], for_s: 0.345}
  - {at_s: 75.753, cut: [["r9", "r7"]], for_s: 2.94}
  - {at_s: 92.004, crash: ["r3"], for_s: 0.183, disk: old}
  - {at_s: 25.235, cut: [["r0", "r1"]], for_s: 1.009}
  - {at_s: 37.838, surge: {customer: "c0", factor: 4}, for_s: 0.25}
  - {at_s: 12.039, pause: ["r8"], for_s: 13.423}
  - {at_s: 129.32, crash: ["r10"], for_s: 2.556, disk: torn}
  - {at_s: 37.134, cut: [["r4", "r6"]], for_s: 0.423}
  - {at_s: 86.88, pause: ["r5"], for_s: 4.816}
  - {at_s: 158.029, partition: ["r2", "r0", "r1", "r3", "r7", "r10"], for_s: 2.549}
  - {at_s: 109.392, crash: ["r2"], for_s: 0.265, disk: empty}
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
    - {ends: ["r1", "r0"], cost: 85, delay_ms: 9}
    - {ends: ["r2", "r1"], cost: 87, delay_ms: 40}
    - {ends: ["r3", "r1"], cost: 7, delay_ms: 35}
    - {ends: ["r4", "r1"], cost: 76, delay_ms: 18}
    - {ends: ["r5", "r1"], cost: 28, delay_ms: 35}
    - {ends: ["r6", "r4"], cost: 56, delay_ms: 39}
    - {ends: ["r7", "r6"], cost: 98, delay_ms: 25}
    - {ends: ["r8", "r7"], cost: 23, delay_ms: 6}
    - {ends: ["r9", "r7"], cost: 64, delay_ms: 1}
    - {ends: ["r10", "r1"], cost: 21, delay_ms: 26}
    - {ends: ["r3", "r7"], cost: 88, delay_ms: 40}
