# Failed a check once: see journal/decisions/random-simulation.md.
name: "fuzz-4687"
seed: 4687
duration_s: 80
protocol: {k: 2, max_compromised: 2}
network: {clock_skew_ms: 50, congestion_loss: 0.01, wire_loss: 0.01, wire_loss_burst: 1, jitter_ms: 0, duplicate: 0, corrupt: 0, datagram_bytes: 9000, batch_ms: 20}
traffic:
  pps_per_router: 150
  customers: 5
  zipf: 1.5
  sizes: 64
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r6", to: "r2", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r6", to: "r2", pps: 20, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 6.766, attack: {routers: ["r7"], action: misroute, rate: 0.3, cover: congestion, ballast: false}}
  - {at_s: 0.747, attack: {routers: ["r1"], action: none, rate: 0.05, only_when_full: true, cover: wire, also: [equivocate]}, for_s: 9.919}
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
  links:
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 6}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 9}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 7}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 7}
    - {ends: ["r5", "r4"], cost: 1, delay_ms: 10}
    - {ends: ["r6", "r5"], cost: 1, delay_ms: 7}
    - {ends: ["r7", "r6"], cost: 1, delay_ms: 5}
    - {ends: ["r0", "r7"], cost: 1, delay_ms: 9}
