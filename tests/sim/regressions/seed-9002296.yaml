# Failed a check once: see journal/replaced/starving-flows.md.
name: "soak-9002296"
seed: 9002296
duration_s: 240
protocol: {k: 3, max_compromised: 3}
network: {clock_skew_ms: 200, congestion_loss: 0.01, wire_loss: 0.002, wire_loss_burst: 5, jitter_ms: 0, duplicate: 0.01, corrupt: 0.002, datagram_bytes: 1472, batch_ms: 10}
traffic:
  pps_per_router: 300
  customers: 20
  zipf: 0.8
  sizes: 64
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r6", to: "r1", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r4", to: "r5", pps: 50, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 108.024, cut: [["r8", "r4"]], for_s: 1.539, one_way: true}
  - {at_s: 137.04, pause: ["r4"], for_s: 0.43}
  - {at_s: 5.946, clock_step: {routers: ["r9"], by_ms: -500}, for_s: 0.479}
  - {at_s: 27.78, crash: ["r1", "r0", "r2", "r3", "r4", "r5", "r6", "r7", "r8", "r9"], for_s: 2.814}
  - {at_s: 86.588, surge: {customer: "c0", factor: 2}, for_s: 0.318}
  - {at_s: 181.224, clock_step: {routers: ["r8"], by_ms: 10000}, for_s: 6.158}
  - {at_s: 73.402, pardon: ["r9"]}
  - {at_s: 43.915, drain: ["r5"], for_s: 0.297}
  - {at_s: 51.735, crash: ["r6"], for_s: 4.483, disk: old}
  - {at_s: 184.126, disk_full: ["r9"], for_s: 2.017}
  - {at_s: 65.259, pardon: ["r2"]}
  - {at_s: 18.992, drain: ["r8"], for_s: 3.435}
  - {at_s: 41.011, partition: ["r6", "r0", "r3", "r4", "r7"], for_s: 0.027}
  - {at_s: 122.192, drain: ["r8"], for_s: 0.242}
  - {at_s: 1.848, pause: ["r9"], for_s: 0.398}
  - {at_s: 180.296, clock_step: {routers: ["r0"], by_ms: -10000}, for_s: 2.857}
  - {at_s: 135.28, impair: {routers: ["r6"], delay_ms: 1500}, for_s: 3.366}
  - {at_s: 146.041, cut: [["r1", "r2"]], for_s: 2.219}
  - {at_s: 58.961, clock_step: {routers: ["r5", "r7"], by_ms: -500}, for_s: 5}
  - {at_s: 58.961, crash: ["r5", "r7"], for_s: 1.97}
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
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 10}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 7}
    - {ends: ["r3", "r1"], cost: 1, delay_ms: 6}
    - {ends: ["r4", "r0"], cost: 1, delay_ms: 1}
    - {ends: ["r5", "r1"], cost: 1, delay_ms: 9}
    - {ends: ["r6", "r4"], cost: 1, delay_ms: 3}
    - {ends: ["r7", "r5"], cost: 1, delay_ms: 5}
    - {ends: ["r8", "r4"], cost: 1, delay_ms: 3}
    - {ends: ["r9", "r5"], cost: 1, delay_ms: 1}
    - {ends: ["r8", "r7"], cost: 1, delay_ms: 3}
    - {ends: ["r1", "r7"], cost: 1, delay_ms: 10}
    - {ends: ["r6", "r1"], cost: 1, delay_ms: 8}
    - {ends: ["r3", "r0"], cost: 1, delay_ms: 2}
    - {ends: ["r0", "r7"], cost: 1, delay_ms: 5}
