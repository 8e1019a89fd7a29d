# A router woke from a pause and acted at once on a grievance that had fallen due in its last half second.
name: "fuzz-2100610109"
seed: 2100610109
duration_s: 80
protocol: {k: 2, max_compromised: 3}
network: {clock_skew_ms: 50, congestion_loss: 0.05, wire_loss: 0.002, wire_loss_burst: 1, jitter_ms: 10, duplicate: 0.01, corrupt: 0.002, datagram_bytes: 1472, batch_ms: 5}
traffic:
  pps_per_router: 300
  customers: 1
  zipf: 0
  sizes: imix
  new_flows: 0.1
  burstiness: 3
  streams:
    - {name: "s0", customer: "s0", from: "r4", to: "r7", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r4", to: "r3", pps: 20, size: 64, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r3", to: "r4", pps: 20, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 4.986, attack: {routers: ["r2"], action: alter, rate: 1, cover: silence, also: [frame]}}
  - {at_s: 4.376, surge: {customer: "c0", factor: 4}, for_s: 0.414}
  - {at_s: 15.515, pause: ["r2"], for_s: 2.489}
  - {at_s: 9.352, pause: ["r5"], for_s: 1.534}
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
    - {ends: ["r1", "r0"], cost: 59, delay_ms: 0}
    - {ends: ["r2", "r1"], cost: 2, delay_ms: 0}
    - {ends: ["r3", "r2"], cost: 17, delay_ms: 1}
    - {ends: ["r4", "r0"], cost: 4, delay_ms: 0}
    - {ends: ["r5", "r1"], cost: 88, delay_ms: 1}
    - {ends: ["r6", "r2"], cost: 33, delay_ms: 1}
    - {ends: ["r7", "r2"], cost: 77, delay_ms: 0}
    - {ends: ["r2", "r4"], cost: 45, delay_ms: 0}
    - {ends: ["r7", "r1"], cost: 83, delay_ms: 0}
