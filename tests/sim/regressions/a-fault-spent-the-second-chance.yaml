# Starving flows had one chance to try a suspect, an honest fault used it up, and they lost over half for good.
name: "soak-40840"
seed: 40840
duration_s: 240
protocol: {k: 1, max_compromised: 1, interval_s: 5}
network: {clock_skew_ms: 200, congestion_loss: 0.01, wire_loss: 0.002, wire_loss_burst: 1, jitter_ms: 10, duplicate: 0.01, corrupt: 0.002, datagram_bytes: 1472, batch_ms: 10}
traffic:
  pps_per_router: 150
  customers: 1
  zipf: 1.5
  sizes: 64
  new_flows: 1
  burstiness: 3
  streams:
    - {name: "s0", customer: "s0", from: "r4", to: "r7", pps: 20, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r4", to: "r9", pps: 50, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 53.787, cut: [["r6", "r7"]], for_s: 0.41}
  - {at_s: 70.934, pardon: ["r0"]}
  - {at_s: 123.632, partition: ["r2", "r1", "r4", "r10"], for_s: 1.641}
  - {at_s: 7.995, cut: [["r10", "r0"]], for_s: 0.352, one_way: true}
  - {at_s: 126.864, clock_step: {routers: ["r3"], by_ms: -500}, for_s: 2.263}
  - {at_s: 6.057, partition: ["r7", "r3", "r5", "r6", "r9"], for_s: 0.124}
  - {at_s: 43.787, cut: [["r4", "r3"]], for_s: 0.712}
  - {at_s: 38.821, pardon: ["r3"]}
  - {at_s: 180.486, impair: {links: [["r10", "r9"]], wire_loss: 0.1}, for_s: 0.31}
  - {at_s: 79.442, disk_full: ["r8"], for_s: 0.269}
  - {at_s: 87.285, surge: {customer: "c0", factor: 4}, for_s: 12.593}
  - {at_s: 34.701, partition: ["r4", "r0", "r2", "r6", "r9"], for_s: 1.253}
  - {at_s: 78.991, clock_step: {routers: ["r5"], by_ms: 3600000}, for_s: 0.483}
  - {at_s: 134.607, partition: ["r9", "r0", "r1", "r5", "r6"], for_s: 2.93}
  - {at_s: 177.304, partition: ["r5", "r0", "r2", "r3", "r4", "r6", "r8", "r9"], for_s: 1.863}
  - {at_s: 142.427, pause: ["r5"], for_s: 0.122}
  - {at_s: 11.835, drain: ["r9"], for_s: 0.143}
  - {at_s: 119.445, impair: {links: [["r9", "r8"]], capacity_mbps: 0.05}, for_s: 0.062}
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
    - {name: "r10"}
  links:
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 0}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 8}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 4}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 10}
    - {ends: ["r5", "r4"], cost: 1, delay_ms: 9}
    - {ends: ["r6", "r5"], cost: 1, delay_ms: 9}
    - {ends: ["r7", "r6"], cost: 1, delay_ms: 2}
    - {ends: ["r8", "r7"], cost: 1, delay_ms: 3}
    - {ends: ["r9", "r8"], cost: 1, delay_ms: 2}
    - {ends: ["r10", "r9"], cost: 1, delay_ms: 3}
    - {ends: ["r0", "r2"], cost: 1, delay_ms: 5}
    - {ends: ["r0", "r3"], cost: 1, delay_ms: 7}
    - {ends: ["r0", "r4"], cost: 1, delay_ms: 1}
    - {ends: ["r0", "r5"], cost: 1, delay_ms: 6}
    - {ends: ["r0", "r6"], cost: 1, delay_ms: 6}
    - {ends: ["r0", "r7"], cost: 1, delay_ms: 7}
    - {ends: ["r0", "r8"], cost: 1, delay_ms: 6}
    - {ends: ["r0", "r9"], cost: 1, delay_ms: 7}
    - {ends: ["r0", "r10"], cost: 1, delay_ms: 5}
    - {ends: ["r9", "r7"], cost: 1, delay_ms: 9}
