# lasting harm is excluded: r4 harmed traffic from r5 to r8 for 30 s from 19.26 s, with another way at hand
name: "fuzz-91002807"
seed: 91002807
duration_s: 80
protocol: {k: 3, max_compromised: 3}
network: {clock_skew_ms: 200, congestion_loss: 0.05, wire_loss: 0, wire_loss_burst: 1, jitter_ms: 25, duplicate: 0, corrupt: 0, datagram_bytes: 1472, batch_ms: 10}
traffic:
  pps_per_router: 150
  customers: 20
  zipf: 1.5
  sizes: imix
  new_flows: 0.05
  burstiness: 3
  streams:
    - {name: "s0", customer: "s0", from: "r7", to: "r2", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r4", to: "r9", pps: 20, size: 64, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r3", to: "r5", pps: 50, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 4.306, attack: {routers: ["r4"], action: drop, rate: 0.3, cover: silence}}
  - {at_s: 7.95, drain: ["r2"], for_s: 0.137}
  - {at_s: 24.129, clock_step: {routers: ["r3"], by_ms: 10000}, for_s: 2.267}
  - {at_s: 7.996, crash: ["r3", "r0", "r1", "r7"], for_s: 0.138, disk: old}
  - {at_s: 13.381, cut: [["r2", "r3"]], for_s: 0.26, one_way: true}
  - {at_s: 19.835, pardon: ["r4"]}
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
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 11}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 10}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 12}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 5}
    - {ends: ["r5", "r4"], cost: 1, delay_ms: 36}
    - {ends: ["r6", "r5"], cost: 1, delay_ms: 23}
    - {ends: ["r7", "r6"], cost: 1, delay_ms: 32}
    - {ends: ["r8", "r7"], cost: 1, delay_ms: 32}
    - {ends: ["r9", "r8"], cost: 1, delay_ms: 17}
    - {ends: ["r10", "r9"], cost: 1, delay_ms: 32}
    - {ends: ["r0", "r10"], cost: 1, delay_ms: 2}
    - {ends: ["r3", "r9"], cost: 1, delay_ms: 16}
    - {ends: ["r4", "r7"], cost: 1, delay_ms: 9}
    - {ends: ["r3", "r10"], cost: 1, delay_ms: 24}
    - {ends: ["r0", "r9"], cost: 1, delay_ms: 29}
    - {ends: ["r8", "r10"], cost: 1, delay_ms: 27}
