# Failed a check once: see journal/decisions/random-simulation.md.
name: "fuzz-5000426"
seed: 5000426
duration_s: 80
protocol: {k: 3, max_compromised: 3}
network: {clock_skew_ms: 50, congestion_loss: 0.01, wire_loss: 0.01, wire_loss_burst: 2, jitter_ms: 10, duplicate: 0.01, corrupt: 0, datagram_bytes: 9000, batch_ms: 10}
traffic:
  pps_per_router: 150
  customers: 20
  zipf: 0.8
  sizes: 200
  new_flows: 0.1
  burstiness: 3
  streams:
    - {name: "s0", customer: "s0", from: "r3", to: "r0", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r2", to: "r4", pps: 20, size: 64, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r0", to: "r1", pps: 20, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 9.066, attack: {routers: ["r4"], action: delay, rate: 0.02, delay_ms: 10000, cover: congestion, ballast: false}}
  - {at_s: 17.787, cut: [["r2", "r3"]], for_s: 0.509}
  - {at_s: 19.284, cut: [["r0", "r1"]], for_s: 9.443, one_way: true}
  - {at_s: 10.479, pardon: ["r4"]}
expect: {}
topology:
  routers:
    - {name: "r0"}
    - {name: "r1"}
    - {name: "r2"}
    - {name: "r3"}
    - {name: "r4"}
  links:
    - {ends: ["r1", "r0"], cost: 67, delay_ms: 4}
    - {ends: ["r2", "r1"], cost: 89, delay_ms: 7}
    - {ends: ["r3", "r2"], cost: 91, delay_ms: 1}
    - {ends: ["r4", "r3"], cost: 69, delay_ms: 9}
    - {ends: ["r0", "r4"], cost: 51, delay_ms: 9}
    - {ends: ["r0", "r2"], cost: 61, delay_ms: 10}
