# After two short crashes every ingress spilled onto longer ways, which kept all links full to the end.
name: "fuzz-32001146"
seed: 32001146
duration_s: 80
protocol: {k: 3, max_compromised: 4}
network: {clock_skew_ms: 50, congestion_loss: 0.05, wire_loss: 0, wire_loss_burst: 5, jitter_ms: 0, duplicate: 0.01, corrupt: 0, datagram_bytes: 1472, batch_ms: 10}
traffic:
  pps_per_router: 300
  customers: 1
  zipf: 0
  sizes: 64
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r0", to: "r2", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r0", to: "r1", pps: 50, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 15.397, crash: ["r0"], for_s: 0.757}
  - {at_s: 17.889, crash: ["r3", "r0"], for_s: 0.099}
expect: {}
topology:
  routers:
    - {name: "r0"}
    - {name: "r1"}
    - {name: "r2"}
    - {name: "r3"}
  links:
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 1}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 0}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 1}
    - {ends: ["r0", "r3"], cost: 1, delay_ms: 1}
    - {ends: ["r2", "r0"], cost: 1, delay_ms: 0}
    - {ends: ["r1", "r3"], cost: 1, delay_ms: 1}
