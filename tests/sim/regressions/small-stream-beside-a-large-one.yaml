# A small steady stream got under half, beside a larger one from its ingress that lost almost nothing.
name: "fuzz-252"
seed: 252
duration_s: 80
protocol: {k: 1, max_compromised: 2}
network: {clock_skew_ms: 0, congestion_loss: 0.01, wire_loss: 0, wire_loss_burst: 5, jitter_ms: 10, duplicate: 0, corrupt: 0.002, datagram_bytes: 9000, batch_ms: 5}
traffic:
  pps_per_router: 300
  customers: 20
  zipf: 1.5
  sizes: 64
  new_flows: 1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r4", to: "r1", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r4", to: "r3", pps: 20, size: 64, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r3", to: "r6", pps: 20, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 3.553, attack: {routers: ["r0"], action: delay, rate: 1, customer: "s0", delay_ms: 10000, cover: lie, also: [replay]}}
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
    - {ends: ["r1", "r0"], cost: 78, delay_ms: 5}
    - {ends: ["r2", "r1"], cost: 48, delay_ms: 7}
    - {ends: ["r3", "r2"], cost: 64, delay_ms: 1}
    - {ends: ["r4", "r3"], cost: 84, delay_ms: 9}
    - {ends: ["r5", "r4"], cost: 78, delay_ms: 2}
    - {ends: ["r6", "r5"], cost: 79, delay_ms: 5}
    - {ends: ["r7", "r6"], cost: 79, delay_ms: 5}
    - {ends: ["r0", "r2"], cost: 87, delay_ms: 10}
    - {ends: ["r0", "r3"], cost: 2, delay_ms: 3}
    - {ends: ["r0", "r4"], cost: 65, delay_ms: 2}
    - {ends: ["r0", "r5"], cost: 32, delay_ms: 9}
    - {ends: ["r0", "r6"], cost: 43, delay_ms: 2}
    - {ends: ["r0", "r7"], cost: 38, delay_ms: 10}
    - {ends: ["r6", "r4"], cost: 70, delay_ms: 3}
