# Failed a check once: see journal/replaced/starving-flows.md.
name: "fuzz-7010566"
seed: 7010566
duration_s: 80
protocol: {k: 2, max_compromised: 2}
network: {clock_skew_ms: 200, congestion_loss: 0.01, wire_loss: 0.01, wire_loss_burst: 5, jitter_ms: 25, duplicate: 0, corrupt: 0, datagram_bytes: 9000, batch_ms: 10}
traffic:
  pps_per_router: 150
  customers: 1
  zipf: 0.8
  sizes: 64
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r5", to: "r8", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r5", to: "r1", pps: 20, size: 64, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r1", to: "r2", pps: 20, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 0.17, attack: {routers: ["r0"], action: duplicate, rate: 1, customer: "s0", cover: restart, also: [late, replay]}}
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
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 1}
    - {ends: ["r2", "r0"], cost: 1, delay_ms: 0}
    - {ends: ["r3", "r1"], cost: 1, delay_ms: 0}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 1}
    - {ends: ["r5", "r3"], cost: 1, delay_ms: 0}
    - {ends: ["r6", "r5"], cost: 1, delay_ms: 1}
    - {ends: ["r7", "r4"], cost: 1, delay_ms: 1}
    - {ends: ["r8", "r2"], cost: 1, delay_ms: 0}
    - {ends: ["r9", "r1"], cost: 1, delay_ms: 1}
    - {ends: ["r10", "r5"], cost: 1, delay_ms: 0}
    - {ends: ["r0", "r3"], cost: 1, delay_ms: 1}
    - {ends: ["r0", "r4"], cost: 1, delay_ms: 1}
    - {ends: ["r0", "r5"], cost: 1, delay_ms: 0}
    - {ends: ["r0", "r6"], cost: 1, delay_ms: 0}
    - {ends: ["r0", "r7"], cost: 1, delay_ms: 1}
    - {ends: ["r0", "r8"], cost: 1, delay_ms: 1}
    - {ends: ["r0", "r9"], cost: 1, delay_ms: 0}
    - {ends: ["r0", "r10"], cost: 1, delay_ms: 1}
    - {ends: ["r3", "r7"], cost: 1, delay_ms: 1}
    - {ends: ["r2", "r9"], cost: 1, delay_ms: 1}
