# Failed a check once: see journal/replaced/starving-flows.md.
name: "soak-2461364327"
seed: 2461364327
duration_s: 240
protocol: {k: 2, max_compromised: 3}
network: {clock_skew_ms: 50, congestion_loss: 0.05, wire_loss: 0.002, wire_loss_burst: 1, jitter_ms: 10, duplicate: 0, corrupt: 0, datagram_bytes: 9000, batch_ms: 10}
traffic:
  pps_per_router: 150
  customers: 1
  zipf: 0.8
  sizes: 64
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r3", to: "r0", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r4", to: "r2", pps: 50, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 41.784, cut: [["r0", "r1"]], for_s: 0.16, one_way: true}
  - {at_s: 11.581, crash: ["r9", "r0", "r1", "r5", "r6"], for_s: 0.375, disk: old}
  - {at_s: 100.965, cut: [["r7", "r8"]], for_s: 9.483}
  - {at_s: 66.79, crash: ["r2", "r0", "r9"], for_s: 0.138}
  - {at_s: 161.484, impair: {routers: ["r2"], capacity_mbps: 0.05}, for_s: 0.382}
  - {at_s: 120.615, impair: {links: [["r1", "r2"]], delay_ms: 150}, for_s: 1.45}
  - {at_s: 85.88, cut: [["r8", "r7"]], for_s: 0.398}
  - {at_s: 148.739, impair: {links: [["r4", "r3"]], wire_loss: 0.1}, for_s: 0.173}
  - {at_s: 128.291, clock_step: {routers: ["r9"], by_ms: -10000}, for_s: 0.152}
  - {at_s: 170.915, pause: ["r5"], for_s: 0.491}
  - {at_s: 104.023, crash: ["r3"], for_s: 0.05, disk: empty}
  - {at_s: 21.032, cut: [["r2", "r3"]], for_s: 0.046, one_way: true}
  - {at_s: 101.415, pardon: ["r3"]}
  - {at_s: 174.369, surge: {customer: "c0", factor: 2}, for_s: 0.338}
  - {at_s: 45.389, surge: {customer: "c0", factor: 4}, for_s: 1.102}
  - {at_s: 19.763, impair: {routers: ["r6"], delay_ms: 150}, for_s: 9.689}
  - {at_s: 132.532, crash: ["r9", "r0"], for_s: 2.029, disk: torn}
  - {at_s: 124.416, clock_step: {routers: ["r7"], by_ms: 10000}, for_s: 0.178}
  - {at_s: 52.148, pause: ["r3"], for_s: 2.746}
  - {at_s: 114.922, clock_step: {routers: ["r4"], by_ms: -500}, for_s: 0.761}
  - {at_s: 36.931, pause: ["r7"], for_s: 0.451}
  - {at_s: 151.899, partition: ["r6", "r2", "r4", "r5", "r7", "r8"], for_s: 0.32}
  - {at_s: 55.524, crash: ["r1"], for_s: 12.662, disk: torn}
  - {at_s: 43.211, impair: {routers: ["r4"], capacity_mbps: 0.05}, for_s: 0.306}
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
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 28}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 34}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 30}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 13}
    - {ends: ["r5", "r4"], cost: 1, delay_ms: 40}
    - {ends: ["r6", "r5"], cost: 1, delay_ms: 3}
    - {ends: ["r7", "r6"], cost: 1, delay_ms: 29}
    - {ends: ["r8", "r7"], cost: 1, delay_ms: 27}
    - {ends: ["r9", "r8"], cost: 1, delay_ms: 6}
    - {ends: ["r0", "r9"], cost: 1, delay_ms: 30}
    - {ends: ["r7", "r0"], cost: 1, delay_ms: 36}
    - {ends: ["r9", "r7"], cost: 1, delay_ms: 9}
