# Only small frames could be dropped without touching the ongoing reserve, so a stream of them got a fifth.
name: "fuzz-32000924"
seed: 32000924
duration_s: 80
protocol: {k: 3, max_compromised: 4}
network: {clock_skew_ms: 50, congestion_loss: 0.05, wire_loss: 0, wire_loss_burst: 2, jitter_ms: 0, duplicate: 0.01, corrupt: 0, datagram_bytes: 9000, batch_ms: 20}
traffic:
  pps_per_router: 150
  customers: 1
  zipf: 0.8
  sizes: 64
  new_flows: 1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r3", to: "r1", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r1", to: "r3", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r1", to: "r3", pps: 20, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 3.309, attack: {routers: ["r0"], action: duplicate, rate: 1, cover: none, also: [frame, equivocate]}}
  - {at_s: 1.503, cut: [["r1", "r2"]], for_s: 2.523, one_way: true}
  - {at_s: 6.021, surge: {customer: "c0", factor: 2}, for_s: 0.438}
  - {at_s: 7.632, cut: [["r3", "r2"]], for_s: 1.726, one_way: true}
  - {at_s: 16.532, pause: ["r1"], for_s: 14.187}
  - {at_s: 17.347, drain: ["r3"], for_s: 0.106}
expect: {}
topology:
  routers:
    - {name: "r0"}
    - {name: "r1"}
    - {name: "r2"}
    - {name: "r3"}
  links:
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 0}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 1}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 1}
    - {ends: ["r0", "r3"], cost: 1, delay_ms: 0}
    - {ends: ["r2", "r0"], cost: 1, delay_ms: 1}
