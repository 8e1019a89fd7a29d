# A stream got under two thirds of its fair share for 6 s, in a deeply congested mesh.
name: "fuzz-51199"
seed: 51199
duration_s: 80
protocol: {k: 2, max_compromised: 3}
network: {clock_skew_ms: 50, congestion_loss: 0.01, wire_loss: 0, wire_loss_burst: 5, jitter_ms: 0, duplicate: 0, corrupt: 0, datagram_bytes: 9000, batch_ms: 10}
traffic:
  pps_per_router: 300
  customers: 5
  zipf: 1.5
  sizes: 64
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r6", to: "r2", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r3", to: "r10", pps: 20, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 3.137, attack: {routers: ["r1"], action: replace, rate: 0.3, customer: "s1", cover: none, also: [equivocate, late]}}
  - {at_s: 6.036, pardon: ["r1"]}
  - {at_s: 5.799, pause: ["r9"], for_s: 1.225}
  - {at_s: 3.361, impair: {links: [["r0", "r11"]], capacity_mbps: 0.05}, for_s: 14.734}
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
    - {ends: ["r1", "r0"], cost: 8, delay_ms: 0}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 1}
    - {ends: ["r3", "r2"], cost: 36, delay_ms: 0}
    - {ends: ["r4", "r3"], cost: 59, delay_ms: 1}
    - {ends: ["r5", "r4"], cost: 37, delay_ms: 1}
    - {ends: ["r6", "r5"], cost: 40, delay_ms: 1}
    - {ends: ["r7", "r6"], cost: 30, delay_ms: 0}
    - {ends: ["r8", "r7"], cost: 72, delay_ms: 0}
    - {ends: ["r9", "r8"], cost: 67, delay_ms: 0}
    - {ends: ["r10", "r9"], cost: 34, delay_ms: 1}
    - {ends: ["r11", "r10"], cost: 3, delay_ms: 1}
    - {ends: ["r0", "r11"], cost: 6, delay_ms: 1}
    - {ends: ["r7", "r11"], cost: 13, delay_ms: 1}
    - {ends: ["r5", "r1"], cost: 67, delay_ms: 1}
    - {ends: ["r7", "r1"], cost: 80, delay_ms: 1}
    - {ends: ["r1", "r10"], cost: 16, delay_ms: 1}
    - {ends: ["r3", "r0"], cost: 85, delay_ms: 1}
    - {ends: ["r8", "r0"], cost: 41, delay_ms: 0}
