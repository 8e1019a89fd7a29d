# lasting harm is excluded: r8 harmed traffic from r1 to r6 for 30 s from 28.48 s, with another way at hand
name: "fuzz-91003314"
seed: 91003314
duration_s: 80
protocol: {k: 1, max_compromised: 2}
network: {clock_skew_ms: 200, congestion_loss: 0, wire_loss: 0.01, wire_loss_burst: 5, jitter_ms: 0, duplicate: 0, corrupt: 0.002, datagram_bytes: 9000, batch_ms: 10}
traffic:
  pps_per_router: 30
  customers: 5
  zipf: 0
  sizes: imix
  new_flows: 0
  burstiness: 3
  streams:
    - {name: "s0", customer: "s0", from: "r1", to: "r3", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s0", from: "r9", to: "r4", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r7", to: "r9", pps: 50, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 3.92, attack: {routers: ["r8"], action: delay, rate: 1, delay_ms: 400, cover: congestion, declare: true, also: [replay]}}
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
    - {ends: ["r1", "r0"], cost: 2, delay_ms: 0, capacity_mbps: 4}
    - {ends: ["r2", "r1"], cost: 3, delay_ms: 0, capacity_mbps: 1}
    - {ends: ["r3", "r2"], cost: 3, delay_ms: 1, capacity_mbps: 1}
    - {ends: ["r4", "r3"], cost: 2, delay_ms: 1, capacity_mbps: 2}
    - {ends: ["r5", "r4"], cost: 3, delay_ms: 1, capacity_mbps: 1}
    - {ends: ["r6", "r5"], cost: 3, delay_ms: 1}
    - {ends: ["r7", "r6"], cost: 1, delay_ms: 0, capacity_mbps: 1}
    - {ends: ["r8", "r7"], cost: 1, delay_ms: 0, capacity_mbps: 2}
    - {ends: ["r9", "r8"], cost: 3, delay_ms: 1, capacity_mbps: 4}
    - {ends: ["r0", "r9"], cost: 3, delay_ms: 1, capacity_mbps: 2}
