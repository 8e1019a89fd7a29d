name: "fuzz-2487147085"
seed: 2487147085
duration_s: 80
protocol: {k: 1, max_compromised: 2}
network: {clock_skew_ms: 200, congestion_loss: 0, wire_loss: 0, wire_loss_burst: 2, jitter_ms: 25, duplicate: 0, corrupt: 0.002, datagram_bytes: 1472, batch_ms: 10}
traffic:
  pps_per_router: 5
  customers: 1
  zipf: 0
  sizes: 64
  new_flows: 0.1
  burstiness: 3
  streams:
    - {name: "s0", customer: "s0", from: "r8", to: "r7", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r9", to: "r0", pps: 20, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 7.878, attack: {routers: ["r0"], action: alter, rate: 1, cover: wire, also: [attract]}}
  - {at_s: 4.684, crash: ["r4"], for_s: 0.316}
  - {at_s: 21.707, crash: ["r0", "r1", "r2", "r5"], for_s: 0.104, disk: torn}
  - {at_s: 18.213, clock_step: {routers: ["r2"], by_ms: 3600000}, for_s: 8.677}
  - {at_s: 18.716, crash: ["r3", "r4", "r9"], for_s: 7.709, disk: torn}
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
  links:
    - {ends: ["r1", "r0"], cost: 59, delay_ms: 0}
    - {ends: ["r2", "r1"], cost: 96, delay_ms: 0}
    - {ends: ["r3", "r0"], cost: 29, delay_ms: 1}
    - {ends: ["r4", "r0"], cost: 72, delay_ms: 1}
    - {ends: ["r5", "r1"], cost: 90, delay_ms: 0}
    - {ends: ["r6", "r1"], cost: 76, delay_ms: 1}
    - {ends: ["r7", "r5"], cost: 33, delay_ms: 1}
    - {ends: ["r8", "r4"], cost: 46, delay_ms: 0}
    - {ends: ["r9", "r4"], cost: 60, delay_ms: 1}
    - {ends: ["r2", "r7"], cost: 58, delay_ms: 1}
    - {ends: ["r2", "r6"], cost: 59, delay_ms: 0}
    - {ends: ["r5", "r0"], cost: 36, delay_ms: 1}
