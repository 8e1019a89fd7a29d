# A stream got under two thirds of its fair share for 6 s, in a deeply congested mesh.
name: "fuzz-3078443636"
seed: 3078443636
duration_s: 80
protocol: {k: 2, max_compromised: 3}
network: {clock_skew_ms: 50, congestion_loss: 0.05, wire_loss: 0.01, wire_loss_burst: 1, jitter_ms: 10, duplicate: 0.01, corrupt: 0, datagram_bytes: 1472, batch_ms: 5}
traffic:
  pps_per_router: 300
  customers: 5
  zipf: 0.8
  sizes: 64
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r1", to: "r4", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r1", to: "r4", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r0", to: "r1", pps: 20, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 3.224, attack: {routers: ["r0"], action: duplicate, rate: 0.02, cover: wire, also: [equivocate]}, for_s: 12.594}
expect: {}
topology:
  routers:
    - {name: "r0"}
    - {name: "r1"}
    - {name: "r2"}
    - {name: "r3"}
    - {name: "r4"}
  links:
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 5}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 10}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 9}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 7}
    - {ends: ["r0", "r4"], cost: 1, delay_ms: 5}
    - {ends: ["r2", "r0"], cost: 1, delay_ms: 3}
    - {ends: ["r1", "r3"], cost: 1, delay_ms: 2}
