name: "fuzz-1867960855"
seed: 1867960855
duration_s: 80
protocol: {k: 1, max_compromised: 1}
network: {clock_skew_ms: 0, congestion_loss: 0, wire_loss: 0.01, wire_loss_burst: 1, jitter_ms: 0, duplicate: 0, corrupt: 0, datagram_bytes: 9000, batch_ms: 10}
traffic:
  pps_per_router: 100
  customers: 5
  zipf: 1.5
  sizes: 200
  new_flows: 1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r2", to: "r3", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r4", to: "r2", pps: 50, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 5.336, attack: {routers: ["r0"], action: none, rate: 1, on_s: 3.29, off_s: 0.866, cover: restart}}
  - {at_s: 13.888, pause: ["r2"], for_s: 0.672}
  - {at_s: 23.002, impair: {routers: ["r2"], delay_ms: 1500}, for_s: 14.982}
  - {at_s: 0.638, pause: ["r2"], for_s: 0.167}
expect: {}
topology:
  routers:
    - {name: "r0"}
    - {name: "r1"}
    - {name: "r2"}
    - {name: "r3"}
    - {name: "r4"}
  links:
    - {ends: ["r1", "r0"], cost: 55, delay_ms: 0}
    - {ends: ["r2", "r1"], cost: 59, delay_ms: 4}
    - {ends: ["r3", "r2"], cost: 73, delay_ms: 3}
    - {ends: ["r4", "r3"], cost: 40, delay_ms: 8}
    - {ends: ["r0", "r2"], cost: 35, delay_ms: 7}
    - {ends: ["r0", "r3"], cost: 1, delay_ms: 7}
    - {ends: ["r0", "r4"], cost: 88, delay_ms: 6}
