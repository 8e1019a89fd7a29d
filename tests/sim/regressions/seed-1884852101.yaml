# A stream got under two thirds of its fair share for 6 s, in a deeply congested mesh.
name: "soak-1884852101"
seed: 1884852101
duration_s: 240
protocol: {k: 2, max_compromised: 3, interval_s: 1}
network: {clock_skew_ms: 200, congestion_loss: 0.05, wire_loss: 0.01, wire_loss_burst: 1, jitter_ms: 0, duplicate: 0.01, corrupt: 0, datagram_bytes: 9000, batch_ms: 10}
traffic:
  pps_per_router: 150
  customers: 1
  zipf: 0.8
  sizes: 64
  new_flows: 1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r1", to: "r5", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r8", to: "r5", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r1", to: "r7", pps: 50, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 30.912, pause: ["r0"], for_s: 0.532}
  - {at_s: 95.851, surge: {customer: "c0", factor: 4}, for_s: 0.488}
  - {at_s: 106.946, cut: [["r0", "r8"]], for_s: 13.546}
  - {at_s: 95.337, crash: ["r0"], for_s: 0.101, disk: old}
  - {at_s: 72.507, pardon: ["r4"]}
  - {at_s: 124.26, cut: [["r4", "r1"]], for_s: 9.862}
  - {at_s: 120.726, pause: ["r0"], for_s: 0.589}
  - {at_s: 17.894, crash: ["r7", "r0"], for_s: 1.995}
  - {at_s: 21.842, pause: ["r6"], for_s: 2.322}
  - {at_s: 87.544, crash: ["r6", "r0", "r7"], for_s: 0.252, disk: old}
  - {at_s: 16.772, disk_full: ["r2"], for_s: 1.603}
  - {at_s: 135.093, partition: ["r4", "r0", "r1", "r3"], for_s: 0.727}
  - {at_s: 160.925, impair: {links: [["r3", "r4"]], wire_loss: 0.6}, for_s: 2.84}
  - {at_s: 70.483, impair: {links: [["r6", "r7"]], delay_ms: 150}, for_s: 0.497}
  - {at_s: 4.382, crash: ["r3"], for_s: 2.81, disk: old}
  - {at_s: 173.708, pause: ["r0"], for_s: 0.46}
  - {at_s: 178.996, disk_full: ["r1"], for_s: 0.347}
  - {at_s: 174.005, pause: ["r1"], for_s: 1.394}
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
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 10}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 1}
    - {ends: ["r3", "r2"], cost: 3, delay_ms: 2}
    - {ends: ["r4", "r3"], cost: 3, delay_ms: 8}
    - {ends: ["r5", "r4"], cost: 1, delay_ms: 0}
    - {ends: ["r6", "r5"], cost: 2, delay_ms: 7}
    - {ends: ["r7", "r6"], cost: 3, delay_ms: 10}
    - {ends: ["r8", "r7"], cost: 1, delay_ms: 5}
    - {ends: ["r0", "r8"], cost: 1, delay_ms: 0}
    - {ends: ["r4", "r1"], cost: 3, delay_ms: 9}
    - {ends: ["r0", "r5"], cost: 3, delay_ms: 2}
