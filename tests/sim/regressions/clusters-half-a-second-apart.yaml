# Three routers booted half a second off and stayed so, and a sound link was lossy for holding packets up.
name: "soak-3000056"
seed: 3000056
duration_s: 240
protocol: {k: 3, max_compromised: 3, interval_s: 1}
network: {clock_skew_ms: 50, congestion_loss: 0.01, wire_loss: 0.01, wire_loss_burst: 1, jitter_ms: 25, duplicate: 0, corrupt: 0, datagram_bytes: 9000, batch_ms: 10}
traffic:
  pps_per_router: 300
  customers: 5
  zipf: 0.8
  sizes: imix
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r5", to: "r2", pps: 20, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r8", to: "r4", pps: 20, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 33.724, crash: ["r5"], for_s: 14.419}
  - {at_s: 17.859, crash: ["r4", "r0", "r3", "r7", "r10"], for_s: 0.198}
  - {at_s: 31.794, crash: ["r2"], for_s: 2.736, disk: empty}
  - {at_s: 67.963, drain: ["r4"], for_s: 0.136}
  - {at_s: 25.6, pardon: ["r0"]}
  - {at_s: 104.683, clock_step: {routers: ["r2"], by_ms: 3600000}, for_s: 0.105}
  - {at_s: 117.451, drain: ["r8"], for_s: 0.52}
  - {at_s: 119.254, cut: [["r8", "r7"]], for_s: 1.872}
  - {at_s: 122.203, clock_step: {routers: ["r8"], by_ms: 10000}, for_s: 2.916}
  - {at_s: 83.433, impair: {links: [["r0", "r1"]], capacity_mbps: 0.05}, for_s: 6.189}
  - {at_s: 49.29, cut: [["r6", "r7"]], for_s: 10.339, one_way: true}
  - {at_s: 160.238, crash: ["r10"], for_s: 0.5, disk: old}
  - {at_s: 24.518, cut: [["r10", "r0"]], for_s: 2.849, one_way: true}
  - {at_s: 79.094, pause: ["r2"], for_s: 1.877}
  - {at_s: 33.742, cut: [["r5", "r4"]], for_s: 1.062, one_way: true}
  - {at_s: 25.073, pardon: ["r1"]}
  - {at_s: 87.609, clock_step: {routers: ["r6", "r5", "r7"], by_ms: -500}, for_s: 5}
  - {at_s: 87.609, crash: ["r6", "r5", "r7"], for_s: 1.787}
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
    - {ends: ["r1", "r0"], cost: 2, delay_ms: 1}
    - {ends: ["r2", "r1"], cost: 2, delay_ms: 0}
    - {ends: ["r3", "r2"], cost: 2, delay_ms: 0}
    - {ends: ["r4", "r3"], cost: 2, delay_ms: 1}
    - {ends: ["r5", "r4"], cost: 3, delay_ms: 1}
    - {ends: ["r6", "r5"], cost: 3, delay_ms: 0}
    - {ends: ["r7", "r6"], cost: 3, delay_ms: 0}
    - {ends: ["r8", "r7"], cost: 3, delay_ms: 1}
    - {ends: ["r9", "r8"], cost: 3, delay_ms: 1}
    - {ends: ["r10", "r9"], cost: 1, delay_ms: 1}
    - {ends: ["r0", "r10"], cost: 2, delay_ms: 0}
    - {ends: ["r8", "r2"], cost: 1, delay_ms: 0}
