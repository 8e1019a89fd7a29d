# An attacker's harm lasted although there was another way.
name: "fuzz-3565130946"
seed: 3565130946
duration_s: 80
protocol: {k: 1, max_compromised: 1}
network: {clock_skew_ms: 200, congestion_loss: 0, wire_loss: 0.002, wire_loss_burst: 5, jitter_ms: 0, duplicate: 0.01, corrupt: 0.002, datagram_bytes: 1472, batch_ms: 5}
traffic:
  pps_per_router: 100
  customers: 1
  zipf: 1.5
  sizes: 64
  new_flows: 1
  burstiness: 3
  streams:
    - {name: "s0", customer: "s0", from: "r3", to: "r1", pps: 20, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r6", to: "r3", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r8", to: "r1", pps: 50, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 3.073, attack: {routers: ["r2"], action: delay, rate: 1, customer: "s0", delay_ms: 2000, cover: none, also: [equivocate, replay]}}
  - {at_s: 18.339, clock_step: {routers: ["r4"], by_ms: 500}, for_s: 10.155}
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
    - {ends: ["r1", "r0"], cost: 61, delay_ms: 1}
    - {ends: ["r2", "r1"], cost: 27, delay_ms: 1}
    - {ends: ["r3", "r2"], cost: 13, delay_ms: 0}
    - {ends: ["r4", "r3"], cost: 46, delay_ms: 0}
    - {ends: ["r5", "r4"], cost: 52, delay_ms: 0}
    - {ends: ["r6", "r5"], cost: 30, delay_ms: 1}
    - {ends: ["r7", "r6"], cost: 25, delay_ms: 1}
    - {ends: ["r8", "r7"], cost: 64, delay_ms: 0}
    - {ends: ["r9", "r8"], cost: 39, delay_ms: 1}
    - {ends: ["r10", "r9"], cost: 94, delay_ms: 1}
    - {ends: ["r0", "r10"], cost: 37, delay_ms: 0}
    - {ends: ["r3", "r5"], cost: 65, delay_ms: 0}
    - {ends: ["r9", "r3"], cost: 45, delay_ms: 1}
    - {ends: ["r9", "r1"], cost: 37, delay_ms: 0}
    - {ends: ["r7", "r0"], cost: 79, delay_ms: 1}
    - {ends: ["r9", "r7"], cost: 66, delay_ms: 0}
    - {ends: ["r4", "r9"], cost: 74, delay_ms: 1}
    - {ends: ["r8", "r3"], cost: 29, delay_ms: 1}
    - {ends: ["r7", "r1"], cost: 96, delay_ms: 1}
