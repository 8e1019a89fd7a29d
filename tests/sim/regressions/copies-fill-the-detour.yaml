# Copies for cross-examination crowded out the traffic that had been moved.
name: "fuzz-506"
seed: 506
duration_s: 80
protocol: {k: 2, max_compromised: 3}
network: {clock_skew_ms: 50, congestion_loss: 0.05, wire_loss: 0.01, wire_loss_burst: 1, jitter_ms: 0, duplicate: 0.01, corrupt: 0.002, datagram_bytes: 9000, batch_ms: 10}
traffic:
  pps_per_router: 150
  customers: 1
  zipf: 0.8
  sizes: 64
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r2", to: "r5", pps: 20, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r5", to: "r3", pps: 20, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 7.468, attack: {routers: ["r4"], action: delay, rate: 1, delay_ms: 10000, cover: congestion, ballast: false}}
expect: {}
topology:
  routers:
    - {name: "r0"}
    - {name: "r1"}
    - {name: "r2"}
    - {name: "r3"}
    - {name: "r4"}
    - {name: "r5"}
  links:
    - {ends: ["r1", "r0"], cost: 58, delay_ms: 12}
    - {ends: ["r2", "r1"], cost: 3, delay_ms: 27}
    - {ends: ["r3", "r2"], cost: 65, delay_ms: 35}
    - {ends: ["r4", "r3"], cost: 28, delay_ms: 1}
    - {ends: ["r5", "r4"], cost: 32, delay_ms: 34}
    - {ends: ["r0", "r5"], cost: 5, delay_ms: 22}
    - {ends: ["r2", "r0"], cost: 12, delay_ms: 25}
