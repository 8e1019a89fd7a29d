# A router held excuses against a correct neighbour that had restarted, and so had counted fewer.
name: "fuzz-14727"
seed: 14727
duration_s: 80
protocol: {k: 2, max_compromised: 2}
network: {clock_skew_ms: 50, congestion_loss: 0, wire_loss: 0.002, wire_loss_burst: 2, jitter_ms: 0, duplicate: 0, corrupt: 0, datagram_bytes: 1472, batch_ms: 20}
traffic:
  pps_per_router: 5
  customers: 5
  zipf: 0.8
  sizes: 64
  new_flows: 1
  burstiness: 5
  streams:
    - {name: "s0", customer: "s0", from: "r0", to: "r4", pps: 20, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r1", to: "r2", pps: 20, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 8.685, attack: {routers: ["r0", "r4"], action: misroute, rate: 0.02, cover: wire}}
  - {at_s: 5.416, crash: ["r3", "r0", "r1", "r2", "r4", "r5"], for_s: 6.08, disk: torn}
  - {at_s: 12.97, cut: [["r0", "r5"]], for_s: 0.308}
  - {at_s: 3.384, impair: {links: [["r2", "r0"]], delay_ms: 1500}, for_s: 9.937}
  - {at_s: 12.891, crash: ["r5"], for_s: 2.917, disk: old}
  - {at_s: 2.228, drain: ["r3"], for_s: 1.487}
expect: {}
topology:
  routers:
    - {name: "r0"}
    - {name: "r1"}
    - {name: "r2"}
    - {name: "r3"}
    - {name: "r4"}
    - {name: "r5"}
  links:
    - {ends: ["r1", "r0"], cost: 87, delay_ms: 0}
    - {ends: ["r2", "r0"], cost: 37, delay_ms: 0}
    - {ends: ["r3", "r2"], cost: 12, delay_ms: 0}
    - {ends: ["r4", "r2"], cost: 3, delay_ms: 0}
    - {ends: ["r5", "r4"], cost: 62, delay_ms: 1}
    - {ends: ["r0", "r3"], cost: 49, delay_ms: 1}
    - {ends: ["r0", "r4"], cost: 8, delay_ms: 1}
    - {ends: ["r0", "r5"], cost: 17, delay_ms: 0}
    - {ends: ["r1", "r5"], cost: 5, delay_ms: 1}
