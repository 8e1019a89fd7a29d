# After all rebooted into the past, a stored verdict was beyond the neighbours' horizon, and was never offered again.
name: "soak-2461363363"
seed: 2461363363
duration_s: 240
protocol: {k: 1, max_compromised: 2}
network: {clock_skew_ms: 0, congestion_loss: 0, wire_loss: 0.01, wire_loss_burst: 5, jitter_ms: 10, duplicate: 0, corrupt: 0.002, datagram_bytes: 9000, batch_ms: 10}
traffic:
  pps_per_router: 0
  customers: 5
  zipf: 0.8
  sizes: 64
  new_flows: 1
  burstiness: 3
  streams:
    - {name: "s0", customer: "s0", from: "r2", to: "r3", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r2", to: "r3", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r3", to: "r0", pps: 20, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 28.338, cut: [["r1", "r3"]], for_s: 0.374, one_way: true}
  - {at_s: 93.241, clock_step: {routers: ["r3"], by_ms: 3600000}, for_s: 2.032}
  - {at_s: 38.161, crash: ["r2"], for_s: 12.542, disk: old}
  - {at_s: 88.081, clock_step: {routers: ["r0"], by_ms: 10000}, for_s: 3.72}
  - {at_s: 102.816, impair: {links: [["r3", "r1"]], wire_loss: 0.6}, for_s: 1.325}
  - {at_s: 45.688, crash: ["r3", "r0", "r1", "r2"], for_s: 0.127, disk: torn}
  - {at_s: 83.185, crash: ["r0"], for_s: 2.36}
  - {at_s: 75.916, surge: {customer: "c0", factor: 2}, for_s: 3.823}
  - {at_s: 64.485, surge: {customer: "c0", factor: 2}, for_s: 0.336}
  - {at_s: 26.056, impair: {links: [["r1", "r0"]], wire_loss: 0.6}, for_s: 11.127}
  - {at_s: 98.662, drain: ["r3"], for_s: 1.956}
  - {at_s: 132.125, impair: {links: [["r1", "r0"]], wire_loss: 0.1}, for_s: 0.419}
  - {at_s: 110.49, drain: ["r0"], for_s: 0.271}
  - {at_s: 180.253, disk_full: ["r1"], for_s: 0.296}
  - {at_s: 118.937, disk_full: ["r2"], for_s: 14.692}
  - {at_s: 139.767, pause: ["r1"], for_s: 0.656}
  - {at_s: 78.316, pardon: ["r3"]}
  - {at_s: 13.436, crash: ["r1"], for_s: 0.321}
  - {at_s: 94.987, disk_full: ["r0"], for_s: 0.446}
  - {at_s: 121.965, pause: ["r0"], for_s: 1.266}
  - {at_s: 87.276, impair: {routers: ["r0"], delay_ms: 1500}, for_s: 0.405}
  - {at_s: 175.54, pause: ["r1"], for_s: 0.067}
  - {at_s: 38.979, pause: ["r1"], for_s: 1.113}
  - {at_s: 19.892, clock_step: {routers: ["r2", "r0"], by_ms: 30000}, for_s: 5}
  - {at_s: 19.892, crash: ["r2", "r0"], for_s: 2.69}
expect: {}
topology:
  routers:
    - {name: "r0"}
    - {name: "r1"}
    - {name: "r2"}
    - {name: "r3"}
  links:
    - {ends: ["r1", "r0"], cost: 29, delay_ms: 32}
    - {ends: ["r2", "r0"], cost: 87, delay_ms: 36}
    - {ends: ["r3", "r1"], cost: 46, delay_ms: 11}
