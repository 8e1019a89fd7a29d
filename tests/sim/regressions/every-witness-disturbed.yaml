# The attacker is the only way to one router, and faults touched both the others, who did exclude it.
name: "fuzz-209107"
seed: 209107
duration_s: 80
protocol: {k: 3, max_compromised: 4}
network: {clock_skew_ms: 50, congestion_loss: 0.01, wire_loss: 0, wire_loss_burst: 1, jitter_ms: 25, duplicate: 0, corrupt: 0, datagram_bytes: 9000, batch_ms: 10}
traffic:
  pps_per_router: 150
  customers: 1
  zipf: 0.8
  sizes: 64
  new_flows: 1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r1", to: "r3", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r3", to: "r2", pps: 20, size: 64, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r3", to: "r2", pps: 20, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 0.084, attack: {routers: ["r0"], action: drop, rate: 1, customer: "s0", cover: silence}}
  - {at_s: 19.568, impair: {links: [["r0", "r2"]], capacity_mbps: 0.05}, for_s: 2.593}
  - {at_s: 0.898, partition: ["r0", "r2"], for_s: 0.039, one_way: true}
  - {at_s: 17.564, crash: ["r2"], for_s: 0.027, disk: torn}
  - {at_s: 16.979, clock_step: {routers: ["r3"], by_ms: -500}, for_s: 2.339}
  - {at_s: 20.959, cut: [["r2", "r1"]], for_s: 0.484}
expect: {}
topology:
  routers:
    - {name: "r0"}
    - {name: "r1"}
    - {name: "r2"}
    - {name: "r3"}
  links:
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 8}
    - {ends: ["r2", "r0"], cost: 3, delay_ms: 1}
    - {ends: ["r3", "r0"], cost: 2, delay_ms: 3}
    - {ends: ["r2", "r1"], cost: 3, delay_ms: 6}
