# Failed a check once: see journal/replaced/starving-flows.md.
name: "fuzz-618559245"
seed: 618559245
duration_s: 80
protocol: {k: 3, max_compromised: 4}
network: {clock_skew_ms: 50, congestion_loss: 0.01, wire_loss: 0, wire_loss_burst: 2, jitter_ms: 0, duplicate: 0, corrupt: 0, datagram_bytes: 9000, batch_ms: 10}
traffic:
  pps_per_router: 150
  customers: 1
  zipf: 1.5
  sizes: 200
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r1", to: "r3", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r0", to: "r8", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r2", to: "r10", pps: 50, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 0.452, attack: {routers: ["r0"], action: drop, rate: 0.05, customer: "s2", cover: silence}}
  - {at_s: 7.383, disk_full: ["r3"], for_s: 8.44}
  - {at_s: 15.037, pardon: ["r0"]}
  - {at_s: 13.938, cut: [["r5", "r6"]], for_s: 0.576}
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
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 32}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 9}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 13}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 18}
    - {ends: ["r5", "r4"], cost: 1, delay_ms: 3}
    - {ends: ["r6", "r5"], cost: 1, delay_ms: 30}
    - {ends: ["r7", "r6"], cost: 1, delay_ms: 12}
    - {ends: ["r8", "r7"], cost: 1, delay_ms: 25}
    - {ends: ["r9", "r8"], cost: 1, delay_ms: 29}
    - {ends: ["r10", "r9"], cost: 1, delay_ms: 8}
    - {ends: ["r0", "r10"], cost: 1, delay_ms: 10}
    - {ends: ["r5", "r3"], cost: 1, delay_ms: 13}
    - {ends: ["r9", "r1"], cost: 1, delay_ms: 1}
    - {ends: ["r8", "r10"], cost: 1, delay_ms: 19}
    - {ends: ["r4", "r7"], cost: 1, delay_ms: 0}
    - {ends: ["r4", "r1"], cost: 1, delay_ms: 10}
    - {ends: ["r0", "r7"], cost: 1, delay_ms: 35}
    - {ends: ["r2", "r0"], cost: 1, delay_ms: 28}
    - {ends: ["r10", "r5"], cost: 1, delay_ms: 36}
    - {ends: ["r10", "r6"], cost: 1, delay_ms: 25}
