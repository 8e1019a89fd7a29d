# Failed a check once: see journal/replaced/starving-flows.md.
name: "fuzz-1043297214"
seed: 1043297214
duration_s: 80
protocol: {k: 3, max_compromised: 3}
network: {clock_skew_ms: 0, congestion_loss: 0.05, wire_loss: 0, wire_loss_burst: 5, jitter_ms: 0, duplicate: 0, corrupt: 0, datagram_bytes: 1472, batch_ms: 10}
traffic:
  pps_per_router: 150
  customers: 5
  zipf: 0.8
  sizes: 64
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r3", to: "r4", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r2", to: "r4", pps: 20, size: 64, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r3", to: "r6", pps: 20, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 10.776, attack: {routers: ["r3"], action: alter, rate: 0.02, customer: "s1", cover: wire, also: [equivocate]}, for_s: 12.963}
  - {at_s: 12.507, crash: ["r6", "r1", "r5"], for_s: 0.039}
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
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 1}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 8}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 10}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 8}
    - {ends: ["r5", "r4"], cost: 1, delay_ms: 1}
    - {ends: ["r6", "r5"], cost: 1, delay_ms: 8}
    - {ends: ["r0", "r6"], cost: 1, delay_ms: 4}
    - {ends: ["r3", "r1"], cost: 1, delay_ms: 7}
