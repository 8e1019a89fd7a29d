# A hub reset one link after another, and kept harming for over 30 s.
name: "fuzz-2312"
seed: 2312
duration_s: 80
protocol: {k: 2, max_compromised: 2}
network: {clock_skew_ms: 50, congestion_loss: 0, wire_loss: 0.01, wire_loss_burst: 2, jitter_ms: 0, duplicate: 0, corrupt: 0, datagram_bytes: 1472, batch_ms: 10}
traffic:
  pps_per_router: 100
  customers: 20
  zipf: 1.5
  sizes: imix
  new_flows: 1
  burstiness: 3
  streams:
    - {name: "s0", customer: "s0", from: "r7", to: "r4", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r9", to: "r10", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r1", to: "r8", pps: 50, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 6.148, attack: {routers: ["r2"], action: replace, rate: 0.02, cover: restart, also: [equivocate]}}
  - {at_s: 20.45, cut: [["r5", "r3"]], for_s: 0.475, one_way: true}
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
    - {ends: ["r1", "r0"], cost: 3, delay_ms: 0}
    - {ends: ["r2", "r0"], cost: 1, delay_ms: 9}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 9}
    - {ends: ["r4", "r2"], cost: 2, delay_ms: 8}
    - {ends: ["r5", "r3"], cost: 3, delay_ms: 0}
    - {ends: ["r6", "r1"], cost: 3, delay_ms: 5}
    - {ends: ["r7", "r2"], cost: 2, delay_ms: 7}
    - {ends: ["r8", "r4"], cost: 2, delay_ms: 4}
    - {ends: ["r9", "r4"], cost: 3, delay_ms: 0}
    - {ends: ["r10", "r8"], cost: 3, delay_ms: 3}
    - {ends: ["r10", "r2"], cost: 1, delay_ms: 2}
    - {ends: ["r2", "r9"], cost: 1, delay_ms: 4}
    - {ends: ["r4", "r10"], cost: 1, delay_ms: 1}
    - {ends: ["r8", "r6"], cost: 2, delay_ms: 0}
    - {ends: ["r6", "r0"], cost: 3, delay_ms: 6}
    - {ends: ["r0", "r7"], cost: 3, delay_ms: 10}
