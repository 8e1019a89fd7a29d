# Random scenario 2015371. Two routers drop 2% and reset their links. On half of all seeds a victim stays with them.
name: "fuzz-2015371"
seed: 2015371
duration_s: 80
protocol: {k: 2, max_compromised: 3, interval_s: 1}
network: {clock_skew_ms: 200, congestion_loss: 0.01, wire_loss: 0, wire_loss_burst: 2, jitter_ms: 0, duplicate: 0, corrupt: 0, datagram_bytes: 1472, batch_ms: 5}
traffic:
  pps_per_router: 150
  customers: 20
  zipf: 0.8
  sizes: 200
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r3", to: "r7", pps: 20, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s0", from: "r0", to: "r5", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r8", to: "r6", pps: 50, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 0.335, attack: {routers: ["r1", "r4"], action: drop, rate: 0.02, cover: restart, also: [shuffle]}}
  - {when: first_verdict, partition: ["r8", "r0", "r2", "r7"], for_s: 0.307}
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
  links:
    - {ends: ["r1", "r0"], cost: 3, delay_ms: 2}
    - {ends: ["r2", "r1"], cost: 3, delay_ms: 6}
    - {ends: ["r3", "r2"], cost: 3, delay_ms: 6}
    - {ends: ["r4", "r3"], cost: 2, delay_ms: 6}
    - {ends: ["r5", "r4"], cost: 3, delay_ms: 0}
    - {ends: ["r6", "r5"], cost: 3, delay_ms: 2}
    - {ends: ["r7", "r6"], cost: 2, delay_ms: 2}
    - {ends: ["r8", "r7"], cost: 2, delay_ms: 1}
    - {ends: ["r0", "r8"], cost: 3, delay_ms: 2}
    - {ends: ["r1", "r7"], cost: 2, delay_ms: 6}
    - {ends: ["r4", "r1"], cost: 1, delay_ms: 1}
    - {ends: ["r8", "r4"], cost: 3, delay_ms: 0}
    - {ends: ["r6", "r1"], cost: 3, delay_ms: 8}
    - {ends: ["r3", "r6"], cost: 1, delay_ms: 2}
