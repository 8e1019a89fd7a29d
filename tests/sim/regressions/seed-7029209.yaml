# Failed a check once: see journal/replaced/starving-flows.md.
name: "fuzz-7029209"
seed: 7029209
duration_s: 80
protocol: {k: 3, max_compromised: 4}
network: {clock_skew_ms: 200, congestion_loss: 0.05, wire_loss: 0.002, wire_loss_burst: 1, jitter_ms: 25, duplicate: 0.01, corrupt: 0, datagram_bytes: 1472, batch_ms: 5}
traffic:
  pps_per_router: 300
  customers: 5
  zipf: 0
  sizes: 64
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r11", to: "r8", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r4", to: "r9", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r5", to: "r1", pps: 20, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 2.658, attack: {routers: ["r2"], action: misroute, rate: 0.02, customer: "s2", on_s: 2.129, off_s: 4.558, cover: silence}}
  - {at_s: 19.665, crash: ["r3", "r2", "r7"], for_s: 0.482}
  - {when: first_verdict, cut: [["r8", "r5"]], for_s: 2.93}
  - {at_s: 14.988, cut: [["r10", "r9"]], for_s: 0.094}
  - {at_s: 7.758, impair: {links: [["r8", "r7"]], wire_loss: 0.6}, for_s: 1.621}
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
    - {ends: ["r1", "r0"], cost: 72, delay_ms: 0}
    - {ends: ["r2", "r1"], cost: 26, delay_ms: 0}
    - {ends: ["r3", "r2"], cost: 74, delay_ms: 1}
    - {ends: ["r4", "r3"], cost: 72, delay_ms: 0}
    - {ends: ["r5", "r4"], cost: 24, delay_ms: 1}
    - {ends: ["r6", "r5"], cost: 90, delay_ms: 1}
    - {ends: ["r7", "r6"], cost: 3, delay_ms: 0}
    - {ends: ["r8", "r7"], cost: 56, delay_ms: 0}
    - {ends: ["r9", "r8"], cost: 16, delay_ms: 1}
    - {ends: ["r10", "r9"], cost: 61, delay_ms: 1}
    - {ends: ["r11", "r10"], cost: 43, delay_ms: 1}
    - {ends: ["r0", "r11"], cost: 79, delay_ms: 0}
    - {ends: ["r6", "r3"], cost: 77, delay_ms: 0}
    - {ends: ["r5", "r8"], cost: 47, delay_ms: 1}
    - {ends: ["r3", "r10"], cost: 73, delay_ms: 0}
