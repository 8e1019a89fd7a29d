# A router called a link unstable that it had itself closed to step its clock.
name: "soak-401364"
seed: 401364
duration_s: 240
protocol: {k: 3, max_compromised: 3, interval_s: 1}
network: {clock_skew_ms: 50, congestion_loss: 0, wire_loss: 0, wire_loss_burst: 5, jitter_ms: 10, duplicate: 0, corrupt: 0.002, datagram_bytes: 1472, batch_ms: 10}
traffic:
  pps_per_router: 5
  customers: 5
  zipf: 1.5
  sizes: 200
  new_flows: 0.05
  burstiness: 3
  streams:
    - {name: "s0", customer: "s0", from: "r4", to: "r0", pps: 20, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s0", from: "r0", to: "r3", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r0", to: "r3", pps: 20, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 8.88, cut: [["r5", "r0"]], for_s: 6.488}
  - {at_s: 141.644, disk_full: ["r2"], for_s: 10.019}
  - {at_s: 170.284, clock_step: {routers: ["r5", "r4", "r0", "r1"], by_ms: -30000}, for_s: 5}
  - {at_s: 170.284, crash: ["r5", "r4", "r0", "r1"], for_s: 1.46}
expect: {}
topology:
  routers:
    - {name: "r0"}
    - {name: "r1"}
    - {name: "r2"}
    - {name: "r3"}
    - {name: "r4"}
    - {name: "r5"}
  links:
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 14}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 17}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 22}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 18}
    - {ends: ["r5", "r4"], cost: 1, delay_ms: 37}
    - {ends: ["r0", "r5"], cost: 1, delay_ms: 33}
    - {ends: ["r5", "r1"], cost: 1, delay_ms: 26}
    - {ends: ["r4", "r1"], cost: 1, delay_ms: 12}
    - {ends: ["r4", "r2"], cost: 1, delay_ms: 2}
