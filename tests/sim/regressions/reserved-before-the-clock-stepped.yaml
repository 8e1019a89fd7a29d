# A router stepped 30 s back, and sent reserved packets on a request that the next one took to be from the future.
name: "soak-5720527"
seed: 5720527
duration_s: 240
protocol: {k: 2, max_compromised: 3, interval_s: 5}
network: {clock_skew_ms: 50, congestion_loss: 0.05, wire_loss: 0.01, wire_loss_burst: 2, jitter_ms: 0, duplicate: 0, corrupt: 0, datagram_bytes: 9000, batch_ms: 10}
traffic:
  pps_per_router: 150
  customers: 5
  zipf: 1.5
  sizes: 200
  new_flows: 0.05
  burstiness: 5
  streams:
    - {name: "s0", customer: "s0", from: "r2", to: "r0", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r3", to: "r4", pps: 20, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 104.537, pause: ["r4"], for_s: 1.283}
  - {at_s: 98.1, cut: [["r0", "r1"]], for_s: 0.161}
  - {at_s: 166.116, disk_full: ["r2"], for_s: 10.468}
  - {at_s: 81.869, clock_step: {routers: ["r4"], by_ms: -3600000}, for_s: 8.593}
  - {at_s: 14.235, disk_full: ["r0"], for_s: 3.006}
  - {at_s: 15.852, crash: ["r4"], for_s: 0.497, disk: old}
  - {at_s: 171.467, cut: [["r2", "r1"]], for_s: 14.143, one_way: true}
  - {at_s: 25.157, clock_step: {routers: ["r3", "r2", "r4"], by_ms: -500}, for_s: 5}
  - {at_s: 25.157, crash: ["r3", "r0", "r1", "r2", "r4"], for_s: 2.201}
  - {at_s: 162.275, clock_step: {routers: ["r1", "r0", "r2"], by_ms: -30000}, for_s: 5}
  - {at_s: 162.275, crash: ["r1", "r0", "r2"], for_s: 0.822}
expect: {}
topology:
  routers:
    - {name: "r0"}
    - {name: "r1"}
    - {name: "r2"}
    - {name: "r3"}
    - {name: "r4"}
  links:
    - {ends: ["r1", "r0"], cost: 2, delay_ms: 5}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 5}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 1}
    - {ends: ["r4", "r3"], cost: 3, delay_ms: 8}
    - {ends: ["r0", "r2"], cost: 3, delay_ms: 7}
    - {ends: ["r0", "r3"], cost: 3, delay_ms: 7}
    - {ends: ["r0", "r4"], cost: 2, delay_ms: 0}
