# the scenario's limits are met: lossy:r1:r2:r10:r9:r8 holds neither an attacker nor a fault
name: "fuzz-91001657"
seed: 91001657
duration_s: 80
protocol: {k: 3, max_compromised: 5}
network: {clock_skew_ms: 0, congestion_loss: 0.01, wire_loss: 0.01, wire_loss_burst: 1, jitter_ms: 10, duplicate: 0.01, corrupt: 0, datagram_bytes: 9000, batch_ms: 20}
traffic:
  pps_per_router: 150
  customers: 5
  zipf: 1.5
  sizes: 64
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r7", to: "r5", pps: 20, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r7", to: "r10", pps: 20, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 3.029, attack: {routers: ["r0"], action: duplicate, rate: 0.02, customer: "s0", stream: "s0", cover: congestion, ballast: false, also: [replay]}}
  - {at_s: 1, pause: ["r0"], for_s: 1.385}
  - {at_s: 4.636, pause: ["r1"], for_s: 0.765}
  - {at_s: 8.272, pause: ["r2"], for_s: 1.8}
  - {at_s: 11.908, pause: ["r3"], for_s: 1.649}
  - {at_s: 15.544, pause: ["r4"], for_s: 0.954}
  - {at_s: 19.18, pause: ["r5"], for_s: 1.43}
  - {at_s: 22.816, pause: ["r6"], for_s: 0.326}
  - {at_s: 25.452, drain: ["r7"], for_s: 3}
  - {at_s: 26.452, pause: ["r7"], for_s: 1.998}
  - {at_s: 30.088, pause: ["r8"], for_s: 1.921}
  - {at_s: 33.724, pause: ["r9"], for_s: 0.256}
  - {at_s: 37.36, pause: ["r10"], for_s: 0.424}
  - {at_s: 21.419, surge: {customer: "s1", factor: 16}, for_s: 15}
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
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 0}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 1}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 0}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 1}
    - {ends: ["r5", "r4"], cost: 1, delay_ms: 0}
    - {ends: ["r6", "r5"], cost: 1, delay_ms: 0}
    - {ends: ["r7", "r6"], cost: 1, delay_ms: 0}
    - {ends: ["r8", "r7"], cost: 1, delay_ms: 1}
    - {ends: ["r9", "r8"], cost: 1, delay_ms: 1}
    - {ends: ["r10", "r9"], cost: 1, delay_ms: 1}
    - {ends: ["r0", "r2"], cost: 1, delay_ms: 0}
    - {ends: ["r0", "r3"], cost: 1, delay_ms: 0}
    - {ends: ["r0", "r4"], cost: 1, delay_ms: 1}
    - {ends: ["r0", "r5"], cost: 1, delay_ms: 1}
    - {ends: ["r0", "r6"], cost: 1, delay_ms: 1}
    - {ends: ["r0", "r7"], cost: 1, delay_ms: 1}
    - {ends: ["r0", "r8"], cost: 1, delay_ms: 0}
    - {ends: ["r0", "r9"], cost: 1, delay_ms: 0}
    - {ends: ["r0", "r10"], cost: 1, delay_ms: 0}
    - {ends: ["r9", "r3"], cost: 1, delay_ms: 0}
    - {ends: ["r2", "r10"], cost: 1, delay_ms: 0}
    - {ends: ["r4", "r7"], cost: 1, delay_ms: 0}
