# A burst of loss and a pause made a link unstable, rightly: the checker had not counted the burst as a fault.
name: "fuzz-100738"
seed: 100738
duration_s: 80
protocol: {k: 1, max_compromised: 1}
network: {clock_skew_ms: 50, congestion_loss: 0, wire_loss: 0.002, wire_loss_burst: 5, jitter_ms: 25, duplicate: 0, corrupt: 0.002, datagram_bytes: 9000, batch_ms: 20}
traffic:
  pps_per_router: 0
  customers: 5
  zipf: 1.5
  sizes: 64
  new_flows: 0
  burstiness: 5
  streams:
    - {name: "s0", customer: "s0", from: "r3", to: "r1", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r1", to: "r3", pps: 20, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 23.264, pause: ["r2"], for_s: 1.388}
expect: {}
topology:
  routers:
    - {name: "r0"}
    - {name: "r1"}
    - {name: "r2"}
    - {name: "r3"}
  links:
    - {ends: ["r1", "r0"], cost: 3, delay_ms: 0}
    - {ends: ["r2", "r1"], cost: 3, delay_ms: 0}
    - {ends: ["r3", "r2"], cost: 2, delay_ms: 0}
    - {ends: ["r0", "r2"], cost: 3, delay_ms: 1}
    - {ends: ["r0", "r3"], cost: 3, delay_ms: 0}
