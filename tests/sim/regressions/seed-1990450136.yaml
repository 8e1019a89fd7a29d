# Failed a check once: see journal/decisions/random-simulation.md.
name: "fuzz-1990450136"
seed: 1990450136
duration_s: 80
protocol: {k: 2, max_compromised: 2, interval_s: 5}
network: {clock_skew_ms: 50, congestion_loss: 0.01, wire_loss: 0.002, wire_loss_burst: 1, jitter_ms: 25, duplicate: 0, corrupt: 0, datagram_bytes: 9000, batch_ms: 20}
traffic:
  pps_per_router: 150
  customers: 20
  zipf: 0.8
  sizes: imix
  new_flows: 1
  burstiness: 3
  streams:
    - {name: "s0", customer: "s0", from: "r2", to: "r8", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r4", to: "r1", pps: 20, size: 64, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r1", to: "r0", pps: 20, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 1.927, attack: {routers: ["r2"], action: drop, rate: 0.02, customer: "s1", cover: wire, also: [late]}}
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
    - {ends: ["r1", "r0"], cost: 69, delay_ms: 4}
    - {ends: ["r2", "r1"], cost: 74, delay_ms: 4}
    - {ends: ["r3", "r1"], cost: 33, delay_ms: 10}
    - {ends: ["r4", "r2"], cost: 6, delay_ms: 7}
    - {ends: ["r5", "r2"], cost: 28, delay_ms: 8}
    - {ends: ["r6", "r1"], cost: 79, delay_ms: 3}
    - {ends: ["r7", "r4"], cost: 30, delay_ms: 5}
    - {ends: ["r8", "r1"], cost: 91, delay_ms: 10}
    - {ends: ["r9", "r8"], cost: 27, delay_ms: 1}
    - {ends: ["r10", "r9"], cost: 41, delay_ms: 7}
