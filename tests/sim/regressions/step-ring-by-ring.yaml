# Each ring of a losing island waited 0.6 s for advertisements, and a tie 1.5 s.
name: "soak-6002501"
seed: 6002501
duration_s: 240
protocol: {k: 1, max_compromised: 2}
network: {clock_skew_ms: 50, congestion_loss: 0, wire_loss: 0.002, wire_loss_burst: 5, jitter_ms: 10, duplicate: 0, corrupt: 0.002, datagram_bytes: 1472, batch_ms: 10}
traffic:
  pps_per_router: 0
  customers: 1
  zipf: 1.5
  sizes: imix
  new_flows: 1
  burstiness: 3
  streams:
    - {name: "s0", customer: "s0", from: "r3", to: "r4", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r2", to: "r4", pps: 50, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 61.348, impair: {links: [["r5", "r2"]], wire_loss: 0.1}, for_s: 2.332}
  - {at_s: 30.643, cut: [["r4", "r0"]], for_s: 1.599}
  - {at_s: 165.448, impair: {links: [["r1", "r0"]], capacity_mbps: 0.05}, for_s: 0.284}
  - {at_s: 117.72, cut: [["r5", "r2"]], for_s: 3.463}
  - {at_s: 158.755, cut: [["r4", "r0"]], for_s: 1.218, one_way: true}
  - {at_s: 125.951, pause: ["r2"], for_s: 0.796}
  - {at_s: 32.187, clock_step: {routers: ["r5"], by_ms: 10000}, for_s: 5.742}
  - {at_s: 167.634, crash: ["r5", "r0", "r1", "r2", "r3", "r4"], for_s: 0.097, disk: torn}
  - {at_s: 178.89, cut: [["r1", "r2"]], for_s: 11.482, one_way: true}
  - {at_s: 160.452, pause: ["r4"], for_s: 13.405}
  - {at_s: 177.793, cut: [["r5", "r2"]], for_s: 0.187}
  - {at_s: 165.723, surge: {customer: "c0", factor: 4}, for_s: 8.315}
  - {at_s: 35.085, partition: ["r1", "r0", "r2", "r3", "r4", "r5"], for_s: 0.797}
  - {at_s: 0.094, crash: ["r0"], for_s: 0.247, disk: old}
  - {at_s: 163.67, clock_step: {routers: ["r5"], by_ms: -3600000}, for_s: 12.134}
  - {at_s: 151.532, cut: [["r1", "r2"]], for_s: 2.648, one_way: true}
  - {at_s: 64.156, surge: {customer: "c0", factor: 4}, for_s: 5.901}
  - {at_s: 83.611, clock_step: {routers: ["r2", "r1", "r3"], by_ms: 3600000}, for_s: 5}
  - {at_s: 83.611, crash: ["r2", "r1", "r3"], for_s: 0.693}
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
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 2}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 1}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 9}
    - {ends: ["r4", "r0"], cost: 1, delay_ms: 3}
    - {ends: ["r5", "r2"], cost: 1, delay_ms: 10}
