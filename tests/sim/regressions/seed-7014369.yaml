# Failed a check once: see journal/replaced/starving-flows.md.
name: "fuzz-7014369"
seed: 7014369
duration_s: 80
protocol: {k: 1, max_compromised: 2}
network: {clock_skew_ms: 200, congestion_loss: 0.05, wire_loss: 0, wire_loss_burst: 5, jitter_ms: 0, duplicate: 0, corrupt: 0, datagram_bytes: 1472, batch_ms: 10}
traffic:
  pps_per_router: 300
  customers: 1
  zipf: 0
  sizes: 64
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r2", to: "r0", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r4", to: "r8", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r3", to: "r10", pps: 20, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 11.32, attack: {routers: ["r1"], action: delay, rate: 0.02, delay_ms: 10000, cover: none}}
  - {at_s: 1.782, cut: [["r2", "r0"]], for_s: 1.709, one_way: true}
  - {at_s: 12.961, pause: ["r7"], for_s: 0.67}
  - {at_s: 23.195, surge: {customer: "c0", factor: 2}, for_s: 5.819}
  - {at_s: 12.933, surge: {customer: "c0", factor: 4}, for_s: 0.11}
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
    - {ends: ["r2", "r1"], cost: 2, delay_ms: 1}
    - {ends: ["r3", "r2"], cost: 3, delay_ms: 0}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 1}
    - {ends: ["r5", "r4"], cost: 3, delay_ms: 0}
    - {ends: ["r6", "r5"], cost: 3, delay_ms: 1}
    - {ends: ["r7", "r6"], cost: 3, delay_ms: 0}
    - {ends: ["r8", "r7"], cost: 3, delay_ms: 0}
    - {ends: ["r9", "r8"], cost: 3, delay_ms: 1}
    - {ends: ["r10", "r9"], cost: 2, delay_ms: 1}
    - {ends: ["r11", "r10"], cost: 2, delay_ms: 0}
    - {ends: ["r0", "r11"], cost: 2, delay_ms: 0}
    - {ends: ["r8", "r3"], cost: 1, delay_ms: 0}
    - {ends: ["r5", "r7"], cost: 1, delay_ms: 1}
    - {ends: ["r8", "r11"], cost: 1, delay_ms: 0}
    - {ends: ["r9", "r0"], cost: 1, delay_ms: 1}
    - {ends: ["r0", "r2"], cost: 3, delay_ms: 0}
    - {ends: ["r0", "r10"], cost: 3, delay_ms: 1}
    - {ends: ["r4", "r1"], cost: 1, delay_ms: 1}
