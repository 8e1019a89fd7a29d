# A greeting from before a step named the old boot id, so that two neighbours could not compare statements ever after.
name: "soak-6001467"
seed: 6001467
duration_s: 240
protocol: {k: 1, max_compromised: 2}
network: {clock_skew_ms: 50, congestion_loss: 0, wire_loss: 0.002, wire_loss_burst: 2, jitter_ms: 25, duplicate: 0, corrupt: 0, datagram_bytes: 1472, batch_ms: 10}
traffic:
  pps_per_router: 100
  customers: 20
  zipf: 0.8
  sizes: 64
  new_flows: 1
  burstiness: 3
  streams:
    - {name: "s0", customer: "s0", from: "r5", to: "r0", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r7", to: "r3", pps: 20, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 87.663, pause: ["r3"], for_s: 1.739}
  - {at_s: 179.523, partition: ["r5", "r4", "r6", "r7", "r8", "r9"], for_s: 2.341}
  - {at_s: 77.101, crash: ["r7", "r0", "r5"], for_s: 1.516}
  - {at_s: 88.829, impair: {links: [["r5", "r1"]], capacity_mbps: 0.05}, for_s: 12.311}
  - {at_s: 46.086, cut: [["r6", "r7"]], for_s: 0.831, one_way: true}
  - {at_s: 50.679, clock_step: {routers: ["r3", "r2", "r8", "r9"], by_ms: -30000}, for_s: 5}
  - {at_s: 50.679, crash: ["r3", "r2", "r8", "r9"], for_s: 0.594}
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
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 0}
    - {ends: ["r2", "r1"], cost: 2, delay_ms: 0}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 1}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 1}
    - {ends: ["r5", "r4"], cost: 1, delay_ms: 0}
    - {ends: ["r6", "r5"], cost: 3, delay_ms: 0}
    - {ends: ["r7", "r6"], cost: 1, delay_ms: 0}
    - {ends: ["r8", "r7"], cost: 3, delay_ms: 0}
    - {ends: ["r9", "r8"], cost: 1, delay_ms: 1}
    - {ends: ["r0", "r9"], cost: 2, delay_ms: 0}
    - {ends: ["r2", "r8"], cost: 1, delay_ms: 0}
    - {ends: ["r2", "r9"], cost: 2, delay_ms: 1}
    - {ends: ["r1", "r5"], cost: 2, delay_ms: 0}
    - {ends: ["r7", "r4"], cost: 1, delay_ms: 1}
    - {ends: ["r8", "r1"], cost: 1, delay_ms: 0}
    - {ends: ["r3", "r8"], cost: 2, delay_ms: 1}
    - {ends: ["r3", "r9"], cost: 2, delay_ms: 1}
