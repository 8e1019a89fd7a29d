# A stream got under two thirds of its fair share for 6 s, in a deeply congested mesh.
name: "fuzz-7012271"
seed: 7012271
duration_s: 80
protocol: {k: 2, max_compromised: 2}
network: {clock_skew_ms: 0, congestion_loss: 0.05, wire_loss: 0, wire_loss_burst: 5, jitter_ms: 10, duplicate: 0.01, corrupt: 0, datagram_bytes: 9000, batch_ms: 10}
traffic:
  pps_per_router: 300
  customers: 20
  zipf: 0.8
  sizes: 64
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r4", to: "r0", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r4", to: "r2", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r7", to: "r2", pps: 50, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 3.739, attack: {routers: ["r10"], action: replace, rate: 0.02, cover: silence}}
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
    - {ends: ["r1", "r0"], cost: 49, delay_ms: 6}
    - {ends: ["r2", "r1"], cost: 51, delay_ms: 8}
    - {ends: ["r3", "r2"], cost: 13, delay_ms: 2}
    - {ends: ["r4", "r3"], cost: 3, delay_ms: 1}
    - {ends: ["r5", "r4"], cost: 61, delay_ms: 1}
    - {ends: ["r6", "r5"], cost: 10, delay_ms: 4}
    - {ends: ["r7", "r6"], cost: 28, delay_ms: 6}
    - {ends: ["r8", "r7"], cost: 11, delay_ms: 0}
    - {ends: ["r9", "r8"], cost: 94, delay_ms: 1}
    - {ends: ["r10", "r9"], cost: 41, delay_ms: 8}
    - {ends: ["r0", "r2"], cost: 53, delay_ms: 10}
    - {ends: ["r0", "r3"], cost: 92, delay_ms: 6}
    - {ends: ["r0", "r4"], cost: 83, delay_ms: 7}
    - {ends: ["r0", "r5"], cost: 51, delay_ms: 1}
    - {ends: ["r0", "r6"], cost: 98, delay_ms: 4}
    - {ends: ["r0", "r7"], cost: 82, delay_ms: 5}
    - {ends: ["r0", "r8"], cost: 66, delay_ms: 2}
    - {ends: ["r0", "r9"], cost: 99, delay_ms: 6}
    - {ends: ["r0", "r10"], cost: 21, delay_ms: 5}
    - {ends: ["r10", "r7"], cost: 19, delay_ms: 10}
