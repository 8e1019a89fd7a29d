# Two attackers and three faults. The test plays it with the planes apart.
name: planes-apart-fail-more
seed: 158
duration_s: 80
protocol: {k: 3, max_compromised: 5}
network: {clock_skew_ms: 50, congestion_loss: 0.01, wire_loss: 0, wire_loss_burst: 1, jitter_ms: 0, duplicate: 0.01, corrupt: 0, datagram_bytes: 1472, batch_ms: 10}
traffic:
  pps_per_router: 300
  customers: 1
  zipf: 0.8
  sizes: 64
  new_flows: 0.05
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r7", to: "r0", pps: 20, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r9", to: "r7", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r9", to: "r0", pps: 20, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 10.908, attack: {routers: ["r8"], action: misroute, rate: 0.05, customer: "s1", cover: lie, also: [replay, hoard]}}
  - {at_s: 1.916, attack: {routers: ["r10"], action: none, rate: 0.05, cover: none, also: [frame, attract, greed]}}
  - {at_s: 23.567, drain: ["r4"], for_s: 1.377}
  - {at_s: 14.072, pardon: ["r8"]}
  - {at_s: 18.096, pardon: ["r8"]}
  - {at_s: 15.283, disk_full: ["r0"], for_s: 5.71}
  - {at_s: 1.454, surge: {customer: "s2", factor: 4}, for_s: 15}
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
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 0}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 1}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 1}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 1}
    - {ends: ["r5", "r4"], cost: 1, delay_ms: 1}
    - {ends: ["r6", "r5"], cost: 1, delay_ms: 1}
    - {ends: ["r7", "r6"], cost: 1, delay_ms: 1}
    - {ends: ["r8", "r7"], cost: 1, delay_ms: 1}
    - {ends: ["r9", "r8"], cost: 1, delay_ms: 0}
    - {ends: ["r10", "r9"], cost: 1, delay_ms: 0}
    - {ends: ["r0", "r10"], cost: 1, delay_ms: 1}
    - {ends: ["r4", "r2"], cost: 1, delay_ms: 0}
