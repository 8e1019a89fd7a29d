# Recovery from a fault took a second too long, or lost a few packets late.
name: "soak-3836152526"
seed: 3836152526
duration_s: 240
protocol: {k: 1, max_compromised: 1, interval_s: 1}
network: {clock_skew_ms: 200, congestion_loss: 0, wire_loss: 0.01, wire_loss_burst: 2, jitter_ms: 10, duplicate: 0.01, corrupt: 0.002, datagram_bytes: 9000, batch_ms: 20}
traffic:
  pps_per_router: 5
  customers: 1
  zipf: 1.5
  sizes: 64
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r7", to: "r9", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r0", to: "r6", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r2", to: "r4", pps: 20, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 140.918, clock_step: {routers: ["r0", "r4", "r6", "r7", "r8", "r10"], by_ms: 500}, for_s: 5}
  - {at_s: 140.918, crash: ["r0", "r4", "r6", "r7", "r8", "r10"], for_s: 0.78}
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
    - {ends: ["r1", "r0"], cost: 12, delay_ms: 8}
    - {ends: ["r2", "r1"], cost: 81, delay_ms: 8}
    - {ends: ["r3", "r2"], cost: 92, delay_ms: 10}
    - {ends: ["r4", "r3"], cost: 10, delay_ms: 9}
    - {ends: ["r5", "r4"], cost: 12, delay_ms: 7}
    - {ends: ["r6", "r5"], cost: 33, delay_ms: 6}
    - {ends: ["r7", "r6"], cost: 18, delay_ms: 3}
    - {ends: ["r8", "r7"], cost: 47, delay_ms: 3}
    - {ends: ["r9", "r8"], cost: 31, delay_ms: 5}
    - {ends: ["r10", "r9"], cost: 45, delay_ms: 7}
    - {ends: ["r0", "r2"], cost: 21, delay_ms: 10}
    - {ends: ["r0", "r3"], cost: 18, delay_ms: 5}
    - {ends: ["r0", "r4"], cost: 11, delay_ms: 9}
    - {ends: ["r0", "r5"], cost: 89, delay_ms: 7}
    - {ends: ["r0", "r6"], cost: 72, delay_ms: 2}
    - {ends: ["r0", "r7"], cost: 76, delay_ms: 7}
    - {ends: ["r0", "r8"], cost: 89, delay_ms: 6}
    - {ends: ["r0", "r9"], cost: 70, delay_ms: 4}
    - {ends: ["r0", "r10"], cost: 36, delay_ms: 2}
    - {ends: ["r7", "r3"], cost: 27, delay_ms: 6}
    - {ends: ["r8", "r5"], cost: 96, delay_ms: 7}
    - {ends: ["r8", "r1"], cost: 83, delay_ms: 0}
    - {ends: ["r6", "r3"], cost: 13, delay_ms: 4}
