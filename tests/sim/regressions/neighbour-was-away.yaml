# A router held excuses against a correct neighbour that had been down, and so had missed them.
name: "fuzz-10601"
seed: 10601
duration_s: 80
protocol: {k: 2, max_compromised: 3}
network: {clock_skew_ms: 0, congestion_loss: 0, wire_loss: 0, wire_loss_burst: 5, jitter_ms: 10, duplicate: 0.01, corrupt: 0, datagram_bytes: 1472, batch_ms: 10}
traffic:
  pps_per_router: 0
  customers: 20
  zipf: 0.8
  sizes: 200
  new_flows: 1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r2", to: "r0", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r3", to: "r2", pps: 50, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 3.671, attack: {routers: ["r1"], action: misroute, rate: 0.3, customer: "s1", on_s: 1.464, off_s: 2.104, cover: lie, also: [equivocate]}}
  - {at_s: 1.248, crash: ["r0"], for_s: 14.055}
  - {at_s: 3.323, cut: [["r0", "r1"]], for_s: 1.504, one_way: true}
expect: {}
topology:
  routers:
    - {name: "r0"}
    - {name: "r1"}
    - {name: "r2"}
    - {name: "r3"}
  links:
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 1}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 35}
    - {ends: ["r3", "r0"], cost: 1, delay_ms: 8}
    - {ends: ["r3", "r1"], cost: 1, delay_ms: 7}
