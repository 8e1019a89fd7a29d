# Failed a check once: see journal/replaced/starving-flows.md.
name: "soak-9002190"
seed: 9002190
duration_s: 240
protocol: {k: 2, max_compromised: 3, interval_s: 5}
network: {clock_skew_ms: 0, congestion_loss: 0.01, wire_loss: 0, wire_loss_burst: 1, jitter_ms: 0, duplicate: 0, corrupt: 0.002, datagram_bytes: 9000, batch_ms: 10}
traffic:
  pps_per_router: 300
  customers: 5
  zipf: 0
  sizes: 64
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r4", to: "r7", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r4", to: "r2", pps: 50, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 23.663, impair: {links: [["r6", "r7"]], capacity_mbps: 0.05}, for_s: 2.817}
  - {at_s: 62.153, pause: ["r0"], for_s: 7.786}
  - {at_s: 159.151, cut: [["r8", "r0"]], for_s: 11.794, one_way: true}
  - {at_s: 66.147, drain: ["r1"], for_s: 2.465}
  - {at_s: 62.555, impair: {links: [["r3", "r2"]], capacity_mbps: 0.05}, for_s: 2.344}
  - {at_s: 127.407, crash: ["r6"], for_s: 2.087}
  - {at_s: 0.579, pause: ["r7"], for_s: 2.544}
  - {at_s: 82.403, clock_step: {routers: ["r6"], by_ms: -10000}, for_s: 2.65}
  - {at_s: 94.201, crash: ["r0", "r1", "r3", "r8"], for_s: 2.498}
  - {at_s: 154.79, drain: ["r0"], for_s: 0.353}
  - {at_s: 108.354, pause: ["r8"], for_s: 0.796}
  - {at_s: 161.93, cut: [["r8", "r7"]], for_s: 1.254, one_way: true}
  - {at_s: 158.598, crash: ["r8"], for_s: 2.771}
  - {at_s: 25.739, crash: ["r1"], for_s: 2.025, disk: empty}
  - {at_s: 177.517, clock_step: {routers: ["r5"], by_ms: 500}, for_s: 2.219}
  - {at_s: 136.704, crash: ["r0"], for_s: 1.384}
  - {at_s: 73.918, cut: [["r3", "r2"]], for_s: 1.791, one_way: true}
  - {at_s: 66.393, pause: ["r8"], for_s: 3.565}
  - {at_s: 62.695, clock_step: {routers: ["r1"], by_ms: 500}, for_s: 4.195}
  - {at_s: 43.068, cut: [["r3", "r4"]], for_s: 0.079, one_way: true}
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
  links:
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 6}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 7}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 3}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 7}
    - {ends: ["r5", "r4"], cost: 1, delay_ms: 6}
    - {ends: ["r6", "r5"], cost: 1, delay_ms: 1}
    - {ends: ["r7", "r6"], cost: 1, delay_ms: 9}
    - {ends: ["r8", "r7"], cost: 1, delay_ms: 9}
    - {ends: ["r0", "r8"], cost: 1, delay_ms: 9}
