# Recovery from a fault took a second too long, or lost a few packets late.
name: "soak-1884851558"
seed: 1884851558
duration_s: 240
protocol: {k: 3, max_compromised: 4, interval_s: 5}
network: {clock_skew_ms: 200, congestion_loss: 0, wire_loss: 0.01, wire_loss_burst: 2, jitter_ms: 0, duplicate: 0.01, corrupt: 0.002, datagram_bytes: 9000, batch_ms: 10}
traffic:
  pps_per_router: 30
  customers: 1
  zipf: 0.8
  sizes: 64
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r1", to: "r4", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r6", to: "r5", pps: 20, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 133.126, disk_full: ["r6"], for_s: 13.112}
  - {at_s: 152.232, impair: {links: [["r2", "r5"]], delay_ms: 150}, for_s: 0.485}
  - {at_s: 165.369, impair: {links: [["r1", "r5"]], wire_loss: 0.1}, for_s: 7.302}
  - {at_s: 119.952, pause: ["r0"], for_s: 0.263}
  - {at_s: 179.221, clock_step: {routers: ["r3"], by_ms: 500}, for_s: 4.978}
  - {at_s: 111.704, disk_full: ["r5"], for_s: 0.123}
  - {at_s: 108.608, disk_full: ["r6"], for_s: 0.294}
  - {at_s: 124.871, pardon: ["r6"]}
  - {at_s: 23.28, cut: [["r5", "r2"]], for_s: 0.391, one_way: true}
  - {at_s: 159.484, pause: ["r3"], for_s: 11.478}
  - {at_s: 66.673, drain: ["r5"], for_s: 0.019}
  - {at_s: 171.977, disk_full: ["r5"], for_s: 7.57}
  - {at_s: 56.465, impair: {links: [["r5", "r1"]], capacity_mbps: 0.05}, for_s: 2.33}
  - {at_s: 86.658, pardon: ["r1"]}
  - {at_s: 129.007, disk_full: ["r6"], for_s: 0.996}
  - {at_s: 28.024, surge: {customer: "c0", factor: 2}, for_s: 0.098}
  - {at_s: 144.884, disk_full: ["r3"], for_s: 2.263}
  - {at_s: 119.516, pause: ["r0"], for_s: 7.315}
  - {at_s: 4.881, partition: ["r1", "r0", "r3", "r5", "r6"], for_s: 0.479}
  - {at_s: 3.605, clock_step: {routers: ["r0", "r1", "r2", "r4"], by_ms: -500}, for_s: 5}
  - {at_s: 3.605, crash: ["r0", "r1", "r2", "r4"], for_s: 0.936}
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
  links:
    - {ends: ["r1", "r0"], cost: 3, delay_ms: 0}
    - {ends: ["r2", "r0"], cost: 2, delay_ms: 0}
    - {ends: ["r3", "r1"], cost: 2, delay_ms: 1}
    - {ends: ["r4", "r2"], cost: 1, delay_ms: 0}
    - {ends: ["r5", "r0"], cost: 3, delay_ms: 0}
    - {ends: ["r6", "r4"], cost: 1, delay_ms: 1}
    - {ends: ["r1", "r5"], cost: 1, delay_ms: 0}
    - {ends: ["r5", "r2"], cost: 2, delay_ms: 1}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 0}
    - {ends: ["r4", "r0"], cost: 3, delay_ms: 0}
