# Failed a check once: see journal/replaced/starving-flows.md.
name: "fuzz-1043298272"
seed: 1043298272
duration_s: 80
protocol: {k: 3, max_compromised: 3, interval_s: 1}
network: {clock_skew_ms: 200, congestion_loss: 0.05, wire_loss: 0, wire_loss_burst: 1, jitter_ms: 25, duplicate: 0.01, corrupt: 0, datagram_bytes: 1472, batch_ms: 10}
traffic:
  pps_per_router: 150
  customers: 5
  zipf: 1.5
  sizes: 64
  new_flows: 1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r5", to: "r3", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r8", to: "r6", pps: 50, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 2.44, attack: {routers: ["r0"], action: alter, rate: 0.02, customer: "s0", cover: wire}}
  - {at_s: 3.249, clock_step: {routers: ["r0"], by_ms: 500}, for_s: 8.847}
  - {at_s: 22.295, drain: ["r6"], for_s: 0.15}
  - {at_s: 19.988, pardon: ["r0"]}
  - {when: first_verdict, cut: [["r2", "r6"]], for_s: 0.856}
  - {at_s: 19.383, surge: {customer: "c0", factor: 4}, for_s: 9.928}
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
  links:
    - {ends: ["r1", "r0"], cost: 3, delay_ms: 4}
    - {ends: ["r2", "r1"], cost: 2, delay_ms: 3}
    - {ends: ["r3", "r2"], cost: 3, delay_ms: 6}
    - {ends: ["r4", "r2"], cost: 1, delay_ms: 10}
    - {ends: ["r5", "r4"], cost: 1, delay_ms: 6}
    - {ends: ["r6", "r2"], cost: 2, delay_ms: 0}
    - {ends: ["r7", "r5"], cost: 1, delay_ms: 0}
    - {ends: ["r8", "r7"], cost: 1, delay_ms: 10}
    - {ends: ["r0", "r2"], cost: 1, delay_ms: 2}
    - {ends: ["r0", "r3"], cost: 1, delay_ms: 6}
    - {ends: ["r0", "r4"], cost: 2, delay_ms: 8}
    - {ends: ["r0", "r5"], cost: 3, delay_ms: 3}
    - {ends: ["r0", "r6"], cost: 2, delay_ms: 0}
    - {ends: ["r0", "r7"], cost: 1, delay_ms: 5}
    - {ends: ["r0", "r8"], cost: 3, delay_ms: 4}
    - {ends: ["r3", "r8"], cost: 2, delay_ms: 2}
    - {ends: ["r1", "r3"], cost: 1, delay_ms: 2}
