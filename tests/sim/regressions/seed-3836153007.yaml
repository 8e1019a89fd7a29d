# A stream got under two thirds of its fair share for 6 s, in a deeply congested mesh.
name: "soak-3836153007"
seed: 3836153007
duration_s: 240
protocol: {k: 2, max_compromised: 2}
network: {clock_skew_ms: 50, congestion_loss: 0.01, wire_loss: 0, wire_loss_burst: 1, jitter_ms: 0, duplicate: 0, corrupt: 0, datagram_bytes: 1472, batch_ms: 20}
traffic:
  pps_per_router: 150
  customers: 20
  zipf: 0
  sizes: 200
  new_flows: 0.1
  burstiness: 3
  streams:
    - {name: "s0", customer: "s0", from: "r3", to: "r5", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r3", to: "r6", pps: 50, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 138.062, pause: ["r2"], for_s: 0.472}
  - {at_s: 162.762, partition: ["r3", "r1", "r4", "r5"], for_s: 0.294}
  - {at_s: 65.606, crash: ["r5"], for_s: 0.34, disk: old}
  - {at_s: 106.722, impair: {routers: ["r3"], capacity_mbps: 0.05}, for_s: 5.717}
  - {at_s: 54.982, cut: [["r3", "r1"]], for_s: 2.581, one_way: true}
  - {at_s: 35.357, clock_step: {routers: ["r3"], by_ms: -10000}, for_s: 0.1}
  - {at_s: 102.944, cut: [["r5", "r0"]], for_s: 13.005}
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
    - {ends: ["r1", "r0"], cost: 27, delay_ms: 1}
    - {ends: ["r2", "r1"], cost: 62, delay_ms: 0}
    - {ends: ["r3", "r2"], cost: 59, delay_ms: 0}
    - {ends: ["r4", "r3"], cost: 44, delay_ms: 0}
    - {ends: ["r5", "r0"], cost: 12, delay_ms: 1}
    - {ends: ["r6", "r5"], cost: 63, delay_ms: 0}
    - {ends: ["r3", "r1"], cost: 11, delay_ms: 1}
    - {ends: ["r0", "r4"], cost: 38, delay_ms: 1}
    - {ends: ["r2", "r5"], cost: 52, delay_ms: 0}
