# Failed a check once: see journal/replaced/starving-flows.md.
name: "fuzz-16000701"
seed: 16000701
duration_s: 80
protocol: {k: 1, max_compromised: 2}
network: {clock_skew_ms: 50, congestion_loss: 0.05, wire_loss: 0.01, wire_loss_burst: 2, jitter_ms: 0, duplicate: 0.01, corrupt: 0, datagram_bytes: 1472, batch_ms: 10}
traffic:
  pps_per_router: 300
  customers: 5
  zipf: 0.8
  sizes: 64
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r4", to: "r1", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r3", to: "r1", pps: 20, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 5.428, attack: {routers: ["r2"], action: misroute, rate: 0.02, cover: congestion, ballast: false}}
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
    - {ends: ["r1", "r0"], cost: 81, delay_ms: 11}
    - {ends: ["r2", "r1"], cost: 11, delay_ms: 36}
    - {ends: ["r3", "r2"], cost: 92, delay_ms: 36}
    - {ends: ["r4", "r3"], cost: 70, delay_ms: 4}
    - {ends: ["r5", "r4"], cost: 8, delay_ms: 1}
    - {ends: ["r0", "r2"], cost: 34, delay_ms: 32}
    - {ends: ["r0", "r3"], cost: 49, delay_ms: 19}
    - {ends: ["r0", "r4"], cost: 53, delay_ms: 22}
    - {ends: ["r0", "r5"], cost: 45, delay_ms: 29}
    - {ends: ["r1", "r5"], cost: 18, delay_ms: 29}
