# Failed a check once: see journal/replaced/starving-flows.md.
name: "fuzz-7013053"
seed: 7013053
duration_s: 80
protocol: {k: 3, max_compromised: 3, interval_s: 5}
network: {clock_skew_ms: 200, congestion_loss: 0.01, wire_loss: 0, wire_loss_burst: 1, jitter_ms: 0, duplicate: 0, corrupt: 0.002, datagram_bytes: 1472, batch_ms: 20}
traffic:
  pps_per_router: 300
  customers: 1
  zipf: 0
  sizes: 200
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r9", to: "r6", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r9", to: "r6", pps: 20, size: 64, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r6", to: "r3", pps: 50, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 2.449, attack: {routers: ["r4"], action: duplicate, rate: 0.02, cover: restart, also: [frame, attract, block]}}
  - {at_s: 7.848, clock_step: {routers: ["r8"], by_ms: -10000}, for_s: 0.07}
  - {when: first_verdict, pause: ["r8"], for_s: 0.086}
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
    - {ends: ["r1", "r0"], cost: 59, delay_ms: 1}
    - {ends: ["r2", "r1"], cost: 83, delay_ms: 1}
    - {ends: ["r3", "r2"], cost: 71, delay_ms: 1}
    - {ends: ["r4", "r3"], cost: 33, delay_ms: 1}
    - {ends: ["r5", "r4"], cost: 31, delay_ms: 0}
    - {ends: ["r6", "r5"], cost: 21, delay_ms: 0}
    - {ends: ["r7", "r6"], cost: 84, delay_ms: 1}
    - {ends: ["r8", "r7"], cost: 7, delay_ms: 0}
    - {ends: ["r9", "r8"], cost: 43, delay_ms: 1}
    - {ends: ["r10", "r9"], cost: 61, delay_ms: 1}
    - {ends: ["r0", "r10"], cost: 42, delay_ms: 0}
    - {ends: ["r7", "r5"], cost: 72, delay_ms: 1}
    - {ends: ["r5", "r8"], cost: 24, delay_ms: 1}
    - {ends: ["r9", "r3"], cost: 10, delay_ms: 0}
    - {ends: ["r4", "r9"], cost: 33, delay_ms: 1}
    - {ends: ["r0", "r5"], cost: 6, delay_ms: 1}
    - {ends: ["r7", "r4"], cost: 48, delay_ms: 0}
