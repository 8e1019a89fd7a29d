# Two routers in a row misrouted packets and passed that off as overflow, on links that were really full.
name: "fuzz-5690539"
seed: 5690539
duration_s: 80
protocol: {k: 2, max_compromised: 3}
network: {clock_skew_ms: 0, congestion_loss: 0, wire_loss: 0.01, wire_loss_burst: 2, jitter_ms: 10, duplicate: 0, corrupt: 0, datagram_bytes: 1472, batch_ms: 20}
traffic:
  pps_per_router: 5
  customers: 1
  zipf: 1.5
  sizes: 64
  new_flows: 1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r4", to: "r2", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r6", to: "r2", pps: 20, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 1.905, attack: {routers: ["r4", "r3"], action: misroute, rate: 0.3, cover: congestion, ballast: false, also: [replay, shuffle]}}
  - {at_s: 22.586, crash: ["r9"], for_s: 0.423, disk: old}
  - {at_s: 11.006, pause: ["r0"], for_s: 1.543}
  - {at_s: 16.538, surge: {customer: "c0", factor: 4}, for_s: 2.551}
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
  links:
    - {ends: ["r1", "r0"], cost: 3, delay_ms: 2, capacity_mbps: 0.4}
    - {ends: ["r2", "r0"], cost: 2, delay_ms: 9, capacity_mbps: 1.6}
    - {ends: ["r3", "r0"], cost: 1, delay_ms: 6}
    - {ends: ["r4", "r3"], cost: 2, delay_ms: 7, capacity_mbps: 0.4}
    - {ends: ["r5", "r1"], cost: 3, delay_ms: 10}
    - {ends: ["r6", "r4"], cost: 2, delay_ms: 6, capacity_mbps: 0.4}
    - {ends: ["r7", "r3"], cost: 2, delay_ms: 4, capacity_mbps: 0.8}
    - {ends: ["r8", "r3"], cost: 3, delay_ms: 6, capacity_mbps: 0.4}
    - {ends: ["r9", "r4"], cost: 1, delay_ms: 4}
    - {ends: ["r1", "r6"], cost: 3, delay_ms: 4, capacity_mbps: 0.4}
    - {ends: ["r9", "r8"], cost: 3, delay_ms: 7}
    - {ends: ["r2", "r8"], cost: 1, delay_ms: 2, capacity_mbps: 0.8}
    - {ends: ["r5", "r3"], cost: 2, delay_ms: 6, capacity_mbps: 0.4}
    - {ends: ["r5", "r9"], cost: 2, delay_ms: 6, capacity_mbps: 1.6}
