# inquiries-crowd-summaries.yaml on another seed, as that one holds by luck.
name: "inquiries-crowd-summaries"
seed: 3
duration_s: 80
protocol: {k: 3, max_compromised: 4}
network: {clock_skew_ms: 50, congestion_loss: 0.05, wire_loss: 0.002, wire_loss_burst: 5, jitter_ms: 10, duplicate: 0.01, corrupt: 0.002, datagram_bytes: 1472, batch_ms: 10}
traffic:
  pps_per_router: 150
  customers: 5
  zipf: 1.5
  sizes: 64
  new_flows: 0.1
  burstiness: 3
  streams:
    - {name: "s0", customer: "s0", from: "r10", to: "r4", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r1", to: "r3", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r10", to: "r9", pps: 20, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 5.467, attack: {routers: ["r4"], action: replace, rate: 0.02, customer: "s1", cover: wire}}
  - {when: first_verdict, crash: ["r10", "r0", "r1", "r2", "r3", "r4", "r5", "r6", "r7", "r8", "r9", "r11"], for_s: 0.293}
  - {at_s: 22.885, surge: {customer: "s2", factor: 16}, for_s: 15}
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
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 0}
    - {ends: ["r2", "r1"], cost: 3, delay_ms: 0}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 0}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 0}
    - {ends: ["r5", "r4"], cost: 3, delay_ms: 0}
    - {ends: ["r6", "r5"], cost: 2, delay_ms: 0}
    - {ends: ["r7", "r6"], cost: 2, delay_ms: 1}
    - {ends: ["r8", "r7"], cost: 2, delay_ms: 1}
    - {ends: ["r9", "r8"], cost: 3, delay_ms: 1}
    - {ends: ["r10", "r9"], cost: 2, delay_ms: 0}
    - {ends: ["r11", "r10"], cost: 3, delay_ms: 1}
    - {ends: ["r0", "r11"], cost: 3, delay_ms: 0}
    - {ends: ["r1", "r4"], cost: 1, delay_ms: 1}
    - {ends: ["r1", "r6"], cost: 3, delay_ms: 1}
    - {ends: ["r2", "r9"], cost: 2, delay_ms: 0}
    - {ends: ["r9", "r0"], cost: 1, delay_ms: 1}
    - {ends: ["r0", "r10"], cost: 2, delay_ms: 0}
    - {ends: ["r11", "r2"], cost: 1, delay_ms: 1}
    - {ends: ["r10", "r7"], cost: 1, delay_ms: 1}
    - {ends: ["r2", "r7"], cost: 3, delay_ms: 1}
    - {ends: ["r9", "r5"], cost: 2, delay_ms: 0}
    - {ends: ["r2", "r5"], cost: 1, delay_ms: 0}
