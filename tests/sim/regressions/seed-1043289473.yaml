# Failed a check once: see journal/replaced/starving-flows.md.
name: "fuzz-1043289473"
seed: 1043289473
duration_s: 80
protocol: {k: 1, max_compromised: 1, interval_s: 1}
network: {clock_skew_ms: 0, congestion_loss: 0.05, wire_loss: 0.002, wire_loss_burst: 1, jitter_ms: 10, duplicate: 0, corrupt: 0, datagram_bytes: 1472, batch_ms: 5}
traffic:
  pps_per_router: 150
  customers: 20
  zipf: 0
  sizes: 64
  new_flows: 1
  burstiness: 5
  streams:
    - {name: "s0", customer: "s0", from: "r0", to: "r5", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r1", to: "r5", pps: 20, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 8.987, attack: {routers: ["r6"], action: alter, rate: 0.3, cover: silence, also: [attract, block]}}
  - {at_s: 15.069, partition: ["r7", "r2", "r3", "r4", "r5", "r6"], for_s: 0.05}
  - {at_s: 24.91, pause: ["r3"], for_s: 0.105}
  - {at_s: 3.257, crash: ["r0"], for_s: 0.405}
  - {at_s: 5.371, drain: ["r2"], for_s: 2.748}
  - {at_s: 20.353, drain: ["r6"], for_s: 3.062}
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
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 4}
    - {ends: ["r2", "r1"], cost: 2, delay_ms: 25}
    - {ends: ["r3", "r2"], cost: 3, delay_ms: 10}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 22}
    - {ends: ["r5", "r4"], cost: 3, delay_ms: 29}
    - {ends: ["r6", "r5"], cost: 1, delay_ms: 27}
    - {ends: ["r7", "r6"], cost: 2, delay_ms: 34}
    - {ends: ["r0", "r7"], cost: 1, delay_ms: 3}
    - {ends: ["r1", "r7"], cost: 2, delay_ms: 23}
    - {ends: ["r0", "r2"], cost: 2, delay_ms: 25}
