# Packets grew too old in one full queue after another, and the sound segment was called lossy.
name: "fuzz-5691351"
seed: 5691351
duration_s: 80
protocol: {k: 3, max_compromised: 5}
network: {clock_skew_ms: 0, congestion_loss: 0.01, wire_loss: 0.01, wire_loss_burst: 1, jitter_ms: 0, duplicate: 0, corrupt: 0, datagram_bytes: 1472, batch_ms: 20}
traffic:
  pps_per_router: 150
  customers: 1
  zipf: 1.5
  sizes: 64
  new_flows: 0.05
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r5", to: "r2", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r4", to: "r9", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r0", to: "r6", pps: 20, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 7.761, attack: {routers: ["r7"], action: none, rate: 0.02, only_when_full: true, cover: wire, also: [late, attract, hog]}}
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
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 7}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 6}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 10}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 9}
    - {ends: ["r5", "r4"], cost: 1, delay_ms: 2}
    - {ends: ["r6", "r5"], cost: 1, delay_ms: 4}
    - {ends: ["r7", "r6"], cost: 1, delay_ms: 9}
    - {ends: ["r8", "r7"], cost: 1, delay_ms: 1}
    - {ends: ["r9", "r8"], cost: 1, delay_ms: 2}
    - {ends: ["r10", "r9"], cost: 1, delay_ms: 4}
    - {ends: ["r11", "r10"], cost: 1, delay_ms: 8}
    - {ends: ["r0", "r11"], cost: 1, delay_ms: 8}
    - {ends: ["r0", "r7"], cost: 1, delay_ms: 1}
    - {ends: ["r7", "r2"], cost: 1, delay_ms: 10}
