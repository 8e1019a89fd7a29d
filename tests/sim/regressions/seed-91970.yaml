# A stream got under two thirds of its fair share for 6 s, in a deeply congested mesh.
name: "fuzz-91970"
seed: 91970
duration_s: 80
protocol: {k: 3, max_compromised: 3}
network: {clock_skew_ms: 50, congestion_loss: 0.05, wire_loss: 0, wire_loss_burst: 5, jitter_ms: 10, duplicate: 0.01, corrupt: 0, datagram_bytes: 9000, batch_ms: 5}
traffic:
  pps_per_router: 300
  customers: 1
  zipf: 1.5
  sizes: 64
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r10", to: "r3", pps: 20, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r4", to: "r2", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r8", to: "r1", pps: 20, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 5.424, attack: {routers: ["r4"], action: duplicate, rate: 1, cover: silence, also: [equivocate]}}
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
    - {ends: ["r1", "r0"], cost: 3, delay_ms: 0}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 0}
    - {ends: ["r3", "r2"], cost: 2, delay_ms: 1}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 0}
    - {ends: ["r5", "r4"], cost: 2, delay_ms: 1}
    - {ends: ["r6", "r5"], cost: 2, delay_ms: 0}
    - {ends: ["r7", "r6"], cost: 1, delay_ms: 1}
    - {ends: ["r8", "r7"], cost: 1, delay_ms: 0}
    - {ends: ["r9", "r8"], cost: 3, delay_ms: 1}
    - {ends: ["r10", "r9"], cost: 1, delay_ms: 1}
    - {ends: ["r11", "r10"], cost: 3, delay_ms: 1}
    - {ends: ["r0", "r11"], cost: 1, delay_ms: 0}
    - {ends: ["r10", "r4"], cost: 2, delay_ms: 1}
    - {ends: ["r1", "r3"], cost: 3, delay_ms: 1}
    - {ends: ["r6", "r0"], cost: 1, delay_ms: 0}
    - {ends: ["r3", "r6"], cost: 3, delay_ms: 0}
    - {ends: ["r0", "r4"], cost: 3, delay_ms: 0}
    - {ends: ["r8", "r11"], cost: 1, delay_ms: 1}
    - {ends: ["r7", "r10"], cost: 3, delay_ms: 1}
    - {ends: ["r7", "r2"], cost: 3, delay_ms: 0}
    - {ends: ["r4", "r6"], cost: 1, delay_ms: 1}
    - {ends: ["r11", "r5"], cost: 1, delay_ms: 1}
