# A stream got under two thirds of its fair share for 6 s, in a deeply congested mesh.
name: "soak-3836153108"
seed: 3836153108
duration_s: 240
protocol: {k: 2, max_compromised: 3}
network: {clock_skew_ms: 50, congestion_loss: 0.01, wire_loss: 0.002, wire_loss_burst: 2, jitter_ms: 0, duplicate: 0, corrupt: 0, datagram_bytes: 1472, batch_ms: 10}
traffic:
  pps_per_router: 150
  customers: 20
  zipf: 0.8
  sizes: 64
  new_flows: 0.1
  burstiness: 5
  streams:
    - {name: "s0", customer: "s0", from: "r3", to: "r7", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r1", to: "r2", pps: 20, size: 64, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r7", to: "r6", pps: 20, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 80.252, pause: ["r3"], for_s: 1.28}
  - {at_s: 110.276, cut: [["r4", "r1"]], for_s: 8.99}
  - {at_s: 77.394, crash: ["r0"], for_s: 2.462, disk: empty}
  - {at_s: 116.607, crash: ["r3"], for_s: 14.304, disk: torn}
  - {at_s: 146.826, drain: ["r5"], for_s: 0.065}
  - {at_s: 126.83, cut: [["r5", "r0"]], for_s: 0.372}
  - {at_s: 47.152, impair: {routers: ["r5"], delay_ms: 1500}, for_s: 5.883}
  - {at_s: 71.472, cut: [["r4", "r7"]], for_s: 0.327}
  - {at_s: 4.505, drain: ["r1"], for_s: 6.739}
  - {at_s: 0.604, surge: {customer: "c0", factor: 4}, for_s: 3.208}
  - {at_s: 15.889, drain: ["r5"], for_s: 6.057}
  - {at_s: 59.739, cut: [["r4", "r7"]], for_s: 13.671}
  - {at_s: 177.688, partition: ["r5", "r0", "r2", "r3"], for_s: 12.815}
  - {at_s: 163.799, crash: ["r3"], for_s: 0.404, disk: torn}
  - {at_s: 16.714, pardon: ["r5"]}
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
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 0}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 9}
    - {ends: ["r3", "r0"], cost: 1, delay_ms: 3}
    - {ends: ["r4", "r1"], cost: 1, delay_ms: 8}
    - {ends: ["r5", "r0"], cost: 1, delay_ms: 2}
    - {ends: ["r6", "r3"], cost: 1, delay_ms: 0}
    - {ends: ["r7", "r0"], cost: 1, delay_ms: 2}
    - {ends: ["r8", "r3"], cost: 1, delay_ms: 5}
    - {ends: ["r2", "r6"], cost: 1, delay_ms: 7}
    - {ends: ["r4", "r7"], cost: 1, delay_ms: 2}
    - {ends: ["r5", "r6"], cost: 1, delay_ms: 9}
