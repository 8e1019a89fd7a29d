# Failed a check once: see journal/replaced/starving-flows.md.
name: "fuzz-1043298452"
seed: 1043298452
duration_s: 80
protocol: {k: 2, max_compromised: 3, interval_s: 5}
network: {clock_skew_ms: 50, congestion_loss: 0.01, wire_loss: 0, wire_loss_burst: 2, jitter_ms: 10, duplicate: 0.01, corrupt: 0.002, datagram_bytes: 9000, batch_ms: 20}
traffic:
  pps_per_router: 300
  customers: 1
  zipf: 1.5
  sizes: 64
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r8", to: "r9", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r2", to: "r5", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r1", to: "r6", pps: 50, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 4.701, attack: {routers: ["r4"], action: replace, rate: 1, on_s: 0.708, off_s: 3.362, cover: silence, also: [block]}}
  - {when: first_verdict, cut: [["r10", "r9"]], for_s: 12.518}
  - {when: first_verdict, cut: [["r2", "r0"]], for_s: 0.04}
  - {at_s: 3.662, crash: ["r8"], for_s: 0.699, disk: empty}
  - {when: first_verdict, crash: ["r3"], for_s: 13.16, disk: torn}
  - {at_s: 9.271, crash: ["r0"], for_s: 3.671}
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
    - {ends: ["r1", "r0"], cost: 58, delay_ms: 8}
    - {ends: ["r2", "r0"], cost: 86, delay_ms: 10}
    - {ends: ["r3", "r0"], cost: 80, delay_ms: 4}
    - {ends: ["r4", "r3"], cost: 52, delay_ms: 0}
    - {ends: ["r5", "r4"], cost: 6, delay_ms: 7}
    - {ends: ["r6", "r3"], cost: 31, delay_ms: 1}
    - {ends: ["r7", "r6"], cost: 8, delay_ms: 10}
    - {ends: ["r8", "r5"], cost: 45, delay_ms: 1}
    - {ends: ["r9", "r3"], cost: 46, delay_ms: 3}
    - {ends: ["r10", "r4"], cost: 92, delay_ms: 3}
    - {ends: ["r4", "r0"], cost: 74, delay_ms: 8}
    - {ends: ["r7", "r0"], cost: 80, delay_ms: 10}
    - {ends: ["r8", "r7"], cost: 77, delay_ms: 3}
    - {ends: ["r9", "r10"], cost: 44, delay_ms: 9}
