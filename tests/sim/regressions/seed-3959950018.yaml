# Failed a check once: see journal/decisions/random-simulation.md.
name: "fuzz-3959950018"
seed: 3959950018
duration_s: 80
protocol: {k: 3, max_compromised: 4}
network: {clock_skew_ms: 200, congestion_loss: 0.05, wire_loss: 0, wire_loss_burst: 1, jitter_ms: 25, duplicate: 0, corrupt: 0, datagram_bytes: 1472, batch_ms: 10}
traffic:
  pps_per_router: 300
  customers: 1
  zipf: 1.5
  sizes: 64
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r4", to: "r2", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r11", to: "r3", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r7", to: "r10", pps: 50, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 11.938, attack: {routers: ["r0"], action: drop, rate: 0.02, cover: none, also: [block]}}
  - {at_s: 0.245, cut: [["r6", "r5"]], for_s: 11.172}
  - {at_s: 10.149, drain: ["r8"], for_s: 0.112}
  - {when: first_verdict, pause: ["r8"], for_s: 0.399}
  - {at_s: 1.197, crash: ["r11", "r0", "r3", "r4", "r7", "r8"], for_s: 0.106}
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
    - {name: "r11"}
  links:
    - {ends: ["r1", "r0"], cost: 56, delay_ms: 5}
    - {ends: ["r2", "r1"], cost: 53, delay_ms: 0}
    - {ends: ["r3", "r2"], cost: 15, delay_ms: 5}
    - {ends: ["r4", "r3"], cost: 47, delay_ms: 2}
    - {ends: ["r5", "r4"], cost: 86, delay_ms: 1}
    - {ends: ["r6", "r5"], cost: 26, delay_ms: 9}
    - {ends: ["r7", "r6"], cost: 99, delay_ms: 9}
    - {ends: ["r8", "r7"], cost: 76, delay_ms: 0}
    - {ends: ["r9", "r8"], cost: 44, delay_ms: 0}
    - {ends: ["r10", "r9"], cost: 92, delay_ms: 3}
    - {ends: ["r11", "r10"], cost: 49, delay_ms: 2}
    - {ends: ["r0", "r2"], cost: 98, delay_ms: 3}
    - {ends: ["r0", "r3"], cost: 21, delay_ms: 8}
    - {ends: ["r0", "r4"], cost: 71, delay_ms: 2}
    - {ends: ["r0", "r5"], cost: 63, delay_ms: 10}
    - {ends: ["r0", "r6"], cost: 32, delay_ms: 2}
    - {ends: ["r0", "r7"], cost: 60, delay_ms: 10}
    - {ends: ["r0", "r8"], cost: 33, delay_ms: 9}
    - {ends: ["r0", "r9"], cost: 89, delay_ms: 10}
    - {ends: ["r0", "r10"], cost: 65, delay_ms: 10}
    - {ends: ["r0", "r11"], cost: 36, delay_ms: 4}
    - {ends: ["r8", "r3"], cost: 32, delay_ms: 10}
    - {ends: ["r4", "r10"], cost: 56, delay_ms: 10}
