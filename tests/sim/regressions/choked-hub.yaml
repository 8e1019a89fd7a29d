# All links of a hub were choked. A stream that left one of them waited as long again at the next.
name: "soak-5500664"
seed: 5500664
duration_s: 240
protocol: {k: 3, max_compromised: 5}
network: {clock_skew_ms: 200, congestion_loss: 0, wire_loss: 0.002, wire_loss_burst: 1, jitter_ms: 10, duplicate: 0, corrupt: 0, datagram_bytes: 9000, batch_ms: 10}
traffic:
  pps_per_router: 0
  customers: 5
  zipf: 1.5
  sizes: imix
  new_flows: 0.05
  burstiness: 5
  streams:
    - {name: "s0", customer: "s0", from: "r5", to: "r9", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r3", to: "r1", pps: 20, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 92.598, crash: ["r3"], for_s: 2.862}
  - {at_s: 178.664, crash: ["r3"], for_s: 1.277}
  - {at_s: 156.193, disk_full: ["r4"], for_s: 0.204}
  - {at_s: 79.456, pardon: ["r0"]}
  - {at_s: 96.938, pardon: ["r6"]}
  - {at_s: 17.121, clock_step: {routers: ["r0"], by_ms: -3600000}, for_s: 13.846}
  - {at_s: 18.132, impair: {routers: ["r1"], delay_ms: 1500}, for_s: 3.228}
  - {at_s: 105.026, cut: [["r7", "r0"]], for_s: 2.18}
  - {at_s: 167.011, drain: ["r5"], for_s: 2.738}
  - {at_s: 55.791, disk_full: ["r5"], for_s: 0.444}
  - {at_s: 82.124, partition: ["r1", "r2", "r3", "r4", "r5", "r7", "r9"], for_s: 0.449}
  - {at_s: 160.887, pause: ["r6"], for_s: 0.241}
  - {at_s: 135.24, crash: ["r1"], for_s: 3.661, disk: torn}
  - {at_s: 88.447, crash: ["r1"], for_s: 0.454}
  - {at_s: 67.528, surge: {customer: "c0", factor: 4}, for_s: 5.692}
  - {at_s: 68.631, pause: ["r6"], for_s: 0.67}
  - {at_s: 103.772, cut: [["r8", "r9"]], for_s: 0.693, one_way: true}
  - {at_s: 7.736, surge: {customer: "c0", factor: 2}, for_s: 0.272}
  - {at_s: 148.844, cut: [["r4", "r3"]], for_s: 1.468, one_way: true}
  - {at_s: 120.634, impair: {routers: ["r0"], capacity_mbps: 0.05}, for_s: 6.025}
expect: {}
topology:
  routers:
    - {name: "r0"}
    - {name: "r1"}
    - {name: "r2"}
    - {name: "r3"}
    - {name: "r4"}
    - {name: "r5"}
    - {name: "r6"}
    - {name: "r7"}
    - {name: "r8"}
    - {name: "r9"}
  links:
    - {ends: ["r1", "r0"], cost: 2, delay_ms: 1}
    - {ends: ["r2", "r1"], cost: 2, delay_ms: 0}
    - {ends: ["r3", "r2"], cost: 3, delay_ms: 0}
    - {ends: ["r4", "r3"], cost: 2, delay_ms: 1}
    - {ends: ["r5", "r4"], cost: 2, delay_ms: 0}
    - {ends: ["r6", "r5"], cost: 2, delay_ms: 0}
    - {ends: ["r7", "r6"], cost: 2, delay_ms: 1}
    - {ends: ["r8", "r7"], cost: 1, delay_ms: 1}
    - {ends: ["r9", "r8"], cost: 3, delay_ms: 1}
    - {ends: ["r0", "r2"], cost: 1, delay_ms: 0}
    - {ends: ["r0", "r3"], cost: 1, delay_ms: 1}
    - {ends: ["r0", "r4"], cost: 3, delay_ms: 0}
    - {ends: ["r0", "r5"], cost: 2, delay_ms: 1}
    - {ends: ["r0", "r6"], cost: 3, delay_ms: 0}
    - {ends: ["r0", "r7"], cost: 3, delay_ms: 1}
    - {ends: ["r0", "r8"], cost: 1, delay_ms: 0}
    - {ends: ["r0", "r9"], cost: 2, delay_ms: 1}
    - {ends: ["r8", "r1"], cost: 3, delay_ms: 1}
    - {ends: ["r9", "r1"], cost: 1, delay_ms: 1}
