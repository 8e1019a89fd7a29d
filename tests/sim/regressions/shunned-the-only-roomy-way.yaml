# Honest faults made an ingress shun its only roomy route, and a stream got a fifth for the rest of the run.
name: "fuzz-384"
seed: 384
duration_s: 80
protocol: {k: 3, max_compromised: 3}
network: {clock_skew_ms: 0, congestion_loss: 0.05, wire_loss: 0, wire_loss_burst: 1, jitter_ms: 0, duplicate: 0, corrupt: 0, datagram_bytes: 9000, batch_ms: 10}
traffic:
  pps_per_router: 300
  customers: 5
  zipf: 0.8
  sizes: 64
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r1", to: "r3", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r4", to: "r1", pps: 20, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 1.742, pause: ["r1"], for_s: 0.353}
  - {at_s: 22.007, clock_step: {routers: ["r0"], by_ms: 500}, for_s: 0.346}
  - {at_s: 16.057, pardon: ["r3"]}
  - {at_s: 7.901, disk_full: ["r1"], for_s: 0.437}
  - {at_s: 5.992, surge: {customer: "c0", factor: 2}, for_s: 0.99}
expect: {}
topology:
  routers:
    - {name: "r0"}
    - {name: "r1"}
    - {name: "r2"}
    - {name: "r3"}
    - {name: "r4"}
  links:
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 16}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 39}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 9}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 18}
    - {ends: ["r0", "r2"], cost: 1, delay_ms: 16}
    - {ends: ["r0", "r3"], cost: 1, delay_ms: 33}
    - {ends: ["r0", "r4"], cost: 1, delay_ms: 1}
