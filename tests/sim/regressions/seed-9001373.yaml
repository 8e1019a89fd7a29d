# Failed a check once: see journal/replaced/starving-flows.md.
name: "soak-9001373"
seed: 9001373
duration_s: 240
protocol: {k: 2, max_compromised: 2}
network: {clock_skew_ms: 50, congestion_loss: 0.05, wire_loss: 0, wire_loss_burst: 1, jitter_ms: 10, duplicate: 0, corrupt: 0.002, datagram_bytes: 1472, batch_ms: 10}
traffic:
  pps_per_router: 150
  customers: 1
  zipf: 0.8
  sizes: imix
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r4", to: "r1", pps: 20, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r0", to: "r4", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r3", to: "r6", pps: 20, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 74.29, crash: ["r7", "r10"], for_s: 14.503}
  - {at_s: 113.764, surge: {customer: "c0", factor: 4}, for_s: 13.134}
  - {at_s: 128.194, pardon: ["r6"]}
  - {at_s: 22.485, drain: ["r5"], for_s: 11.52}
  - {at_s: 30.293, partition: ["r10", "r4", "r7", "r9"], for_s: 3.508}
  - {at_s: 22.697, surge: {customer: "c0", factor: 4}, for_s: 5.485}
  - {at_s: 141.906, drain: ["r10"], for_s: 0.468}
  - {at_s: 75.849, surge: {customer: "c0", factor: 4}, for_s: 1.091}
  - {at_s: 48.41, partition: ["r9", "r2", "r3", "r5", "r7", "r8", "r10"], for_s: 0.457}
  - {at_s: 72.006, crash: ["r8", "r6"], for_s: 0.268, disk: empty}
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
    - {ends: ["r1", "r0"], cost: 3, delay_ms: 0}
    - {ends: ["r2", "r1"], cost: 2, delay_ms: 1}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 9}
    - {ends: ["r4", "r3"], cost: 2, delay_ms: 7}
    - {ends: ["r5", "r4"], cost: 2, delay_ms: 10}
    - {ends: ["r6", "r5"], cost: 2, delay_ms: 0}
    - {ends: ["r7", "r6"], cost: 3, delay_ms: 9}
    - {ends: ["r8", "r7"], cost: 2, delay_ms: 7}
    - {ends: ["r9", "r8"], cost: 1, delay_ms: 3}
    - {ends: ["r10", "r9"], cost: 1, delay_ms: 1}
    - {ends: ["r0", "r10"], cost: 3, delay_ms: 7}
