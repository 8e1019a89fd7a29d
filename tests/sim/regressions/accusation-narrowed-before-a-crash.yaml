# The checker took an accusation that a shorter one had replaced for one that a crash had lost.
name: "fuzz-100836"
seed: 100836
duration_s: 80
protocol: {k: 3, max_compromised: 3}
network: {clock_skew_ms: 50, congestion_loss: 0, wire_loss: 0, wire_loss_burst: 1, jitter_ms: 25, duplicate: 0.01, corrupt: 0, datagram_bytes: 9000, batch_ms: 5}
traffic:
  pps_per_router: 0
  customers: 1
  zipf: 0
  sizes: imix
  new_flows: 0
  burstiness: 5
  streams:
    - {name: "s0", customer: "s0", from: "r2", to: "r4", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r5", to: "r2", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r6", to: "r3", pps: 20, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 11.919, attack: {routers: ["r4"], action: replace, rate: 0.05, cover: wire, also: [frame, equivocate]}}
  - {at_s: 24.302, crash: ["r0", "r6"], for_s: 12.72}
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
  links:
    - {ends: ["r1", "r0"], cost: 49, delay_ms: 1}
    - {ends: ["r2", "r0"], cost: 11, delay_ms: 5}
    - {ends: ["r3", "r0"], cost: 66, delay_ms: 2}
    - {ends: ["r4", "r0"], cost: 62, delay_ms: 2}
    - {ends: ["r5", "r1"], cost: 33, delay_ms: 6}
    - {ends: ["r6", "r4"], cost: 67, delay_ms: 6}
