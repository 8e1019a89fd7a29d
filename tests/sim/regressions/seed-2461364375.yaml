# Failed a check once: see journal/replaced/starving-flows.md.
name: "soak-2461364375"
seed: 2461364375
duration_s: 240
protocol: {k: 3, max_compromised: 4}
network: {clock_skew_ms: 200, congestion_loss: 0.05, wire_loss: 0, wire_loss_burst: 5, jitter_ms: 10, duplicate: 0, corrupt: 0, datagram_bytes: 9000, batch_ms: 10}
traffic:
  pps_per_router: 300
  customers: 20
  zipf: 0.8
  sizes: 64
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r8", to: "r1", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r8", to: "r6", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r6", to: "r8", pps: 50, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 29.716, surge: {customer: "c0", factor: 4}, for_s: 5.519}
  - {at_s: 121.292, pause: ["r3"], for_s: 0.213}
  - {at_s: 60.514, pause: ["r0"], for_s: 0.033}
  - {at_s: 162.204, crash: ["r5"], for_s: 1.907, disk: empty}
  - {at_s: 12.189, surge: {customer: "c0", factor: 4}, for_s: 6.33}
  - {at_s: 126.278, pause: ["r5"], for_s: 11.956}
  - {at_s: 133.316, crash: ["r6"], for_s: 0.32}
  - {at_s: 183.546, surge: {customer: "c0", factor: 4}, for_s: 0.201}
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
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 6}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 10}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 0}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 8}
    - {ends: ["r5", "r4"], cost: 1, delay_ms: 7}
    - {ends: ["r6", "r5"], cost: 1, delay_ms: 0}
    - {ends: ["r7", "r6"], cost: 1, delay_ms: 1}
    - {ends: ["r8", "r7"], cost: 1, delay_ms: 2}
    - {ends: ["r0", "r8"], cost: 1, delay_ms: 1}
    - {ends: ["r4", "r7"], cost: 1, delay_ms: 10}
    - {ends: ["r2", "r4"], cost: 1, delay_ms: 6}
