# Failed a check once: see journal/decisions/random-simulation.md.
name: "fuzz-16003935"
seed: 16003935
duration_s: 80
protocol: {k: 3, max_compromised: 4}
network: {clock_skew_ms: 50, congestion_loss: 0.01, wire_loss: 0.002, wire_loss_burst: 1, jitter_ms: 10, duplicate: 0.01, corrupt: 0, datagram_bytes: 9000, batch_ms: 10}
traffic:
  pps_per_router: 300
  customers: 5
  zipf: 1.5
  sizes: 64
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r1", to: "r5", pps: 20, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r2", to: "r0", pps: 50, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 3.228, attack: {routers: ["r3"], action: none, rate: 0.02, cover: congestion, ballast: false, also: [attract]}, for_s: 13.736}
  - {at_s: 22.604, pardon: ["r3"]}
  - {at_s: 19.874, drain: ["r5"], for_s: 3.002}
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
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 0}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 1}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 1}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 1}
    - {ends: ["r5", "r4"], cost: 1, delay_ms: 1}
    - {ends: ["r6", "r5"], cost: 1, delay_ms: 0}
    - {ends: ["r7", "r6"], cost: 1, delay_ms: 1}
    - {ends: ["r8", "r7"], cost: 1, delay_ms: 0}
    - {ends: ["r9", "r8"], cost: 1, delay_ms: 1}
    - {ends: ["r0", "r9"], cost: 1, delay_ms: 0}
    - {ends: ["r7", "r0"], cost: 1, delay_ms: 1}
    - {ends: ["r3", "r6"], cost: 1, delay_ms: 1}
    - {ends: ["r5", "r8"], cost: 1, delay_ms: 0}
