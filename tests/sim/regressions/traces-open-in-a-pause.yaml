# Traces that timed out while a router was paused were held against its neighbour.
name: "fuzz-200497"
seed: 200497
duration_s: 80
protocol: {k: 3, max_compromised: 3}
network: {clock_skew_ms: 50, congestion_loss: 0.01, wire_loss: 0.002, wire_loss_burst: 2, jitter_ms: 25, duplicate: 0, corrupt: 0.002, datagram_bytes: 9000, batch_ms: 10}
traffic:
  pps_per_router: 300
  customers: 20
  zipf: 1.5
  sizes: 64
  new_flows: 1
  burstiness: 5
  streams:
    - {name: "s0", customer: "s0", from: "r2", to: "r0", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r7", to: "r2", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r3", to: "r5", pps: 50, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 9.858, attack: {routers: ["r0"], action: drop, rate: 0.3, cover: silence}}
  - {at_s: 15.71, clock_step: {routers: ["r0"], by_ms: 500}, for_s: 0.345}
  - {at_s: 15.777, pause: ["r4"], for_s: 2.426}
  - {at_s: 12.201, cut: [["r5", "r6"]], for_s: 0.045}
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
  links:
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 4}
    - {ends: ["r2", "r0"], cost: 1, delay_ms: 3}
    - {ends: ["r3", "r1"], cost: 1, delay_ms: 9}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 4}
    - {ends: ["r5", "r2"], cost: 1, delay_ms: 10}
    - {ends: ["r6", "r5"], cost: 1, delay_ms: 3}
    - {ends: ["r7", "r0"], cost: 1, delay_ms: 0}
    - {ends: ["r1", "r7"], cost: 1, delay_ms: 0}
    - {ends: ["r7", "r3"], cost: 1, delay_ms: 7}
