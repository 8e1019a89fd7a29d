# the scenario's limits are met: honest_lossy is 3, and its limit is 0
name: "fuzz-183"
seed: 183
duration_s: 80
protocol: {k: 2, max_compromised: 2, interval_s: 1}
network: {clock_skew_ms: 0, congestion_loss: 0.05, wire_loss: 0, wire_loss_burst: 5, jitter_ms: 0, duplicate: 0, corrupt: 0, datagram_bytes: 9000, batch_ms: 10}
traffic:
  pps_per_router: 300
  customers: 1
  zipf: 0.8
  sizes: 64
  new_flows: 0.1
  burstiness: 5
  streams:
    - {name: "s0", customer: "s0", from: "r7", to: "r0", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r1", to: "r5", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r1", to: "r5", pps: 20, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 1.98, attack: {routers: ["r10"], action: misroute, rate: 1, customer: "s2", only_when_full: true, on_s: 3.816, off_s: 4.149, cover: restart}}
  - {at_s: 0.545, attack: {routers: ["r6"], action: delay, rate: 0.3, delay_ms: 400, cover: none}}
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
    - {ends: ["r1", "r0"], cost: 39, delay_ms: 0}
    - {ends: ["r2", "r1"], cost: 38, delay_ms: 10}
    - {ends: ["r3", "r0"], cost: 8, delay_ms: 2}
    - {ends: ["r4", "r1"], cost: 63, delay_ms: 0}
    - {ends: ["r5", "r0"], cost: 89, delay_ms: 6}
    - {ends: ["r6", "r5"], cost: 73, delay_ms: 7}
    - {ends: ["r7", "r6"], cost: 18, delay_ms: 4}
    - {ends: ["r8", "r2"], cost: 91, delay_ms: 8}
    - {ends: ["r9", "r4"], cost: 31, delay_ms: 9}
    - {ends: ["r10", "r3"], cost: 39, delay_ms: 1}
    - {ends: ["r0", "r2"], cost: 54, delay_ms: 7}
    - {ends: ["r0", "r4"], cost: 90, delay_ms: 1}
    - {ends: ["r0", "r6"], cost: 19, delay_ms: 5}
    - {ends: ["r0", "r7"], cost: 46, delay_ms: 10}
    - {ends: ["r0", "r8"], cost: 28, delay_ms: 3}
    - {ends: ["r0", "r9"], cost: 95, delay_ms: 0}
    - {ends: ["r0", "r10"], cost: 72, delay_ms: 6}
    - {ends: ["r4", "r10"], cost: 95, delay_ms: 5}
    - {ends: ["r3", "r7"], cost: 89, delay_ms: 8}
    - {ends: ["r10", "r1"], cost: 28, delay_ms: 7}
    - {ends: ["r5", "r10"], cost: 41, delay_ms: 10}
    - {ends: ["r6", "r2"], cost: 61, delay_ms: 7}
    - {ends: ["r6", "r10"], cost: 62, delay_ms: 5}
