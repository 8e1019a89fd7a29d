# No attacker. Routers restart with stepped clocks while a link is cut one way.
name: loss-with-no-fault
seed: 812929823
duration_s: 240
protocol: {k: 1, max_compromised: 1}
network: {clock_skew_ms: 200, congestion_loss: 0, wire_loss: 0.01, wire_loss_burst: 2, jitter_ms: 25, duplicate: 0, corrupt: 0, datagram_bytes: 9000, batch_ms: 20}
traffic:
  pps_per_router: 5
  customers: 1
  zipf: 1.5
  sizes: 200
  new_flows: 0.05
  burstiness: 5
  streams:
    - {name: "s0", customer: "s0", from: "r3", to: "r0", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r3", to: "r1", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r0", to: "r2", pps: 50, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 144.796, cut: [["r0", "r3"]], for_s: 2.102, one_way: true}
  - {at_s: 61.593, impair: {links: [["r2", "r3"]], delay_ms: 150}, for_s: 14.071}
  - {at_s: 112.952, disk_full: ["r3"], for_s: 0.187}
  - {at_s: 134.641, impair: {routers: ["r2"], capacity_mbps: 0.05}, for_s: 0.126}
  - {at_s: 47.334, crash: ["r1", "r0"], for_s: 0.159, disk: empty}
  - {at_s: 94, pause: ["r0"], for_s: 0.472}
  - {at_s: 121.244, cut: [["r2", "r1"]], for_s: 12.433, one_way: true}
  - {at_s: 13.274, surge: {customer: "c0", factor: 2}, for_s: 1.068}
  - {at_s: 155.385, disk_full: ["r3"], for_s: 0.189}
  - {at_s: 184.562, pause: ["r1"], for_s: 0.64}
  - {at_s: 114.395, clock_step: {routers: ["r3", "r2", "r0"], by_ms: -30000}, for_s: 5}
  - {at_s: 114.395, crash: ["r3", "r2", "r0"], for_s: 0.084}
  - {at_s: 125.966, clock_step: {routers: ["r2", "r3"], by_ms: 1000}, for_s: 5}
  - {at_s: 125.966, crash: ["r2", "r3"], for_s: 0.931}
  - {at_s: 1, pause: ["r0"], for_s: 0.868}
  - {at_s: 51, pause: ["r1"], for_s: 0.667}
  - {at_s: 101, pause: ["r2"], for_s: 1.202}
  - {at_s: 151, pause: ["r3"], for_s: 0.959}
expect: {}
topology:
  routers:
    - {name: "r0"}
    - {name: "r1"}
    - {name: "r2"}
    - {name: "r3"}
  links:
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 0}
    - {ends: ["r2", "r1"], cost: 3, delay_ms: 0}
    - {ends: ["r3", "r2"], cost: 3, delay_ms: 1}
    - {ends: ["r0", "r3"], cost: 1, delay_ms: 1}
