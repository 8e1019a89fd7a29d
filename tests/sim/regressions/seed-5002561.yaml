# Failed a check once: see journal/decisions/random-simulation.md.
name: "fuzz-5002561"
seed: 5002561
duration_s: 80
protocol: {k: 3, max_compromised: 3}
network: {clock_skew_ms: 0, congestion_loss: 0.05, wire_loss: 0, wire_loss_burst: 1, jitter_ms: 0, duplicate: 0, corrupt: 0, datagram_bytes: 9000, batch_ms: 10}
traffic:
  pps_per_router: 150
  customers: 1
  zipf: 1.5
  sizes: imix
  new_flows: 1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r9", to: "r1", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r0", to: "r5", pps: 20, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 5.267, attack: {routers: ["r6"], action: delay, rate: 0.02, customer: "s1", delay_ms: 10000, cover: lie, also: [equivocate, late]}}
  - {at_s: 4.164, attack: {routers: ["r1"], action: none, rate: 1, customer: "s1", cover: restart, also: [frame, late, block]}}
  - {at_s: 0.315, attack: {routers: ["r0"], action: misroute, rate: 0.05, customer: "s0", on_s: 3.955, off_s: 4.053, cover: restart, also: [frame]}}
  - {at_s: 13.508, crash: ["r1"], for_s: 6.803}
  - {at_s: 10.744, cut: [["r1", "r4"]], for_s: 2.35, one_way: true}
  - {at_s: 2.095, crash: ["r1", "r0", "r2", "r3", "r4", "r5", "r6", "r7", "r8", "r9", "r10"], for_s: 2.231, disk: torn}
  - {when: first_verdict, cut: [["r3", "r2"]], for_s: 0.52}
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
    - {ends: ["r1", "r0"], cost: 70, delay_ms: 1}
    - {ends: ["r2", "r1"], cost: 22, delay_ms: 0}
    - {ends: ["r3", "r2"], cost: 33, delay_ms: 1}
    - {ends: ["r4", "r3"], cost: 16, delay_ms: 0}
    - {ends: ["r5", "r4"], cost: 99, delay_ms: 1}
    - {ends: ["r6", "r5"], cost: 24, delay_ms: 1}
    - {ends: ["r7", "r6"], cost: 72, delay_ms: 0}
    - {ends: ["r8", "r7"], cost: 7, delay_ms: 1}
    - {ends: ["r9", "r8"], cost: 17, delay_ms: 0}
    - {ends: ["r10", "r9"], cost: 88, delay_ms: 0}
    - {ends: ["r0", "r10"], cost: 66, delay_ms: 1}
    - {ends: ["r0", "r4"], cost: 89, delay_ms: 1}
    - {ends: ["r1", "r6"], cost: 45, delay_ms: 0}
    - {ends: ["r9", "r0"], cost: 19, delay_ms: 1}
    - {ends: ["r4", "r1"], cost: 33, delay_ms: 1}
    - {ends: ["r2", "r0"], cost: 99, delay_ms: 0}
