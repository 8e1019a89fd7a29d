# Failed a check once: see journal/decisions/random-simulation.md.
name: "fuzz-22010"
seed: 22010
duration_s: 80
protocol: {k: 2, max_compromised: 3}
network: {clock_skew_ms: 50, congestion_loss: 0.01, wire_loss: 0.01, wire_loss_burst: 5, jitter_ms: 0, duplicate: 0, corrupt: 0, datagram_bytes: 1472, batch_ms: 10}
traffic:
  pps_per_router: 300
  customers: 5
  zipf: 1.5
  sizes: imix
  new_flows: 0.1
  burstiness: 3
  streams:
    - {name: "s0", customer: "s0", from: "r0", to: "r2", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r0", to: "r2", pps: 20, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 2.057, attack: {routers: ["r1"], action: misroute, rate: 0.05, cover: congestion, ballast: false}}
expect: {}
topology:
  routers:
    - {name: "r0"}
    - {name: "r1"}
    - {name: "r2"}
    - {name: "r3"}
  links:
    - {ends: ["r1", "r0"], cost: 2, delay_ms: 8}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 4}
    - {ends: ["r3", "r2"], cost: 2, delay_ms: 7}
    - {ends: ["r0", "r3"], cost: 2, delay_ms: 3}
