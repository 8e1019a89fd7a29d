# Traffic was moved to ever longer routes until nearly all was lost.
name: "fuzz-854"
seed: 854
duration_s: 80
protocol: {k: 1, max_compromised: 2, interval_s: 1}
network: {clock_skew_ms: 200, congestion_loss: 0.05, wire_loss: 0.01, wire_loss_burst: 2, jitter_ms: 25, duplicate: 0, corrupt: 0, datagram_bytes: 1472, batch_ms: 20}
traffic:
  pps_per_router: 150
  customers: 1
  zipf: 1.5
  sizes: 64
  new_flows: 1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r8", to: "r5", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r5", to: "r9", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r8", to: "r0", pps: 20, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 4.265, attack: {routers: ["r1"], action: delay, rate: 1, customer: "s2", delay_ms: 10000, cover: lie, also: [equivocate, block]}}
  - {when: first_verdict, surge: {customer: "c0", factor: 2}, for_s: 0.225}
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
    - {ends: ["r1", "r0"], cost: 2, delay_ms: 3}
    - {ends: ["r2", "r1"], cost: 2, delay_ms: 4}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 6}
    - {ends: ["r4", "r3"], cost: 3, delay_ms: 4}
    - {ends: ["r5", "r4"], cost: 3, delay_ms: 3}
    - {ends: ["r6", "r5"], cost: 3, delay_ms: 8}
    - {ends: ["r7", "r6"], cost: 1, delay_ms: 9}
    - {ends: ["r8", "r7"], cost: 3, delay_ms: 7}
    - {ends: ["r9", "r8"], cost: 3, delay_ms: 5}
    - {ends: ["r0", "r9"], cost: 1, delay_ms: 5}
    - {ends: ["r9", "r2"], cost: 3, delay_ms: 4}
    - {ends: ["r7", "r1"], cost: 3, delay_ms: 0}
    - {ends: ["r6", "r0"], cost: 3, delay_ms: 1}
    - {ends: ["r8", "r1"], cost: 1, delay_ms: 6}
    - {ends: ["r7", "r3"], cost: 2, delay_ms: 3}
