# Other customers' packets on a spillway hid that its router dropped all of one's.
name: "fuzz-7006558"
seed: 7006558
duration_s: 80
protocol: {k: 3, max_compromised: 3}
network: {clock_skew_ms: 50, congestion_loss: 0.01, wire_loss: 0.01, wire_loss_burst: 2, jitter_ms: 25, duplicate: 0, corrupt: 0, datagram_bytes: 1472, batch_ms: 20}
traffic:
  pps_per_router: 300
  customers: 1
  zipf: 0
  sizes: 200
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r1", to: "r3", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r1", to: "r3", pps: 20, size: 64, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r1", to: "r3", pps: 50, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 9.263, attack: {routers: ["r0"], action: drop, rate: 1, customer: "s0", cover: congestion, ballast: false}}
  - {at_s: 14.09, crash: ["r0"], for_s: 0.363, disk: old}
  - {at_s: 22.205, drain: ["r2"], for_s: 8.567}
expect: {}
topology:
  routers:
    - {name: "r0"}
    - {name: "r1"}
    - {name: "r2"}
    - {name: "r3"}
  links:
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 8}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 3}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 9}
    - {ends: ["r0", "r2"], cost: 1, delay_ms: 6}
    - {ends: ["r0", "r3"], cost: 1, delay_ms: 4}
