# Failed a check once: see journal/replaced/starving-flows.md.
name: "fuzz-618561174"
seed: 618561174
duration_s: 80
protocol: {k: 3, max_compromised: 3}
network: {clock_skew_ms: 50, congestion_loss: 0.05, wire_loss: 0, wire_loss_burst: 1, jitter_ms: 0, duplicate: 0, corrupt: 0.002, datagram_bytes: 9000, batch_ms: 10}
traffic:
  pps_per_router: 300
  customers: 1
  zipf: 0
  sizes: 64
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r3", to: "r6", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r9", to: "r2", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r10", to: "r2", pps: 20, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 0.19, attack: {routers: ["r1"], action: duplicate, rate: 0.3, cover: silence}}
  - {at_s: 3.071, disk_full: ["r2"], for_s: 0.115}
  - {at_s: 24.029, crash: ["r4", "r0", "r1"], for_s: 0.811, disk: old}
  - {at_s: 7.002, pardon: ["r1"]}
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
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 1}
    - {ends: ["r3", "r2"], cost: 2, delay_ms: 0}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 1}
    - {ends: ["r5", "r4"], cost: 3, delay_ms: 1}
    - {ends: ["r6", "r5"], cost: 3, delay_ms: 0}
    - {ends: ["r7", "r6"], cost: 1, delay_ms: 1}
    - {ends: ["r8", "r7"], cost: 1, delay_ms: 1}
    - {ends: ["r9", "r8"], cost: 3, delay_ms: 0}
    - {ends: ["r10", "r9"], cost: 1, delay_ms: 0}
    - {ends: ["r0", "r10"], cost: 1, delay_ms: 0}
    - {ends: ["r9", "r5"], cost: 2, delay_ms: 1}
    - {ends: ["r8", "r1"], cost: 2, delay_ms: 0}
    - {ends: ["r0", "r5"], cost: 1, delay_ms: 1}
    - {ends: ["r5", "r7"], cost: 2, delay_ms: 1}
    - {ends: ["r0", "r8"], cost: 1, delay_ms: 0}
    - {ends: ["r8", "r6"], cost: 1, delay_ms: 1}
