# A router that booted an hour ahead sealed nothing for an hour after its clock was stepped back.
name: "soak-173"
seed: 173
duration_s: 240
protocol: {k: 1, max_compromised: 1, interval_s: 1}
network: {clock_skew_ms: 50, congestion_loss: 0, wire_loss: 0, wire_loss_burst: 1, jitter_ms: 0, duplicate: 0.01, corrupt: 0, datagram_bytes: 9000, batch_ms: 10}
traffic:
  pps_per_router: 0
  customers: 20
  zipf: 1.5
  sizes: imix
  new_flows: 1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r2", to: "r5", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r3", to: "r5", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r0", to: "r2", pps: 20, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 93.081, clock_step: {routers: ["r4"], by_ms: -500}, for_s: 0.922}
  - {at_s: 41.321, pause: ["r5"], for_s: 5.155}
  - {at_s: 79.686, drain: ["r3"], for_s: 8.654}
  - {at_s: 184.244, surge: {customer: "c0", factor: 2}, for_s: 2.349}
  - {at_s: 46.287, drain: ["r1"], for_s: 0.551}
  - {at_s: 81.454, crash: ["r1"], for_s: 1.968, disk: torn}
  - {at_s: 73.957, cut: [["r0", "r1"]], for_s: 11.784}
  - {at_s: 24.779, partition: ["r0"], for_s: 0.13}
  - {at_s: 22.322, partition: ["r2", "r0", "r5"], for_s: 2.672}
  - {at_s: 78.765, partition: ["r2", "r1", "r3"], for_s: 0.894}
  - {at_s: 27.155, surge: {customer: "c0", factor: 4}, for_s: 0.204}
  - {at_s: 3.956, disk_full: ["r1"], for_s: 1.748}
  - {at_s: 177.255, surge: {customer: "c0", factor: 2}, for_s: 1.883}
  - {at_s: 106.742, pardon: ["r4"]}
  - {at_s: 7.322, cut: [["r1", "r5"]], for_s: 3.635}
  - {at_s: 17.843, clock_step: {routers: ["r0"], by_ms: -500}, for_s: 10.204}
  - {at_s: 85.968, disk_full: ["r3"], for_s: 0.726}
  - {at_s: 105.099, crash: ["r1"], for_s: 0.136}
  - {at_s: 103.832, surge: {customer: "c0", factor: 4}, for_s: 2.334}
  - {at_s: 169.562, crash: ["r3", "r0", "r1", "r2", "r4", "r5"], for_s: 1.455, disk: torn}
  - {at_s: 166.981, clock_step: {routers: ["r2"], by_ms: 3600000}, for_s: 14.454}
  - {at_s: 98.21, cut: [["r1", "r0"]], for_s: 0.272}
  - {at_s: 84.271, cut: [["r1", "r0"]], for_s: 0.169}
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
    - {ends: ["r1", "r0"], cost: 11, delay_ms: 3}
    - {ends: ["r2", "r1"], cost: 4, delay_ms: 4}
    - {ends: ["r3", "r2"], cost: 76, delay_ms: 36}
    - {ends: ["r4", "r3"], cost: 75, delay_ms: 35}
    - {ends: ["r5", "r4"], cost: 39, delay_ms: 33}
    - {ends: ["r0", "r5"], cost: 87, delay_ms: 14}
    - {ends: ["r1", "r5"], cost: 12, delay_ms: 34}
    - {ends: ["r1", "r3"], cost: 69, delay_ms: 8}
