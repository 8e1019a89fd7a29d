# Failed a check once: see journal/decisions/random-simulation.md.
name: "fuzz-18001818"
seed: 18001818
duration_s: 80
protocol: {k: 2, max_compromised: 3}
network: {clock_skew_ms: 200, congestion_loss: 0.01, wire_loss: 0.002, wire_loss_burst: 2, jitter_ms: 0, duplicate: 0, corrupt: 0, datagram_bytes: 1472, batch_ms: 10}
traffic:
  pps_per_router: 300
  customers: 5
  zipf: 0.8
  sizes: imix
  new_flows: 1
  burstiness: 5
  streams:
    - {name: "s0", customer: "s0", from: "r7", to: "r9", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r6", to: "r2", pps: 50, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 2.643, attack: {routers: ["r4"], action: alter, rate: 0.3, cover: restart, also: [frame, attract]}}
  - {at_s: 18.304, impair: {routers: ["r3"], capacity_mbps: 0.05}, for_s: 1.532}
  - {at_s: 12.701, clock_step: {routers: ["r8"], by_ms: -3600000}, for_s: 2.522}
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
    - {ends: ["r1", "r0"], cost: 3, delay_ms: 3}
    - {ends: ["r2", "r1"], cost: 3, delay_ms: 2}
    - {ends: ["r3", "r1"], cost: 2, delay_ms: 9}
    - {ends: ["r4", "r0"], cost: 1, delay_ms: 10}
    - {ends: ["r5", "r0"], cost: 2, delay_ms: 2}
    - {ends: ["r6", "r4"], cost: 1, delay_ms: 10}
    - {ends: ["r7", "r4"], cost: 2, delay_ms: 7}
    - {ends: ["r8", "r5"], cost: 1, delay_ms: 3}
    - {ends: ["r9", "r8"], cost: 2, delay_ms: 9}
    - {ends: ["r10", "r8"], cost: 3, delay_ms: 9}
    - {ends: ["r4", "r2"], cost: 1, delay_ms: 3}
    - {ends: ["r1", "r10"], cost: 1, delay_ms: 8}
    - {ends: ["r7", "r3"], cost: 3, delay_ms: 5}
    - {ends: ["r1", "r5"], cost: 1, delay_ms: 1}
