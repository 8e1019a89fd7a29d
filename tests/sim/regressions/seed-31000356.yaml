# Failed a check once: see journal/replaced/starving-flows.md.
name: "fuzz-31000356"
seed: 31000356
duration_s: 80
protocol: {k: 3, max_compromised: 4}
network: {clock_skew_ms: 0, congestion_loss: 0.01, wire_loss: 0, wire_loss_burst: 1, jitter_ms: 10, duplicate: 0, corrupt: 0, datagram_bytes: 9000, batch_ms: 5}
traffic:
  pps_per_router: 300
  customers: 5
  zipf: 1.5
  sizes: 64
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r2", to: "r7", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r2", to: "r5", pps: 50, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 8.578, attack: {routers: ["r4"], action: replace, rate: 0.05, cover: silence, also: [attract]}}
  - {when: first_verdict, pause: ["r7"], for_s: 1.948}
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
  links:
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 1}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 0}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 0}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 0}
    - {ends: ["r5", "r4"], cost: 1, delay_ms: 0}
    - {ends: ["r6", "r5"], cost: 1, delay_ms: 0}
    - {ends: ["r7", "r6"], cost: 1, delay_ms: 1}
    - {ends: ["r0", "r7"], cost: 1, delay_ms: 0}
    - {ends: ["r0", "r3"], cost: 1, delay_ms: 1}
