# The ingress asked twice about one stamp, and held the silence that a replay gets against a correct neighbour.
name: "fuzz-3218928866"
seed: 3218928866
duration_s: 80
protocol: {k: 3, max_compromised: 3, interval_s: 5}
network: {clock_skew_ms: 50, congestion_loss: 0, wire_loss: 0.002, wire_loss_burst: 1, jitter_ms: 25, duplicate: 0, corrupt: 0.002, datagram_bytes: 9000, batch_ms: 10}
traffic:
  pps_per_router: 100
  customers: 1
  zipf: 1.5
  sizes: imix
  new_flows: 1
  burstiness: 5
  streams:
    - {name: "s0", customer: "s0", from: "r0", to: "r3", pps: 20, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r0", to: "r5", pps: 20, size: 64, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r4", to: "r1", pps: 50, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 11.71, attack: {routers: ["r4"], action: alter, rate: 0.02, cover: silence, also: [equivocate, block]}}
  - {at_s: 3.679, surge: {customer: "c0", factor: 2}, for_s: 8.774}
  - {at_s: 8.711, impair: {links: [["r0", "r4"]], delay_ms: 150}, for_s: 0.42}
  - {at_s: 13.83, disk_full: ["r0"], for_s: 2.108}
  - {when: first_verdict, pause: ["r2"], for_s: 0.585}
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
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 4}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 3}
    - {ends: ["r3", "r2"], cost: 3, delay_ms: 3}
    - {ends: ["r4", "r0"], cost: 2, delay_ms: 6}
    - {ends: ["r5", "r4"], cost: 3, delay_ms: 10}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 0}
